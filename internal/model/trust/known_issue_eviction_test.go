package trust_test

import (
	"errors"
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/trust"
)

func newNumberedFingerprint(number int) []byte { return fmt.Appendf(nil, "%032d", number) }

// The trust record drops the oldest retirement beyond 256, so that its server key is trusted again.
func TestKnownIssueOldestRetiredServerKeyIsTrustedAgain(t *testing.T) {
	record := &pb.TrustRecord{}
	for number := range trust.MaxRetirementCount + 1 {
		trust.RetireServerKeys(record, []*pb.ServerKeyRetirement{{KeyFingerprints: [][]byte{newNumberedFingerprint(number)}}})
	}
	testutil.ExpectFailure(t, "no longer retired", func() error {
		if !trust.IsServerKeyRetired(record, newNumberedFingerprint(0)) {
			return errors.New("the first server key is no longer retired")
		}
		return nil
	})
}

// The trust record drops the oldest refused authority beyond 256.
func TestKnownIssueTrustRecordDropsTheOldestRetiredAuthority(t *testing.T) {
	record := &pb.TrustRecord{}
	for number := range 257 {
		trust.RetireAuthority(record, newNumberedFingerprint(number))
	}
	testutil.ExpectFailure(t, "lacks the first retired authority", func() error {
		if trust.FindAuthority(record, newNumberedFingerprint(0)) == nil {
			return errors.New("the trust record lacks the first retired authority")
		}
		return nil
	})
}
