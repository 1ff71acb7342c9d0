package sessions

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"polaris.example/grantd/test/harness"
)

// newSocketDirectory returns a path that is short enough for a socket, unlike that of TempDir.
func (f *fixture) newSocketDirectory() string {
	directory, err := os.MkdirTemp("", "grantd-")
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

// formatAdmit returns the shell command that admits the fixture's query.
func (f *fixture) formatAdmit(directory string) string {
	return fmt.Sprintf("%s admit --socket-directory %s %s %s %s",
		harness.GetExecutable(f.t), directory, f.query.Subject, f.query.Action, f.query.Resource)
}

func (f *fixture) getSuperviseArguments(directory, script string, flags ...string) []string {
	return slices.Concat([]string{
		harness.GetExecutable(f.t), "supervise", "--socket-directory", directory, "--directory", f.cluster.Directory, "--site", "a",
		"--cert-file", f.credentials.CertFile, "--key-file", f.credentials.KeyFile, "--timeout", "60s", "--grace-period", "60s",
	}, flags, []string{"--", "sh", "-c", script})
}

// startOrphan runs a server that admits the fixture's query, and exits before its background job prints a line.
func (f *fixture) startOrphan() *program {
	directory := f.newSocketDirectory()
	script := f.formatAdmit(directory) + " || exit; setsid sh -c 'sleep 0.5; echo orphaned; exec sleep 120' &"
	return startProgram(f.t, f.getSuperviseArguments(directory, script)...)
}

func TestSuperviseEndsTheProcessTree(t *testing.T) {
	t.Parallel()
	runConcurrently(t, map[string]func(*fixture){
		"denial": func(f *fixture) { f.startOrphan().requireExit(77, "NO_GRANT") },
		"revoke": func(f *fixture) {
			grant := f.grantAccess(time.Hour)
			p := f.startOrphan()
			p.waitForLine("orphaned")
			f.revokeGrant(grant)
			p.requireExit(77, "REVOKED")
		},
		"signal": func(f *fixture) {
			f.grantAccess(time.Hour)
			p := f.startOrphan()
			p.waitForLine("orphaned")
			harness.RequireNoError(f.t, p.command.Process.Signal(syscall.SIGTERM))
			p.requireExit(2, "SIGTERM")
		},
		"no admission": func(f *fixture) {
			arguments := f.getSuperviseArguments(f.newSocketDirectory(), "sleep 120", "--admission-timeout", "100ms")
			startProgram(f.t, arguments...).requireExit(2, "nobody was admitted")
		},
	})
}

func TestSuperviseClosesTheConnectionWithItsServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.GetSharedCluster(t))
	grant, directory := f.grantAccess(time.Hour), f.newSocketDirectory()
	arguments := f.getSuperviseArguments(directory, f.formatAdmit(directory)+"; sleep 120 >/dev/null &")
	p := startProgram(t, append([]string{"sh", "-c", `"$@" | { cat; echo closed; }`, "sh"}, arguments...)...)
	p.waitForLine("closed")
	f.revokeGrant(grant)
	p.requireExit(0, "REVOKED")
}

func TestAdmitFailsWithoutASupervisor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.GetSharedCluster(t))
	f.grantAccess(time.Hour)
	directory := f.newSocketDirectory()
	startProgram(t, "sh", "-c", f.formatAdmit(directory)).requireExit(2, "no ancestor")
	startProgram(t, "sh", "-c", f.formatAdmit(filepath.Join(directory, "absent"))).requireExit(2, "no such file")
	startProgram(t, "sh", "-c", f.formatAdmit(directory)+" -h").requireExit(2, "Usage")
	harness.RequireNoError(t, os.Chmod(directory, 0o777))
	startProgram(t, "sh", "-c", f.formatAdmit(directory)).requireExit(2, "mode 777")
	startProgram(t, f.getSuperviseArguments(directory, "true")...).requireExit(2, "mode 777")
}
