package statetest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// sampleSubjects has two letter cases of one name.
var sampleSubjects = []string{"alice", "bob", "carol", "Alice"}

// activeSubjects are never suspended, so that they can delegate, request and approve throughout a history.
var activeSubjects = []string{"dana", "erin"}

// frequentKinds are drawn more often than the others, which need their results to succeed.
var frequentKinds = []string{
	"grant", "delegate", "create_group", "add_member", "put_action_set", "put_condition", "put_directory_entry", "reinstate_subject",
	"create_entitlement", "request_access", "approve_request", "add_directory_member", "atomic_write", "atomic_write",
	"put_deny_rule", "delete_deny_rule", "confirm_person",
}

// EntryGenerator draws log entries from every kind of write: single writes, batches, atomic writes, and repetitions of each.
type EntryGenerator struct {
	// SuccessCounts has the successful writes by the name of their kind. A step of an atomic write has the prefix "atomic ".
	SuccessCounts map[string]int

	fixture     *Fixture
	proposals   []*wire.Proposal
	grants      []*pb.Grant
	memberships []*pb.Membership
	requests    []*pb.AccessRequest
	// values has the variables of the current proposal, so that its writes tend to have the same targets.
	values map[string]string
}

// NewEntryGenerator takes a fixture whose Machine applies each generated entry before the next is drawn.
func NewEntryGenerator(f *Fixture) *EntryGenerator {
	return &EntryGenerator{
		fixture: f, SuccessCounts: map[string]int{},
		grants:      []*pb.Grant{{Subject: "alice", GrantId: "g_00000000002a0000c0ffee42"}},
		memberships: []*pb.Membership{{MembershipId: "m_00000000002a0000c0ffee42"}},
		requests:    []*pb.AccessRequest{{Requester: "alice", RequestId: "r_00000000002a0000c0ffee42"}},
	}
}

func drawElement[T any](f *Fixture, elements []T) T { return elements[f.Random.IntN(len(elements))] }

func drawRecent[T any](f *Fixture, elements []T) T {
	return drawElement(f, elements[max(0, len(elements)-1<<f.Random.IntN(1+f.Random.IntN(8))):])
}

// DrawEntry advances the fixture's time, and returns the next entry. Some raise the cluster format by one, up to maxFormat.
func (g *EntryGenerator) DrawEntry(maxFormat migration.Format) *wire.LogEntry {
	f := g.fixture
	f.Now, f.ClockFailure = f.Now.Add(time.Second<<f.Random.IntN(1+f.Random.IntN(13))), ""
	if f.Random.IntN(10) == 0 {
		f.ClockFailure = apierror.ClockEvidenceStale
	}
	entry := f.NewEntry(nil)
	switch format := f.Machine.GetClusterFormat(); {
	case f.Random.IntN(200) == 0:
		entry.ColdStart = &wire.ColdStart{DataLoss: true}
	case f.Random.IntN(50) == 0 && format < maxFormat:
		entry.ClusterFormat = uint32(format + 1)
	}
	for range f.Random.IntN(6) {
		g.proposals = append(g.proposals, g.drawProposal())
		entry.Proposals = append(entry.Proposals, g.proposals[len(g.proposals)-1])
	}
	return entry
}

func (g *EntryGenerator) drawProposal() *wire.Proposal {
	f := g.fixture
	g.values = map[string]string{}
	caller, write := g.drawWrite()
	writes := []*pb.Write{write}
	switch choice := f.Random.IntN(10); {
	case choice == 0 && len(g.proposals) > 0:
		return drawRecent(f, g.proposals)
	case choice == 1:
		// A new write precedes the writes of an earlier call, whose IDs are near the end of the retry window.
		if index := slices.IndexFunc(g.proposals, g.isNearEndOfRetryWindow); index >= 0 {
			earlier := drawElement(f, g.proposals[index:min(index+8, len(g.proposals))])
			caller, writes = earlier.Caller, append([]*pb.Write{g.drawConstrainedWrite(earlier.Writes)}, earlier.Writes...)
		}
	case choice < 5:
		for range 1 + f.Random.IntN(3) {
			_, write = g.drawWrite()
			writes = append(writes, write)
		}
	}
	return f.NewBatchEntry(caller, writes...).Proposals[0]
}

