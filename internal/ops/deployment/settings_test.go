package deployment

import (
	"maps"
	"strings"
	"testing"

	"polaris.example/grantd/internal/config"
)

func TestSelectSettingsNamesEveryFileThatANewNodeLacks(t *testing.T) {
	for _, name := range []string{"oidc.ca_file", "scim.token_file", "scim.key_file", "webhook.url_file", "webhook.secret_file"} {
		_, notes := selectSettings([]config.Settings{{name: `"secret"`, "decision_log_file": `"decisions.log"`}})
		if len(notes) != 1 || !strings.Contains(notes[0], `copy "secret" (`+name) {
			t.Errorf("the notes are %q, expected one that names %s", notes, name)
		}
	}
}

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

func TestSelectSettingsNamesTheFilesOfIssuers(t *testing.T) {
	_, notes := selectSettings([]config.Settings{{
		"token_issuers":           `[{"issuer":"https://a"},{"issuer":"https://b","ca_file":"b.crt"}]`,
		"service_account_issuers": `[{"ca_file":"cluster.crt","token_file":"token"}]`,
	}})
	for _, expected := range []string{`"b.crt" (token_issuers[1].ca_file)`, `"cluster.crt"`, `"token"`} {
		if len(notes) != 3 || !strings.Contains(strings.Join(notes, "\n"), expected) {
			t.Errorf("the notes are %q, expected three, one with %s", notes, expected)
		}
	}
}

func TestSelectSettingsMakesNoDeclarationThatANodeLacks(t *testing.T) {
	declared := config.Settings{
		"independent_callers": "true", "confirmer_count": "1", "vmclock_marker_signals_snapshots": "true", "max_unconfirmed_outage": `"1h0m0s"`,
	}
	for _, strict := range []config.Settings{{}, {"max_unconfirmed_outage": `"0s"`}} {
		if selected, _ := selectSettings([]config.Settings{declared, declared, strict}); !maps.Equal(selected, strict) {
			t.Errorf("selected %v, expected %v", selected, strict)
		}
	}
	if selected, _ := selectSettings([]config.Settings{declared, declared}); !maps.Equal(selected, declared) {
		t.Errorf("selected %v, expected the unanimous %v", selected, declared)
	}
}
