package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestCommandLineCallsATestServer(t *testing.T) {
	seedPath := filepath.Join(t.TempDir(), "seed.jsonl")
	const seed = `{"grant": {"subject": "user:alice", "actions": ["read"], "resource": "reports/**", "ttl": "3600s"}}`
	harness.RequireNoError(t, os.WriteFile(seedPath, []byte(seed), 0o600))
	server := harness.StartTestServer(t, []string{harness.GetExecutable(t)}, "--seed", seedPath)
	testutil.RequireEqual(t, "an address without a host is loopback", strings.HasPrefix(server.HTTPURL, "http://127.0.0.1:"), true)
	for command, expected := range map[string]string{
		"check user:alice read reports/q1": "ALLOWED", "status": "test-server", "doctor": "1 of 1", "whoami --ca-file ca.crt": "excludes",
	} {
		result := harness.RunCommand(t, append(strings.Fields(command), "--plaintext", "--endpoint", server.GRPCAddress)...)
		if output := result.Stdout + result.Stderr; !strings.Contains(output, expected) {
			t.Errorf("%s printed %q, expected %q", command, output, expected)
		}
	}
}
