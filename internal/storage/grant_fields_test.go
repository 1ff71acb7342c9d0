package storage_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// A field must cross every boundary unless one of these lists, or statetest.FieldsOutsideChecks, names it.
var (
	// unstoredRequestFields control a write, and are no property of its grant.
	unstoredRequestFields = []string{"OperationId", "Ttl", "ImportOptions"}
	// internalFields are bookkeeping, or belong to memberships and hidden roots, which the API does not return as grants.
	internalFields = []string{
		"Bucket", "MemberOf", "RenewedIndex", "RenewedUnixNanos", "CreatedUnixNanos", "QuotaBytes", "IndirectIssuers", "Revocation",
		"RootOfGroup", "RequestedActions", "RequestedActionSets",
	}
	// The API reports BreakGlass in the grant's access request.
	fieldsOutsideAPI = slices.Concat(internalFields, []string{"BreakGlass"})
	// An audit event has these fields in its write, its caller or its log index. PathKeys follows from the audited memberships.
	fieldsOutsideChanges = slices.Concat(internalFields,
		[]string{"NotBeforeUnixNanos", "DelegationDepth", "Issuer", "Reason", "RevokedIndex", "PathKeys", "InheritedConditions", "Owner"})
)

// grantHistory is a disk whose grants together set every field of wire.StoredGrant and of the requests that create a grant.
type grantHistory struct {
	*statetest.Fixture
	volume *memorykv.Volume
	disk   *storage.Disk
	// agent has received every grant through the feed's log.
	agent           *statetest.ScopedCopy
	writesByGrantID map[string]*pb.Write
}

func (h *grantHistory) commitEntry(data *wire.LogEntry) state.Applied {
	return commitEntries(h, h.disk, newEntry(h.Machine.GetSummary().Index+1, 1, encodeLogEntry(data)))
}

func (h *grantHistory) commitWrite(caller, format string, arguments ...any) *pb.WriteResult {
	h.Helper()
	h.Now = h.Now.Add(time.Second)
	write := h.ParseWrite(format, arguments...)
	result := h.commitEntry(h.NewEntry(statetest.NewCaller(caller), write)).Results[0].Writes[0]
	statetest.RequireReason(h, apierror.FromProto(result.Error), statetest.Succeeded)
	if write.GetGrant() != nil || write.GetDelegate() != nil {
		h.writesByGrantID[result.Grant.GrantId] = write
	}
	h.agent.ApplyNewEntries()
	return result
}

func newGrantHistory(t *testing.T) *grantHistory {
	h := &grantHistory{Fixture: statetest.NewFixture(t), volume: memorykv.NewVolume(), writesByGrantID: map[string]*pb.Write{}}
	h.disk = openDisk(t, h.volume, smallOptions)
	h.Machine = h.disk.GetMachine()
	first := statetest.NewFirstEntry()
	first.ColdStart.Members[0].RaftId = memberRaftID
	h.commitEntry(first)
	h.agent = h.CopyScope(model.AllResources)

	const validity = ` not_before {seconds: 1799999000} expires_at {seconds: 1800003600}}`
	h.commitWrite("admin", `add_role {subject: "auditor" role: "auditor"}`)
	h.commitWrite("admin", `put_action_set {name: "viewer" actions: ["list", "read"]}`)
	h.commitWrite("admin", `put_condition {name: "mfa" expression: "context.mfa"}`)
	h.commitWrite("admin", `create_group {group: "sre"}`)
	h.commitWrite("admin", `add_member {group: "sre" subject: "alice"`+validity)
	root := h.commitWrite("admin", `grant {group: "sre" resource: "docs/*/drafts/**" actions: ["delete", "write"] action_sets: "viewer"
		delegation_depth: 3 reason: "root" condition: "mfa" owner: "file" import_options {}`+validity).Grant
	child := h.commitWrite("alice", `delegate {parent_grant_id: %q subject: "bob" resource: "docs/*/drafts/a" actions: "write"
		action_sets: "viewer" delegation_depth: 1 reason: "delegation" condition: "mfa"`+validity, root.GrantId).Grant
	revoked := h.commitWrite("bob", `delegate {parent_grant_id: %q subject: "carol" resource: "docs/a/drafts/a" actions: "read"
		ttl {seconds: 60}}`, child.GrantId).Grant
	h.commitWrite("bob", `revoke {grant_id: %q reason: "revocation"}`, revoked.GrantId)
	renewed := h.commitWrite("admin", `grant {subject: "dana" resource: "**" actions: "*" ttl {seconds: 60}}`).Grant
	h.commitWrite("admin", `renew {grant_id: %q ttl {seconds: 600}}`, renewed.GrantId)
	h.commitWrite("admin", `create_entitlement {entitlement {name: "db" requesters {stored_groups: "sre"} resource: "db/*"
		actions: "read" break_glass: true}}`)
	h.commitWrite("alice", `request_access {entitlement: "db" justification: "incident" ttl {seconds: 600}}`)
	return h
}

func listStoredGrants(t *testing.T, disk *storage.Disk) (grants []entity.Grant) {
	testutil.RequireNoError(t, disk.ScanState(func(key, value []byte) {
		if key[0] == keyspace.PrefixGrant {
			g := entity.Grant{ID: model.IDFromKey(key[1:]), StoredGrant: &wire.StoredGrant{}}
			testutil.RequireNoError(t, g.UnmarshalVT(value))
			grants = append(grants, g)
		}
	}))
	return grants
}

// requireEveryFieldSet fails for a field that no sample sets, because a boundary could drop that field unnoticed.
func requireEveryFieldSet[Message any](t *testing.T, samples []*Message) {
	for name := range statetest.FormatGrantFields(new(Message)) {
		if !slices.ContainsFunc(samples, func(sample *Message) bool { return sample != nil && statetest.FormatGrantFields(sample)[name] != "" }) {
			t.Errorf("no %T has the field %s; set it in newGrantHistory", new(Message), name)
		}
	}
}

