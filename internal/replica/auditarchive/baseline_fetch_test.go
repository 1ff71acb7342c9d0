package auditarchive

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestReplacedVoterFetchesTheBaselinesOfPastLookups(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyWrites("admin", f.parseWrite(`grant {subject: "alice" resource: "a/x" actions: "read" ttl {seconds: 864000}}`))
	f.recoverFromDataLoss()
	f.advanceTime(baselineDelay + time.Minute)
	at := f.now.ToProto()
	for range 8 {
		f.advanceTime(baselineDelay)
	}
	f.applyWrites("admin", f.parseWrite(`revoke_subject {subject: "alice"}`))
	directory := t.TempDir()
	for _, isSourceDown := range []bool{false, true} {
		f.b, f.a.isDown = f.newVoter("b1", directory), isSourceDown
		f.advanceTime(time.Second)
		f.advanceTime(baselineDelay + time.Minute)
		accesses, err := f.b.listAccesses("", "a/x", "read", at, 0)
		testutil.RequireEqual(t, "result count and error", fmt.Sprint(len(accesses), err), fmt.Sprint(1, nil))
		testutil.RequireEqual(t, "baseline count of the source", len(f.a.getBaselines()), 1)
	}
}
