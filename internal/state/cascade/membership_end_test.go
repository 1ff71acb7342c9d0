package cascade_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestMembershipEndsOnceWithinOneEntry(t *testing.T) {
	const (
		removal    = `remove_member {group: "sre" subject: "alice"}`
		revocation = `revoke_subject {subject: "alice"}`
		deletion   = `delete_group {group: "sre"}`
	)
	// A search lists the cascade of a write only if it does not find the write itself.
	for pair, request := range map[[2]string]*pb.QueryAuditRequest{
		{removal, revocation}: {Group: "sre"}, {removal, deletion}: {Subject: "alice"}, {revocation, deletion}: {Group: "sre"},
	} {
		f, _, _ := statetest.NewGroupFixture(t)
		f.ApplyWrites("admin", f.ParseWrite("%s", pair[0]), f.ParseWrite("%s", pair[1]))
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("admin"), request)
		testutil.RequireNoError(t, err)
		endCount := 0
		for _, match := range page.Matches {
			if change := match.Event.GetChange(); change.GetKind() == pb.Change_MEMBER_REMOVED && change.Subject == "alice" {
				endCount++
			}
		}
		testutil.RequireEqual(t, "ends after "+pair[0]+" and "+pair[1], endCount, 1)
	}
}

// Routine and security events share no audit record, so one entry has several records.
func TestRemovalEndsNothingThatALaterRecordOfItsEntryCreates(t *testing.T) {
	const (
		membership = `add_member {group: "team" subject: "ann" ttl {seconds: 600}}`
		grant      = `grant {subject: "ann" resource: "docs/a" actions: "read" ttl {seconds: 600}}`
		revocation = `revoke_subject {subject: "ann"}`
		security   = `add_role {subject: "other" role: "auditor"}`
	)
	for name, test := range map[string]struct {
		writes           []string
		expectedEndCount int
	}{
		"replaced group":    {[]string{`delete_group {group: "team"}`, `create_group {group: "team" reuse_name: true}`, security, membership}, 0},
		"second revocation": {[]string{revocation, security, membership, grant, security, revocation}, 2},
	} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `create_group {group: "team"}`)
		var writes []*pb.Write
		for _, text := range test.writes {
			writes = append(writes, f.ParseWrite("%s", text))
		}
		f.ApplyWrites("admin", writes...)
		reader := f.NewReader()
		var records []*wire.SegmentRecord
		stored, refusal := reader.OpenAuditLog().ReadConsecutiveRecords(1, f.Machine.GetSummary().GetLastAuditSequence())
		testutil.RequireEqual(t, "refusal", refusal, nil)
		for _, record := range stored {
			records = append(records, &wire.SegmentRecord{Record: record.Record})
		}
		testutil.RequireNoError(t, reader.OpenAuditLog().Cascades.ResolveCascades(records, nil, func() {}))
		endCount := 0
		for _, record := range records {
			endCount += len(record.CascadeEnds)
		}
		testutil.RequireEqual(t, "ends by cascade in the case "+name, endCount, test.expectedEndCount)
		testutil.RequireEqual(t, "ends in the last record in the case "+name, len(records[len(records)-1].CascadeEnds), test.expectedEndCount)
	}
}
