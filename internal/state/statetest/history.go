package statetest

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// AllCallers has every role, every principal in IssueChain, and a subject with nothing.
var AllCallers = []string{"admin", "auditor", "checker", "alice", "bob", "carol", "unprivileged"}

func GetExpectedReason(caller string, permitted []string) string {
	if slices.Contains(permitted, caller) {
		return Succeeded
	}
	return apierror.PermissionDenied
}

// addressPattern matches a formatted pointer, such as one to the scope of a role.
var addressPattern = regexp.MustCompile(`0x[0-9a-f]+`)

// DescribeState returns everything observable except the index, the floor and the outcomes.
func (f *Fixture) DescribeState() string {
	var description strings.Builder
	summary := f.Machine.GetSummary()
	policy := addressPattern.ReplaceAllString(fmt.Sprint(*summary.Access.Clone()), "")
	fmt.Fprintln(&description, summary.Membership, summary.Trust, policy, summary.AccessChangedIndex)
	progress := summary.EncodeProgress()
	fmt.Fprintln(&description, progress.SuspendedBeforeIndex, progress.SuspensionChangedIndex)
	fmt.Fprintln(&description, progress.DataLossUnixNanos, progress.DataLossTimePending)
	var entitlementNames []string
	for source := range summary.WalkEntitlements() {
		entitlementNames = append(entitlementNames, source.Name)
	}
	slices.Sort(entitlementNames)
	grants, _ := f.ListAllGrants("auditor", &pb.ListGrantsRequest{IncludeInactive: true})
	fmt.Fprintln(&description, grants, entitlementNames, f.ListRequests("auditor", pb.ListRequestsRequest_ALL))
	for _, subject := range AllCallers {
		fmt.Fprintln(&description, f.ListRequests(subject, pb.ListRequestsRequest_SCOPE_UNSPECIFIED),
			f.ListRequests(subject, pb.ListRequestsRequest_APPROVABLE))
		grants, _ = f.ListAllGrants(subject, &pb.ListGrantsRequest{Subject: subject, IncludeInactive: true})
		decision := f.DecideCheck(subject, "docs/a")
		fmt.Fprintln(&description, JoinSubjects(grants), decision.Reason, decision.GrantID)
	}
	return description.String()
}

// RecordedEntry is an entry with its effect on a Machine that applied it alone and never restarted.
type RecordedEntry struct {
	state.Entry
	Results, State string
	OutcomeHash    uint64
}

func DescribeResults(results []state.Result) string {
	var description strings.Builder
	for _, result := range results {
		for _, write := range result.Writes {
			fmt.Fprintln(&description, result.Index, write)
		}
	}
	return description.String()
}

// RecordRandomHistory spans about a day, so that most grants and outcomes are reclaimed.
func RecordRandomHistory(t *testing.T, seed uint64) []RecordedEntry {
	f := NewFixture(t)
	f.Random = rand.New(rand.NewPCG(seed, 0))
	grants := []*pb.Grant{{Subject: "alice", GrantId: "g_00000000002a0000c0ffee42"}}
	requests := []*pb.AccessRequest{{RequestId: "r_00000000002a0000c0ffee42"}}
	var proposals []*wire.Proposal
	chooseRecent := func(count int) int { return count - 1 - f.Random.IntN(min(count, 1<<f.Random.IntN(8))) }
	newProposal := func() *wire.Proposal {
		subject, target := AllCallers[3+f.Random.IntN(4)], grants[chooseRecent(len(grants))]
		caller, write := "admin", f.NewGrant(subject, time.Minute<<f.Random.IntN(9))
		request := requests[chooseRecent(len(requests))]
		name := fmt.Sprint("docs", f.Random.IntN(3))
		switch choice := f.Random.IntN(70); {
		case choice < 12:
			caller, write = target.Subject, f.NewDelegation(target, subject)
		case choice < 16:
			caller, write = AllCallers[f.Random.IntN(len(AllCallers))], f.NewRevoke(target)
		case choice < 22 && len(proposals) > 0:
			return proposals[chooseRecent(len(proposals))]
		case choice == 22:
			write = f.NewRevokeSubject(subject)
		case choice == 23:
			write = f.NewAddRole(subject, "auditor")
		case choice == 24:
			write = f.NewRemoveRole(subject, "auditor")
		case choice == 25:
			write = f.NewAcceptGrants()
		case choice < 40:
		case choice < 44:
			write = f.NewEntitlement(name, uint32(f.Random.IntN(3)))
		case choice == 44:
			write = f.NewRevokeEntitlement(name)
		case choice == 45:
			write = f.NewSuspension(subject)
		case choice < 49:
			write = f.NewReinstatement(subject)
		case choice < 58:
			caller, write = subject, f.NewRequest(name)
		case choice < 66:
			caller, write = subject, f.NewApproval(request)
		case choice < 68:
			write = f.NewDenial(request)
		default:
			write = f.NewCancellation(request)
		}
		return &wire.Proposal{Caller: NewCaller(caller), Writes: []*pb.Write{write}}
	}

	var history []RecordedEntry
	for range 300 {
		f.Now, f.ClockFailure = f.Now.Add(time.Second<<f.Random.IntN(12)), ""
		if f.Random.IntN(10) == 0 {
			f.ClockFailure = apierror.ClockEvidenceStale
		}
		data := f.NewEntry(nil)
		if f.Random.IntN(100) == 0 {
			data.ColdStart = &wire.ColdStart{DataLoss: true}
		}
		for range f.Random.IntN(6) {
			proposals = append(proposals, newProposal())
			data.Proposals = append(data.Proposals, proposals[len(proposals)-1])
		}
		applied := f.ApplyEntry(data)
		for _, result := range applied.Results {
			if created := result.Writes[0].Grant; created != nil {
				grants = append(grants, created)
			}
			if request := result.Writes[0].Request; request != nil {
				requests = append(requests, request)
			}
		}
		history = f.AppendRecordedEntry(history, data, applied)
	}
	return history
}

// AppendRecordedEntry takes the entry that the Machine has just applied. Every tenth element gets a description of the state.
func (f *Fixture) AppendRecordedEntry(history []RecordedEntry, data *wire.LogEntry, applied state.Applied) []RecordedEntry {
	recorded := RecordedEntry{
		Entry:   state.Entry{Index: applied.Summary.Index, Term: applied.Summary.Term, Hash: applied.Summary.Hash, Data: data},
		Results: DescribeResults(applied.Results), OutcomeHash: applied.Summary.GetOutcomeHash(),
	}
	if len(history)%10 == 9 {
		recorded.State = f.DescribeStateAtFloor()
	}
	return append(history, recorded)
}

func (f *Fixture) DescribeStateAtFloor() string {
	atFloor := *f
	atFloor.Now = f.Machine.GetSummary().Floor
	return fmt.Sprintln(f.Machine.GetSummary().EncodeProgress(), atFloor.DescribeState(), f.describeLists())
}

// describeLists returns an admin's first page of every list that takes only a caller and a request.
func (f *Fixture) describeLists() string {
	var description strings.Builder
	reader, caller := reflect.ValueOf(f.NewReader()), reflect.ValueOf(NewCaller("admin"))
	for index := range reader.NumMethod() {
		method := reader.Method(index)
		if strings.HasPrefix(reader.Type().Method(index).Name, "List") && method.Type().NumIn() == 2 && method.Type().In(0) == caller.Type() {
			results := method.Call([]reflect.Value{caller, reflect.New(method.Type().In(1).Elem())})
			fmt.Fprintln(&description, results[0], results[1])
		}
	}
	return description.String()
}
