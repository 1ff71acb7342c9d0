package bench

import (
	"bufio"
	"os/exec"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestSampleIncludesRunningAndReapedChildren(t *testing.T) {
	// The subshell builds a string of 32 MiB, and spins until it has used 20 ticks of user time. Each shell then waits for a line.
	command := exec.CommandContext(t.Context(), "sh", "-c", `(
		text=x; while [ ${#text} -lt 33554432 ]; do text=$text$text; done
		until read -r stat </proc/self/stat && set -- $stat && [ "${14}" -ge 20 ]; do :; done
		echo; read -r line); echo; read -r line`)
	input, err := command.StdinPipe()
	testutil.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	lines := bufio.NewScanner(output)
	for _, isChildRunning := range []bool{true, false} {
		testutil.RequireEqual(t, "the shell waits", lines.Scan(), true)
		sample := SampleProcess(command.Process.Pid)
		testutil.RequireEqual(t, "the CPU time includes the child's", sample.CPUTime >= 190*time.Millisecond, true)
		testutil.RequireEqual(t, "the RSS includes the child's", sample.ResidentBytes >= 32*mebibyte, isChildRunning)
		_, err := input.Write([]byte("\n"))
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, command.Wait())
}
