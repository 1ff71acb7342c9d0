package panics

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestExitOnPanicOverridesContainment(t *testing.T) {
	const childVariable = "GRANTD_TEST_PANICS"
	if os.Getenv(childVariable) != "" {
		defer ContainPanic(nil, nil)
		defer ExitOnPanic()
		panic("invariant violated")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 2 || !strings.HasPrefix(string(output), "panic: invariant violated") {
		t.Errorf("the process ended with %v and the output %q, expected the exit code 2 and the panic", err, output)
	}
}
