package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRepeatedFieldIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.json")
	if err := os.WriteFile(path, []byte(`{"host_clock": "may-freeze", "host_clock": "continuous"}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := ReadJSON(path, &Config{}); err == nil || !strings.Contains(err.Error(), "host_clock") {
		t.Errorf("got %v, expected an error that names host_clock", err)
	}
}