func (g *EntryGenerator) isNearEndOfRetryWindow(proposal *wire.Proposal) bool {
	_, id := writekind.GetRequest(proposal.Writes[0])
	return g.fixture.Now.Add(-model.RetryWindow-2*time.Minute) < model.NewTime(time.Unix(uuid.MustParse(*id).Time().UnixTime()))
}

// drawConstrainedWrite prefers a write that has an order constraint before laterWrites.
func (g *EntryGenerator) drawConstrainedWrite(laterWrites []*pb.Write) (write *pb.Write) {
	for range 20 {
		clear(g.values)
		_, write = g.drawWrite()
		if constraints := writekind.ListOrderConstraints(append([]*pb.Write{write}, laterWrites...)); len(constraints) > 0 &&
			constraints[0].WriteIndex == 0 {
			break
		}
	}
	return write
}

// drawWrite also returns a caller that may run the write.
func (g *EntryGenerator) drawWrite() (*wire.Caller, *pb.Write) {
	f := g.fixture
	kind := drawElement(f, writekind.ListKinds())
	if f.Random.IntN(5) < 2 {
		name := drawElement(f, frequentKinds)
		kind = writekind.ListKinds()[slices.IndexFunc(writekind.ListKinds(), func(k *writekind.Kind) bool { return k.Name == name })]
	}
	if kind.Name == "atomic_write" {
		return g.drawAtomicWrite()
	}
	getValue := g.getValue
	if (kind.Name == "grant" || kind.Name == "delegate" || kind.Name == "add_member") && f.Random.IntN(3) > 0 {
		getValue = func(variable string) string {
			if variable == "subject" {
				return drawElement(f, activeSubjects)
			}
			return g.getValue(variable)
		}
	}
	write, caller := drawElement(f, f.ListSamples(kind, getValue)), NewCaller("admin")
	RequireReason(f, state.ValidateWrite(write), Succeeded)
	switch kind.Name {
	case "delegate":
		caller.Subject = g.values["holder"]
	case "request_access":
		caller.Subject = drawElement(f, []string{"dana", "dana", "alice", "bob"})
	case "approve_request", "deny_request":
		caller.Subject = drawElement(f, []string{"erin", "erin", "bob", "carol"})
	case "cancel_request":
		caller.Subject = g.values["requester"]
	case "revoke_token":
		caller.Subject, caller.CertificateSerial, caller.TokenId = g.getValue("subject"), "", g.getValue("token")
	case "record_authority_scopes", "report_node_keys":
		caller.IsNode = true
	}
	return caller, write
}

func (g *EntryGenerator) drawAtomicWrite() (caller *wire.Caller, atomic *pb.Write) {
	var steps []*pb.Write
	for stepCount := 1 + g.fixture.Random.IntN(3); len(steps) < stepCount; {
		stepCaller, step := g.drawWrite()
		if extended := NewAtomicSample(append(steps, step)...); extended != nil {
			caller, atomic, steps = cmp.Or(caller, stepCaller), extended, append(steps, step)
		}
		if len(steps) == 1 && steps[0].GetDelegate() != nil && g.fixture.Random.IntN(2) == 0 {
			break // The holder of the parent has no role, so most further steps are refused.
		}
	}
	if g.fixture.Random.IntN(4) == 0 {
		atomic.GetAtomicWrite().Preconditions = []*pb.Precondition{{GrantId: g.getValue("grant")}}
	}
	return caller, atomic
}

func (g *EntryGenerator) getValue(variable string) string {
	if g.values[variable] == "" {
		g.values[variable] = g.drawValue(variable)
	}
	return g.values[variable]
}

