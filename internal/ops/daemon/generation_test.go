package daemon

import (
	"log/slog"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestVMClockDeviceIsUsedWithoutConfiguration(t *testing.T) {
	usable, withoutCounter := testutil.NewVMClock(t, true).Path, testutil.NewVMClock(t, false).Path
	absent := filepath.Join(t.TempDir(), "absent")
	for name, test := range map[string]struct {
		configuredPath, defaultPath               string
		acceptsMarker, expectsGuard, expectsError bool
	}{
		"default device":                   {defaultPath: usable, expectsGuard: true},
		"no device":                        {defaultPath: absent},
		"default device without a counter": {defaultPath: withoutCounter},
		"declared marker":                  {defaultPath: withoutCounter, acceptsMarker: true, expectsGuard: true},
		"declared marker without a device": {defaultPath: absent, acceptsMarker: true, expectsError: true},
		"configured device":                {configuredPath: usable, defaultPath: absent, expectsGuard: true},
		"configured device is absent":      {configuredPath: absent, defaultPath: usable, expectsError: true},
	} {
		guard, err := openGenerationGuard(test.configuredPath, test.defaultPath, test.acceptsMarker, slog.New(slog.DiscardHandler))
		if (guard != nil) != test.expectsGuard || (err != nil) != test.expectsError {
			t.Errorf("%s: openGenerationGuard returned %v, %v; expected %+v", name, guard, err, test)
		}
	}
}
