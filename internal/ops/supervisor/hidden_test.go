//go:build integration

package supervisor

import (
	"os"
	"testing"
)

func TestDescendantThatProcHidesEndsWithTheContext(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a mount namespace and another account need root")
	}
	// A process whose executable its account cannot read is not dumpable.
	const wrapper = `exec unshare --mount --propagation private sh -ec 'mount -t proc -o hidepid=2 proc /proc; mount -t tmpfs tmpfs /mnt
		install "$0" /mnt/test; install -m 111 /bin/sh /mnt/sh; exec setpriv --reuid 65534 --regid 65534 --clear-groups /mnt/test' "$0"`
	const script = `/mnt/sh -c 'echo started; for i in $(seq 200); do sleep 0.1; done; echo survived' & wait`
	requireOutput(t, wrapper, script, "started", "started\n")
}
