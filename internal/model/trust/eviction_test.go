package trust_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/trust"
)

func newNumberedFingerprint(number int) []byte { return fmt.Appendf(nil, "%032d", number) }

func TestOldestRetiredServerKeyAndAuthorityStayRetired(t *testing.T) {
	for _, keepsAll := range []bool{false, true} {
		record := &pb.TrustRecord{}
		for number := range trust.MaxRetirementCount + 1 {
			trust.RetireServerKeys(record, []*pb.ServerKeyRetirement{{KeyFingerprints: [][]byte{newNumberedFingerprint(number)}}}, keepsAll)
			trust.RetireAuthority(record, newNumberedFingerprint(number), keepsAll)
		}
		testutil.RequireEqual(t, "the first server key is retired", trust.IsServerKeyRetired(record, newNumberedFingerprint(0)), keepsAll)
		testutil.RequireEqual(t, "the record has the first authority", trust.FindAuthority(record, newNumberedFingerprint(0)) != nil, keepsAll)
	}
}

func TestMergedRetirementsKeepEveryKeyInFewElements(t *testing.T) {
	const keyCount = 5 * trust.MaxRetiredKeyCount
	newRetirement := func(authority string, keys ...[]byte) []*pb.ServerKeyRetirement {
		return []*pb.ServerKeyRetirement{{KeyFingerprints: keys, AuthorityPublicKey: []byte(authority), Signature: []byte{1}}}
	}
	record, ofOtherAuthority := &pb.TrustRecord{}, newRetirement("other", newNumberedFingerprint(0))
	trust.RetireServerKeys(record, ofOtherAuthority, true)
	isOwn := func(retirement *pb.ServerKeyRetirement) bool { return string(retirement.AuthorityPublicKey) == "own" }
	for number := range keyCount {
		keys := trust.MergeEarlierKeys(record, [][]byte{newNumberedFingerprint(number)}, isOwn)
		trust.RetireServerKeys(record, newRetirement("own", keys...), true)
	}
	for number := range keyCount {
		testutil.RequireEqual(t, "the key is retired", trust.HasRetirement(record, newRetirement("own", newNumberedFingerprint(number))[0]), true)
	}
	testutil.RequireEqual(t, "the other authority's retirement remains", trust.HasRetirement(record, ofOtherAuthority[0]), true)
	testutil.RequireEqual(t, "the retirement count", len(record.Retirements), 6)
}

func TestRemovedAuthorityStaysRefusedUntilItsCertificatesHaveExpired(t *testing.T) {
	record := &pb.TrustRecord{Nodes: []*pb.Node{{Name: "a1", Voter: true}}}
	reportAuthority := func(number int, floor model.Time, expiries ...model.Time) {
		report := &pb.ReportNodeKeysRequest{Node: "a1", AuthorityKeys: [][]byte{newNumberedFingerprint(number)}}
		for _, expiresAt := range expiries {
			report.AuthorityExpiries = append(report.AuthorityExpiries, expiresAt.ToProto())
		}
		trust.ApplyReport(record, report, floor, true, true)
	}
	isRemoved := func(number int) bool {
		return trust.FindAuthority(record, newNumberedFingerprint(number)).GetState() == pb.TrustRecord_Authority_REMOVED
	}
	reportAuthority(0, 1)
	reportAuthority(1, 1, 2000)
	reportAuthority(1, 1, 1000)
	for number := 2; number < 300; number++ {
		reportAuthority(number, 1, 1000)
	}
	testutil.RequireEqual(t, "an unexpired authority is refused", isRemoved(2), true)
	reportAuthority(300, 1500, 3000)
	testutil.RequireEqual(t, "the authority without an expiry is refused", isRemoved(0), true)
	testutil.RequireEqual(t, "the authority with an unexpired earlier certificate is refused", isRemoved(1), true)
	testutil.RequireEqual(t, "the authority count", len(record.Authorities), 2+256+1)
}
