package accesscontrol_test

import (
	"math"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestScopeAppliesEverywhereWhileThreeVotersRecordIt(t *testing.T) {
	f, firstEntry := statetest.NewFixture(t), statetest.NewFirstEntry()
	firstEntry.ColdStart.Nodes = append(firstEntry.ColdStart.Nodes, statetest.NewNode("v2", true, 21), statetest.NewNode("v3", true, 22))
	f.Store = statetest.OpenStore(t, memorykv.NewVolume())
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(firstEntry)
	admin, belowIntermediate := statetest.NewIssuedCaller("admin", "partner"), statetest.NewIssuedCaller("admin", "intermediate")
	belowIntermediate.IssuerKeyFingerprints = append(belowIntermediate.IssuerKeyFingerprints, admin.IssuerKeyFingerprints[0])
	belowIntermediate.AncestorCount = 1
	member, operator := statetest.NewIssuedCaller("partner:a", "partner"), statetest.NewIssuedCaller("partner:a", "partner")
	member.Groups, operator.Groups = []string{"partners"}, []string{"partners", "ops"}
	recordScopes := func(node, reason string, scopes ...*pb.AuthorityScope) {
		write := f.ParseWrite(`record_authority_scopes {node: %q}`, node)
		write.GetRecordAuthorityScopes().Scopes = scopes
		f.ExpectWriteBy(&wire.Caller{Subject: "node:" + node, IsNode: true, NotAfterUnixNanos: math.MaxInt64}, write, reason)
	}
	expectExcludedCallers := func(reason string) {
		t.Helper()
		for caller, expected := range map[*wire.Caller]string{
			admin: reason, operator: reason, member: statetest.Succeeded, belowIntermediate: statetest.Succeeded,
		} {
			f.ExpectWriteBy(caller, f.NewRevokeSubject(caller.Subject), expected)
		}
	}
	scope := &pb.AuthorityScope{
		KeyFingerprint: admin.IssuerKeyFingerprints[0], SubjectPatterns: []string{"partner:*"}, GroupPatterns: []string{"partners"},
	}
	recordScopes("a1", apierror.InvalidArgument, &pb.AuthorityScope{})
	recordScopes("z9", apierror.NotFound, scope)
	for _, node := range []string{"a1", "a1", "v2", "v3"} {
		expectExcludedCallers(statetest.Succeeded)
		recordScopes(node, statetest.Succeeded, scope)
	}
	expectExcludedCallers(apierror.Recovering)
	f.ReopenMachine(state.Options{})
	expectExcludedCallers(apierror.Recovering)
	recordScopes("v2", statetest.Succeeded)
	expectExcludedCallers(statetest.Succeeded)
	f.ReopenMachine(state.Options{})
	expectExcludedCallers(statetest.Succeeded)
}
