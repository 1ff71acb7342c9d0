//go:build integration

package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage/checkpoint"
	"polaris.example/grantd/test/harness"
)

func (s *scenario) getCheckpointPath(node string) string {
	return filepath.Join(s.getDataDirectory(node), checkpoint.FileName)
}

// readCheckpoint waits until node has a checkpoint.
func (s *scenario) readCheckpoint(node string) (content []byte) {
	s.t.Helper()
	harness.WaitUntil(s.t, func() (err error) {
		content, err = os.ReadFile(s.getCheckpointPath(node))
		return err
	})
	return content
}

func (s *scenario) countCheckpointLoads(node string) int {
	output := testutil.ReadFile(s.t, filepath.Join(s.cluster.Directory, "logs", node+".replica.log"))
	return strings.Count(output, "loaded the check index from its checkpoint")
}

func TestIndexCheckpointRevivesNoRevokedGrant(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		parent := s.requireParent()
		sample := s.requireGrants(100_000, func() *pb.Write { return newDelegation(parent) })
		stale := s.readCheckpoint("c1")
		replaceCheckpoint := func(content []byte) {
			harness.RequireNoError(t, os.WriteFile(s.getCheckpointPath("c1"), content, 0o600))
		}
		s.inject("backup-disk c1")
		for index, test := range []struct {
			name, stopCommand string
			changeDisk        func()
			// A kill can leave the checkpoint behind the state.
			minLoadCount, maxLoadCount int
		}{
			{"crash", "kill", func() {}, 0, 1},
			{"crash with a current checkpoint", "kill", func() {}, 1, 1},
			{"stop", "stop", func() {}, 0, 0},
			{"stale file", "stop", func() { replaceCheckpoint(stale) }, 0, 0},
			{"another node's file", "stop", func() { replaceCheckpoint(s.readCheckpoint("b1")) }, 0, 0},
			{"restored disk", "kill", func() { s.inject("restore-disk c1") }, 0, 1},
		} {
			previousCount, revokedBefore, revokedAfter := s.countCheckpointLoads("c1"), sample[2*index], sample[2*index+1]
			if test.minLoadCount > 0 {
				// The bulk load has ended, so no flush can put the state ahead of an existing checkpoint.
				s.readCheckpoint("c1")
			}
			s.requireReason(revokedBefore, pb.Reason_ALLOWED, "c1")
			s.requireWrite("c1", newRevoke(revokedBefore))
			s.inject("%s c1", test.stopCommand)
			s.requireWrite("b1", newRevoke(revokedAfter))
			test.changeDisk()
			s.inject("start c1")
			s.requireReason(revokedBefore, pb.Reason_REVOKED, "c1")
			s.requireReason(revokedAfter, pb.Reason_REVOKED, "c1")
			s.requireService(voters...)
			loadCount := s.countCheckpointLoads("c1") - previousCount
			if t.Logf("%s: %d loads of the checkpoint", test.name, loadCount); loadCount < test.minLoadCount || loadCount > test.maxLoadCount {
				t.Errorf("expected %d to %d loads", test.minLoadCount, test.maxLoadCount)
			}
		}
		if s.countCheckpointLoads("c1") == 0 {
			t.Error("no start after a crash loaded the checkpoint")
		}
		last := sample[len(sample)-1]
		s.requireReason(last, pb.Reason_ALLOWED, "c1")
		s.requireWrite("b1", newRevoke(parent))
		s.requireReason(last, pb.Reason_REVOKED, "c1")
		s.requireSameAuditChain()
	})
}
