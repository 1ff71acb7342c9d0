package loopback

import (
	"os"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestPortsEndAtTheEphemeralRange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ip_local_port_range")
	testutil.RequireEqual(t, "limit without the file", readPortLimit(path), defaultEphemeralStart)
	for content, expected := range map[string]int{"16384\t32767\n": 16384, "32768\t60999\n": 32768, "1024\t65535\n": defaultEphemeralStart} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		testutil.RequireEqual(t, "limit for "+content, readPortLimit(path), expected)
	}
}
