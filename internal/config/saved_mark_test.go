package config

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestLoadRefusesUnsafeSavedMarkSettings(t *testing.T) {
	for expected, update := range map[string]func(*Config){
		"outside data_directory":       func(c *Config) { c.SavedMarkFile = filepath.Join(c.DataDirectory, "mark") },
		"requires saved_mark_file":     func(c *Config) { c.SavedMarkBeyondRestore = true },
		"max_unconfirmed_outage is 0s": func(c *Config) { c.MaxUnconfirmedOutage = new(Duration(0)) },
	} {
		config := newValidConfig()
		update(config)
		_, err := loadEdited(t, filepath.Join(t.TempDir(), "config.json"), config, func(text string) string { return text })
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load returned %v, expected an error with %q", err, expected)
		}
	}
}
