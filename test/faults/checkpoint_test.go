//go:build integration

package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/test/harness"
)

func TestRebuiltIndexRevivesNoRevokedGrant(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		parent := s.requireParent()
		sample := s.requireGrants(100_000, func() *pb.Write { return newDelegation(parent) })
		checkpointPath := filepath.Join(s.getDataDirectory("c1"), "index.checkpoint")
		s.inject("backup-disk c1")
		for index, test := range []struct {
			name, stopCommand string
			changeDisk        func()
		}{
			{"crash", "kill", func() {}},
			{"second crash", "kill", func() {}},
			{"stop", "stop", func() {}},
			{"checkpoint file", "stop", func() { harness.RequireNoError(t, os.WriteFile(checkpointPath, []byte("outdated"), 0o600)) }},
			{"restored disk", "kill", func() { s.inject("restore-disk c1") }},
		} {
			revokedBefore, revokedAfter := sample[2*index], sample[2*index+1]
			s.requireReason(revokedBefore, pb.Reason_ALLOWED, "c1")
			s.requireWrite("c1", newRevoke(revokedBefore))
			s.inject("%s c1", test.stopCommand)
			s.requireWrite("b1", newRevoke(revokedAfter))
			test.changeDisk()
			s.inject("start c1")
			s.requireReason(revokedBefore, pb.Reason_REVOKED, "c1")
			s.requireReason(revokedAfter, pb.Reason_REVOKED, "c1")
			s.requireService(voters...)
			harness.WaitUntil(t, func() error {
				if _, err := os.Stat(checkpointPath); !errors.Is(err, fs.ErrNotExist) {
					return errors.Join(fmt.Errorf("%s: expected no file %s", test.name, checkpointPath), err)
				}
				return nil
			})
		}
		last := sample[len(sample)-1]
		s.requireReason(last, pb.Reason_ALLOWED, "c1")
		s.requireWrite("b1", newRevoke(parent))
		s.requireReason(last, pb.Reason_REVOKED, "c1")
		s.requireSameAuditChain()
	})
}
