//go:build integration

package signin

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/test/harness"
)

// wineSetupScript builds the program and a Wine prefix in the directory $1. Go needs the library bcryptprimitives.dll of
// Windows 10, which Wine has only from version 8.15 on, so the script links one that forwards to the older function.
const wineSetupScript = `set -e
CGO_ENABLED=0 GOOS=windows GOARCH=amd64 nice go build -trimpath -buildvcs=false -o "$1/" ../../cmd/grantd
cd "$1"
mkdir "$WINEPREFIX"
# The services of the prefix would otherwise inherit the pipes of a command, and keep them open.
{ wineserver --persistent=120 && nice wineboot --init; } >wineboot.log 2>&1 || { cat wineboot.log; exit 1; }
library=$WINEPREFIX/drive_c/windows/system32/bcryptprimitives.dll
echo 'EXPORTS ProcessPrng = advapi32.SystemFunction036' >exports.def
[ -e "$library" ] || x86_64-w64-mingw32-ld --shared --entry 0 --output "$library" exports.def`

// prepareWine returns the command line that starts the program for Windows.
func prepareWine(t *testing.T) []string {
	directory := t.TempDir()
	prefix := []string{"env", "WINEPREFIX=" + filepath.Join(directory, "prefix"), "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree,mshtml="}
	t.Cleanup(func() { requireOutput(t, prefix, "", "sh", "-c", "wineserver --kill; wineserver --wait") })
	requireOutput(t, prefix, "", "sh", "-c", wineSetupScript, "sh", directory)
	return slices.Concat(prefix, []string{"wine", filepath.Join(directory, "grantd.exe")})
}

func requireOutput(t *testing.T, launcher []string, input string, arguments ...string) string {
	t.Helper()
	command := exec.Command(launcher[0], slices.Concat(launcher[1:], arguments)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func TestWindowsProgram(t *testing.T) {
	harness.RunInParallel(t)
	launcher, f := prepareWine(t), newFixture(t)

	t.Run("sign-in and request", func(t *testing.T) {
		requester := f.newTerminal(t)
		requester.launcher = launcher
		requireText(t, requester.signIn("alice", 0), "Signed in as "+alice)
		requestID := findMatch(t, `"request_id":"(\w+)"`, requester.runCommand(0, nil, "request", "orders-database", "incident 4711", "--json"))
		requester.runCommand(1, nil, "check", alice, "read", "prod/db/orders/1")
		approver := f.newTerminal(t)
		approver.signIn("bob", 0)
		approver.runCommand(0, nil, "approve", requestID)
		requester.runCommand(0, nil, "check", alice, "read", "prod/db/orders/1")
		requireText(t, requester.runCommand(0, nil, "logout"), "Signed out.")
		requireText(t, requester.runCommand(2, nil, "token"), "not signed in")
		for _, arguments := range [][]string{{"serve", "--config", "a.json"}, {"dev", "up"}, {"exec", alice, "read", "a", "--", "cmd"}} {
			requireText(t, requester.runCommand(2, nil, arguments...), `"grantd `+arguments[0]+`" requires Linux`)
		}
	})
	t.Run("files", func(t *testing.T) {
		runAsAdmin := func(input string, arguments ...string) string {
			return requireOutput(t, launcher, input, append(arguments, "--directory", f.cluster.Directory)...)
		}
		rows := "subject,resource,actions,expires_at\r\nuser:carol,a,read," + time.Now().Add(48*time.Hour).Format(time.DateTime)
		requireText(t, runAsAdmin(rows, "import", "-", "--time-zone", "Asia/Tokyo", "--json"), `"created_count":1`)
		exportPath := filepath.Join(t.TempDir(), "audit.jsonl")
		for range 2 {
			runAsAdmin("", "audit", "export", "--output", exportPath)
		}
		runAsAdmin("", "backup", "create", filepath.Join(t.TempDir(), "backup"))
	})
	t.Run("test server", func(t *testing.T) {
		seedPath := filepath.Join(t.TempDir(), "seed.jsonl")
		const seed = `{"grant": {"subject": "user:carol", "actions": ["read"], "resource": "a", "ttl": "900s"}}`
		harness.RequireNoError(t, os.WriteFile(seedPath, []byte(seed), 0o600))
		server := harness.StartTestServer(t, launcher, "--seed", seedPath)
		requireText(t, server.HTTPURL, "http://127.0.0.1:")
		requireOutput(t, launcher, "", "check", "user:carol", "read", "a", "--plaintext", "--endpoint", server.GRPCAddress)
		// All three requests use one connection, which moves to an event loop and back.
		check := []string{server.HTTPURL + "/v1/check", "-sd", `{"subject": "user:carol", "action": "read", "resource": "a"}`}
		advance := []string{"--next", server.HTTPURL + "/test/advance-time", "-sd", `{"duration": "900s"}`, "--next"}
		findMatch(t, `(?s)(ALLOWED.*EXPIRED)`, requireOutput(t, []string{"curl"}, "", slices.Concat(check, advance, check)...))
	})
}