func (g *EntryGenerator) drawValue(variable string) string {
	f := g.fixture
	switch variable {
	case "subject":
		return drawElement(f, sampleSubjects)
	case "otherSubject":
		return drawElement(f, slices.DeleteFunc(slices.Clone(sampleSubjects), func(other string) bool { return other == g.getValue("subject") }))
	case "user":
		// Most users keep their subject, so that they are also deactivated and activated.
		return "user-" + drawElement(f, []string{g.getValue("subject"), g.getValue("subject"), drawElement(f, sampleSubjects)})
	case "group", "otherGroup":
		return fmt.Sprint("team", len(g.proposals)/100+f.Random.IntN(3))
	case "set", "rule", "condition", "entitlement":
		// A deleted name cannot always be used again, so the names change over time.
		return fmt.Sprint(variable, len(g.proposals)/100+f.Random.IntN(2))
	case "ttl":
		return fmt.Sprintf("ttl {seconds: %d}", 60<<f.Random.IntN(9))
	case "token":
		return fmt.Sprintf("%048x", f.Random.IntN(4))
	case "grant":
		target := drawRecent(f, g.grants)
		g.values["holder"] = cmp.Or(target.Subject, drawElement(f, activeSubjects))
		return target.GrantId
	case "membership":
		return drawRecent(f, g.memberships).MembershipId
	case "request":
		target := drawRecent(f, g.requests)
		g.values["requester"] = target.Requester
		return target.RequestId
	default:
		return f.GetSampleValue(variable, g.getValue)
	}
}

// GetSampleValue resolves the variables of ListSamples that follow from the time, the state and the other variables.
func (f *Fixture) GetSampleValue(variable string, getValue func(variable string) string) string {
	getRevision := func(kind pb.DirectoryEntry_Kind, entryID string) string {
		reader, err := f.Machine.NewReader()
		testutil.RequireNoError(f, err)
		defer reader.Close()
		page, err := reader.ListDirectoryEntries(NewCaller("admin"), &pb.ListDirectoryEntriesRequest{
			Kind: kind, Attribute: pb.DirectoryEntry_ENTRY_ID, Values: []string{entryID},
		})
		if err != nil || len(page.Entries) == 0 {
			return "0"
		}
		return fmt.Sprint(page.Entries[0].Revision)
	}
	switch variable {
	case "now":
		return fmt.Sprint(f.Now.ToTime().Unix())
	case "importEnd":
		return fmt.Sprint(f.Now.ToTime().Truncate(time.Hour).Add(2 * time.Hour).Unix())
	case "principals":
		return `requesters {subjects: ["alice", "bob", "dana"]} approvers {subjects: ["bob", "carol", "erin"]}`
	case "entitlementID":
		if source, exists := f.Machine.GetSummary().FindEntitlement(getValue("entitlement")); exists {
			return source.EntitlementId
		}
		return "e_00000000002a0000c0ffee42"
	case "generation":
		return fmt.Sprint(f.Machine.GetSummary().Trust.GetGeneration())
	case "userRevision":
		return getRevision(pb.DirectoryEntry_USER, getValue("user"))
	case "groupRevision":
		return getRevision(pb.DirectoryEntry_GROUP, getValue("group"))
	}
	f.Fatalf("a sample has the unknown variable %q", variable)
	return ""
}

// ObserveResults takes the results of entry.
func (g *EntryGenerator) ObserveResults(entry *wire.LogEntry, results []state.Result) {
	for index, result := range results {
		for position, written := range result.Writes {
			g.observeResult("", entry.Proposals[index].Writes[position], written)
		}
	}
}

func (g *EntryGenerator) observeResult(prefix string, write *pb.Write, result *pb.WriteResult) {
	testutil.RequireEqual(g.fixture, "the write has an internal error", result.GetError().GetReason() == apierror.Internal, false)
	if result.Error != nil {
		return
	}
	g.SuccessCounts[prefix+writekind.GetKind(write).Name]++
	for index, step := range writekind.ListAtomicWrites(write.GetAtomicWrite()) {
		g.observeResult("atomic ", step, result.Results[index])
	}
	switch {
	case result.Grant != nil:
		g.grants = append(g.grants, result.Grant)
	case result.Membership != nil:
		g.memberships = append(g.memberships, result.Membership)
	case write.GetRequestAccess() != nil:
		g.requests = append(g.requests, result.Request)
	}
}
