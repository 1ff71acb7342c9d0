//go:build integration

package faults

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/test/harness"
)

var catchUpImagePattern = regexp.MustCompile(`received a transfer.*catch-up.*image`)

// overflowLog makes the log drop the entries that an isolated replica needs, and returns the last write.
func (s *scenario) overflowLog() *pb.Write {
	// The voters pin the log for 5 s after a replica's last message, and a fast machine finishes the writes within that time.
	const pinTimeout = 5 * time.Second
	time.Sleep(pinTimeout + time.Second)
	// Retries fill the log but not the state. These exceed the 64 MiB that a replica retains and the 16 MiB between flushes.
	const retryCount, resourceLength = 28, 1900
	writes := newBatch(batchSize, func() *pb.Write {
		write := newGrant(newSubject(), time.Hour)
		write.GetGrant().Resource = strings.Repeat("x", resourceLength)
		return write
	})
	for range retryCount {
		if _, failure := s.requireOutcome("b1", writes...); failure != nil {
			s.t.Fatalf("a batch of %d writes: %v", batchSize, failure)
		}
	}
	return writes[batchSize-1]
}

// A replica that has fallen behind the log drops its check index while the probes are waiting for it.
func TestReplicaBehindTheLogInstallsAnImage(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		previousIDs := s.getRaftIDs("c1")
		target := s.requireGrant("c1")
		s.requireReason(target, pb.Reason_ALLOWED, "c1")
		s.isolate("c1")
		s.requireWrite("a1", newRevoke(target))
		last := s.overflowLog()
		result := s.requireWrite("b1", last)
		s.inject("heal")
		s.requireReason(target, pb.Reason_REVOKED, "c1")
		s.requireResumed(previousIDs, "c1")
		s.requireRetry(last, result, "c1")
		if listed := s.listGrants(
			"c1",
			last.GetGrant().GetSubject(),
		); len(listed) != 1 ||
			listed[0].GetGrantId() != result.GetGrant().GetGrantId() {
			t.Fatalf("c1 lists the grants %v, expected %v", listed, result.GetGrant())
		}
		s.requireSameAuditChain()
		output, err := os.ReadFile(filepath.Join(s.cluster.Directory, "logs", "c1.replica.log"))
		harness.RequireNoError(t, err)
		if !catchUpImagePattern.Match(output) {
			t.Fatalf("the log of c1 does not match %s", catchUpImagePattern)
		}
	})
}