func (h *grantHistory) compareIndex(boundary string, checkIndex *index.Index, grants []entity.Grant) {
	snapshot := checkIndex.OpenSnapshot(h.Machine.GetSummary().GetHorizon(), h.GetInterval())
	defer snapshot.Close()
	for _, g := range grants {
		record, _ := snapshot.FindRecord(g.ID)
		statetest.CompareGrantFields(h, boundary, record, g.StoredGrant, statetest.FieldsOutsideChecks...)
		statetest.CompareGrantFields(h, boundary+" to store", g.StoredGrant, record, "ID")
	}
}

// compareRequest compares the fields that write sets with its stored grant.
func (h *grantHistory) compareRequest(write *pb.Write, g entity.Grant) {
	request, _ := writekind.GetRequest(write)
	omittedNames := slices.Clone(unstoredRequestFields)
	for name, text := range statetest.FormatGrantFields(request) {
		if text == "" {
			omittedNames = append(omittedNames, name)
		}
	}
	stored := proto.CloneOf(g.StoredGrant)
	if len(stored.RequestedActionSets) > 0 {
		stored.Actions, stored.ActionSets = stored.RequestedActions, stored.RequestedActionSets
	}
	statetest.CompareGrantFields(h, "request to store", stored, request, omittedNames...)
}

// compareAuditLog compares the first event of g with its write, and the last one with its stored fields.
func (h *grantHistory) compareAuditLog(boundary string, g entity.Grant) {
	export, failure := h.ExportAudit(0)
	statetest.RequireReason(h, failure, statetest.Succeeded)
	var events []*pb.AuditEvent
	for _, record := range export.Records {
		for _, call := range record.Calls {
			events = append(events, call.Events...)
		}
	}
	events = slices.DeleteFunc(events, func(event *pb.AuditEvent) bool { return event.Change.GetGrantId() != g.ID.String() })
	if len(events) == 0 {
		h.Fatalf("%s: no event has grant %s", boundary, g.ID)
	}
	if write := h.writesByGrantID[g.ID.String()]; write != nil && !proto.Equal(events[0].Write, write) {
		h.Errorf("%s: the write is {%v}, expected {%v}", boundary, events[0].Write, write)
	}
	statetest.CompareGrantFields(h, boundary, events[len(events)-1].Change, g.StoredGrant, fieldsOutsideChanges...)
}

// compareDisk compares each representation of the grants on disk with expected.
func (h *grantHistory) compareDisk(t *testing.T, stage string, disk *storage.Disk, expected []entity.Grant) {
	_, err := disk.ApplyCommitted()
	testutil.RequireNoError(t, err)
	h.Machine = disk.GetMachine()
	h.compareIndex("check index "+stage, h.Machine.GetIndex(), expected)
	h.compareIndex("agent's snapshot "+stage, h.CopyScope(model.AllResources).Index, expected)
	actual := listStoredGrants(t, disk)
	testutil.RequireEqual(t, "grant count "+stage, len(actual), len(expected))
	for number, g := range expected {
		statetest.CompareGrantFields(t, "store "+stage, actual[number], g)
		if g.Resource == "" {
			continue // The record is a membership or a hidden root.
		}
		response, err := h.NewReader().GetGrant(statetest.NewCaller("auditor"), &pb.GetGrantRequest{GrantId: g.ID.String()})
		testutil.RequireNoError(t, err)
		visible := proto.CloneOf(g.StoredGrant)
		if len(g.RequestKey) > 0 && len(g.PathKeys) > 0 {
			visible.PathKeys = g.PathKeys[:len(g.PathKeys)-1] // The API hides the group's root.
		}
		statetest.CompareGrantFields(t, "API "+stage, response.Grant, visible, fieldsOutsideAPI...)
		h.compareAuditLog("audit log "+stage, g)
	}
}

func TestEveryFieldOfAGrantCrossesEveryBoundary(t *testing.T) {
	h := newGrantHistory(t)
	grants := listStoredGrants(t, h.disk)
	var storedGrants []*wire.StoredGrant
	var grantRequests []*pb.GrantRequest
	var delegateRequests []*pb.DelegateRequest
	for _, g := range grants {
		storedGrants = append(storedGrants, g.StoredGrant)
		if write := h.writesByGrantID[g.ID.String()]; write != nil {
			grantRequests, delegateRequests = append(grantRequests, write.GetGrant()), append(delegateRequests, write.GetDelegate())
			h.compareRequest(write, g)
		}
	}
	requireEveryFieldSet(t, storedGrants)
	requireEveryFieldSet(t, grantRequests)
	requireEveryFieldSet(t, delegateRequests)

	h.compareIndex("agent's feed", h.agent.Index, grants)
	h.compareDisk(t, "after the writes", h.disk, grants)

	// After a compaction, a restart and a transfer use the stored grants instead of the log.
	testutil.RequireNoError(t, h.disk.Compact(math.MaxUint64))
	restarted := openDisk(t, h.volume.Clone(), smallOptions)
	testutil.RequireEqual(t, "index of the loaded state", restarted.GetMachine().GetSummary().Index, h.Machine.GetSummary().Index)
	h.compareDisk(t, "after a restart", restarted, grants)

	target := openDisk(t, memorykv.NewVolume(), smallOptions)
	emptyMachine := target.GetMachine()
	testutil.RequireNoError(t, installTransfer(target, encodeTransfer(t, h.disk, target)))
	testutil.RequireEqual(t, "the transfer replaced the state", target.GetMachine() != emptyMachine, true)
	h.compareDisk(t, "after a transfer", target, grants)
}
