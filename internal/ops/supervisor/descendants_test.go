package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestListDescendantsFindsEverySessionAndName(t *testing.T) {
	shell := filepath.Join(t.TempDir(), "a) S 1 (b")
	testutil.RequireNoError(t, os.Symlink("/bin/sh", shell))
	childByParent := map[int]int{}
	for _, hasOwnSession := range []bool{false, true} {
		command := exec.Command(shell, "-c", "exec 3<&0; cat <&3 & echo $!; wait")
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: hasOwnSession}
		input, err := command.StdinPipe()
		testutil.RequireNoError(t, err)
		output, err := command.StdoutPipe()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, command.Start())
		t.Cleanup(func() { _, _ = input.Close(), command.Wait() })
		var childID int
		_, err = fmt.Fscan(output, &childID)
		testutil.RequireNoError(t, err)
		childByParent[command.Process.Pid] = childID
	}
	ids := listDescendants()
	testutil.RequireEqual(t, "descendant count", len(ids), 4)
	for parentID, childID := range childByParent {
		if index := slices.Index(ids, parentID); index < 0 || slices.Index(ids, childID) < index {
			t.Errorf("the descendants are %v, expected %d and then %d among them", ids, parentID, childID)
		}
	}
}

func BenchmarkListDescendants(b *testing.B) {
	for b.Loop() {
		listDescendants()
	}
}
