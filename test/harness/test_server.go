package harness

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

// TestServer has the addresses that "grantd test-server" prints.
type TestServer struct {
	HTTPURL     string `json:"http_url"`
	GRPCAddress string `json:"grpc_address"`
}

// StartTestServer runs a test server on free ports until the test ends. launcher is the command line that starts grantd.
func StartTestServer(t testing.TB, launcher []string, flags ...string) (server TestServer) {
	t.Helper()
	process := StartProgram(t, launcher[0], t.TempDir(), slices.Concat(launcher[1:], []string{"test-server", "--listen", ":0"}, flags)...)
	WaitUntil(t, func() error {
		_, members, _ := strings.Cut(process.GetOutput(t), "{")
		return json.Unmarshal([]byte("{"+members), &server)
	})
	return server
}
