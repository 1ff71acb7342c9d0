package deployment

import (
	"maps"
	"strings"
	"testing"

	"polaris.example/grantd/internal/config"
)

func TestSelectSettingsOfNodesThatDiffer(t *testing.T) {
	selected, notes := selectSettings([]config.Settings{
		{"host_clock": `"continuous"`, "oidc.console_url": `"https://a1"`, "oidc.ca_file": `"idp.crt"`, "vmclock_file": `"clock"`},
		{"host_clock": `"continuous"`, "oidc.console_url": `"https://a2"`, "oidc.ca_file": `"idp.crt"`, "saved_mark_beyond_restore": "true"},
		{"host_clock": `"may-freeze"`, "oidc.console_url": `"https://b1"`, "saved_mark_beyond_restore": "true"},
	})
	if expected := (config.Settings{"host_clock": `"may-freeze"`, "oidc.ca_file": `"idp.crt"`}); !maps.Equal(selected, expected) {
		t.Errorf("selected %v, expected %v", selected, expected)
	}
	for _, expected := range []string{"Review host_clock", "Review oidc.console_url", "Review vmclock_file", `copy "idp.crt"`} {
		if !strings.Contains(strings.Join(notes, "\n"), expected) {
			t.Errorf("the notes %q lack %q", notes, expected)
		}
	}
}
