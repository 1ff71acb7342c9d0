package state_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/statetest"
)

// aliceNames are one person: a SCIM user, another letter case of it, and a linked subject.
var aliceNames = []string{"alice", "Alice", "linked"}

// sampleState is a state with an object for each variable of the samples.
type sampleState struct {
	*statetest.Fixture
	values map[string]string
	image  []byte
}

// newSampleState runs setup, which has an admin's writes, after it has created the objects.
func newSampleState(t *testing.T, setup ...string) *sampleState {
	f := statetest.NewFixture(t)
	for _, text := range []string{
		fmt.Sprintf(statetest.PutUserFormat, "user", "alice", 0),
		`put_directory_entry {entry {kind: GROUP entry_id: "team" name: "team" target: "team"}}`,
		`link_subject {subject: "alice" other_subject: "linked"}`,
		`create_group {group: "other"}`,
		`put_action_set {name: "set" actions: ["list", "read"]}`,
		`put_condition {name: "condition" expression: "true"}`,
		`grant {group: "team" resource: "docs/**" action_sets: "set" ttl {seconds: 3600}}`,
		`grant {subject: "bob" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`,
		`create_entitlement {entitlement {name: "entitlement" resource: "docs/a" actions: "read" required_approvals: 1
			requesters {subjects: ["admin", "alice"]} approvers {subjects: "admin"}}}`,
	} {
		f.RunWrite("admin", "%s", text)
	}
	request := f.RunWrite("alice", `request_access {entitlement: "entitlement" actions: "read" justification: "outage"}`).Request
	s := &sampleState{Fixture: f, values: map[string]string{
		"otherSubject": "bob", "user": "user", "group": "team", "otherGroup": "other", "set": "set", "rule": "rule",
		"condition": "condition", "entitlement": "entitlement", "ttl": "ttl {seconds: 3600}", "token": strings.Repeat("a", 48),
		"grant":      f.IssueGrant("admin", time.Hour).GrantId,
		"membership": f.RunWrite("admin", `add_member {group: "other" subject: "bob" ttl {seconds: 3600}}`).Membership.MembershipId,
		"request":    request.RequestId,
	}}
	for _, text := range setup {
		f.RunWrite("admin", "%s", text)
	}
	var image bytes.Buffer
	testutil.RequireNoError(t, f.Store.Export(&image, nil))
	s.image = image.Bytes()
	return s
}

// listSamples returns the samples of every kind, with each of subjects where they name one.
func (s *sampleState) listSamples(subjects ...string) (samples []*pb.Write) {
	isListed := map[string]bool{}
	for _, subject := range subjects {
		s.values["subject"] = subject
		for _, kind := range writekind.ListKinds() {
			for _, sample := range s.ListSamples(kind, s.getValue) {
				if text := describeWrite(sample); !isListed[text] {
					samples, isListed[text] = append(samples, sample), true
				}
			}
		}
	}
	return samples
}

func (s *sampleState) getValue(variable string) string {
	if value, exists := s.values[variable]; exists {
		return value
	}
	return s.GetSampleValue(variable, s.getValue)
}

func describeWrite(write *pb.Write) string {
	write = proto.CloneOf(write)
	_, operationID := writekind.GetRequest(write)
	*operationID = ""
	return fmt.Sprint(write)
}

// applyToCopy applies an admin's writes to a copy of the state. It returns which of them succeeded, and the resulting rights.
func (s *sampleState) applyToCopy(t *testing.T, writes ...*pb.Write) (hasSucceeded []bool, rights []string) {
	f := *s.Fixture
	f.Store = statetest.OpenStore(t, importStore(t, bytes.NewBuffer(s.image)))
	f.ReopenMachine(state.Options{})
	for _, write := range writes {
		hasSucceeded = append(hasSucceeded, f.ApplyWrites("admin", write)[0].Error == nil)
	}
	policy := f.Machine.GetSummary().Access
	for _, subject := range append([]string{"bob"}, aliceNames...) {
		caller := statetest.NewCaller(subject)
		for right, isHeld := range map[string]bool{
			"check": f.DecideCheck(subject, "docs/a").Reason == pb.Reason_ALLOWED,
			"call":  !policy.IsSuspendedInAnyCase(subject),
			"role":  !policy.IsSuspendedInAnyCase(subject) && policy.IsAuthorized(caller, access.ReadAnyRecord, model.NewPattern("docs/a")),
		} {
			if isHeld {
				rights = append(rights, subject+" "+right)
			}
		}
	}
	slices.Sort(rights)
	return hasSucceeded, rights
}

// In a repeated batch, a write that had failed temporarily runs after the writes that follow it.
func TestEveryPairOfWritesWhoseOrderMattersIsOrdered(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, setup := range map[string][]string{
		"active":    nil,
		"suspended": {`suspend_subject {subject: "alice"}`},
		"member": {
			`add_directory_member {group_id: "team" member_kind: USER member_id: "user"}`,
			`add_member {group: "team" member_group: "other" ttl {seconds: 3600}}`,
		},
		"denied": {
			`add_directory_member {group_id: "team" member_kind: USER member_id: "user"}`,
			`add_role {subject: "alice" role: "auditor" scopes: "docs/**"}`,
			`put_deny_rule {name: "rule" resource: "docs/a" action_sets: "set" except_groups: "other" ttl {seconds: 3600}}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSampleState(t, setup...)
			// TestAtomicWriteIsClassifiedLikeItsStep covers the atomic writes.
			samples := slices.DeleteFunc(s.listSamples(aliceNames...), func(sample *pb.Write) bool {
				hasSucceeded, _ := s.applyToCopy(t, sample)
				return !hasSucceeded[0] && !writekind.IsRevocation(sample) || sample.GetAtomicWrite() != nil || writekind.IsRepair(sample)
			})
			for index, first := range samples {
				for _, second := range samples[:index] {
					succeeded, rights := s.applyToCopy(t, first, second)
					reversedSucceeded, reversedRights := s.applyToCopy(t, second, first)
					if !slices.Equal(rights, reversedRights) {
						requireOrder(t, first, second, succeeded, reversedSucceeded, rights, reversedRights)
						requireOrder(t, second, first, reversedSucceeded, succeeded, reversedRights, rights)
					}
				}
			}
		})
	}
}

// requireOrder takes a batch of two writes whose rights depend on their order. A write that fails out of order tells its caller.
func requireOrder(t *testing.T, early, late *pb.Write, succeeded, reorderedSucceeded []bool, rights, reorderedRights []string) {
	if slices.Contains(succeeded, false) || slices.Contains(reorderedSucceeded, false) {
		return
	}
	finished := writekind.OrderSet{}
	finished.AddWrite(late)
	addsRight := slices.ContainsFunc(reorderedRights, func(right string) bool { return !slices.Contains(rights, right) })
	description := fmt.Sprintf("{%s} after {%s}, which gives %q, expected %q",
		describeWrite(early), describeWrite(late), reorderedRights, rights)
	if !finished.DependsOnOrder(early) {
		t.Errorf("the SDK repeats %s", description)
	} else if addsRight && !writekind.IsRevocation(early) && len(writekind.ListOrderConstraints([]*pb.Write{early, late})) == 0 {
		t.Errorf("the cluster runs %s", description)
	}
}

func TestAdditionOfAMovedMemberIsReportedButNotRefusedAfterItsRemoval(t *testing.T) {
	f := statetest.NewFixture(t)
	newAddition := func(subject string) *pb.Write { return f.ParseWrite(`add_member {group: "new" subject: %q}`, subject) }
	removal, finished := f.ParseWrite(`remove_member {group: "old" subject: "alice"}`), writekind.OrderSet{}
	finished.AddWrite(removal)
	testutil.RequireEqual(t, "the same member depends on the order", finished.DependsOnOrder(newAddition("alice")), true)
	testutil.RequireEqual(t, "another member depends on the order", finished.DependsOnOrder(newAddition("bob")), false)
	testutil.RequireEqual(t, "constraint count", len(writekind.ListOrderConstraints([]*pb.Write{newAddition("alice"), removal})), 0)
}

func TestEveryMoveOfARequesterDependsOnTheOrder(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, removal := range []string{
		`remove_member {group: "old" subject: "alice"}`, `remove_member {group: "old" member_group: "side"}`, `delete_group {group: "old"}`,
		`remove_directory_member {group_id: "old" member_id: "alice"}`, `deprovision {kind: GROUP entry_id: "old"}`,
	} {
		finished := writekind.OrderSet{}
		finished.AddWrite(f.ParseWrite("%s", removal))
		for _, addition := range []string{
			`add_member {group: "new" subject: "alice"}`, `add_member {group: "new" member_group: "side"}`,
			`add_directory_member {group_id: "new" member_id: "alice"}`, `update_entitlement {entitlement {name: "db"}}`,
		} {
			testutil.RequireEqual(t, addition+" depends on "+removal, finished.DependsOnOrder(f.ParseWrite("%s", addition)), true)
		}
	}
}

func TestAtomicWriteIsClassifiedLikeItsStep(t *testing.T) {
	s := newSampleState(t)
	samples, key := s.listSamples("alice"), state.CostKey{Subject: "admin"}
	classify := func(write *pb.Write) map[string]any {
		classes := map[string]any{"AddsGrant": writekind.AddsGrant(write), "MaySearchGroups": state.MaySearchGroups(key, write)}
		for _, member := range []string{"admin", "alice", model.GetGroupKey("team"), model.GetGroupKey("other")} {
			classes["MaySearchMember of "+member] = state.MaySearchGroups(key, write) &&
				s.Machine.MaySearchMember(key, write, func(visited string) bool { return visited == member })
		}
		for _, other := range samples {
			// The writes of a pair are not both revocations, as those with an atomic write never are.
			countConstraints := func(writes ...*pb.Write) int {
				return len(writekind.ListOrderConstraints(append(writes, s.NewGrant("unrelated", time.Hour))))
			}
			before, after := writekind.OrderSet{}, writekind.OrderSet{}
			before.AddWrite(other)
			after.AddWrite(write)
			classes["order with "+describeWrite(other)] = [...]any{
				countConstraints(write, other), countConstraints(other, write), before.DependsOnOrder(write), after.DependsOnOrder(other),
			}
		}
		return classes
	}
	stepKinds := map[*writekind.Kind]bool{}
	for _, step := range samples {
		if atomic := statetest.NewAtomicSample(step); atomic != nil {
			stepKinds[writekind.GetKind(step)] = true
			expected, actual := classify(step), classify(atomic)
			for _, name := range slices.Sorted(maps.Keys(expected)) {
				testutil.RequireEqual(t, fmt.Sprintf("%s for {%s}", name, describeWrite(atomic)), actual[name], expected[name])
			}
		}
	}
	testutil.RequireEqual(t, "kinds of step with a sample", len(stepKinds), (&pb.AtomicStep{}).ProtoReflect().Descriptor().Fields().Len())
}

// paddableFields are free text, are ignored in a request, or are no names that grantd matches.
var paddableFields = []protoreflect.Name{
	"reason", "description", "justification", "expression", "ticket_pattern", "creator", "updater", "peer_address", "grpc_address", "http_url",
}

// paddableKinds have names that an identity provider has chosen, or that an earlier version may have stored with padding.
var paddableKinds = []string{"put_directory_entry", "delete_directory_entry", "record_import", "set_owner", "migrate_delegations"}

// visitPaddedFields calls visit once for each string field of message and of its set messages, while that field is padded.
func visitPaddedFields(message protoreflect.Message, visit func(field protoreflect.FieldDescriptor)) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Message() != nil && field.IsList():
			for position := range message.Get(field).List().Len() {
				visitPaddedFields(message.Get(field).List().Get(position).Message(), visit)
			}
		case field.Message() != nil && message.Has(field):
			visitPaddedFields(message.Get(field).Message(), visit)
		case field.Kind() != protoreflect.StringKind || field.Name() == "operation_id" && !message.Has(field):
		case field.IsList():
			list := message.Mutable(field).List()
			list.Append(protoreflect.ValueOfString("name "))
			visit(field)
			list.Truncate(list.Len() - 1)
		default:
			original := message.Get(field)
			message.Set(field, protoreflect.ValueOfString(cmp.Or(original.String(), "name")+" "))
			visit(field)
			message.Set(field, original)
		}
	}
}

func TestEveryNameOfANewRightOrRuleRefusesPadding(t *testing.T) {
	s := newSampleState(t)
	for _, sample := range s.listSamples("alice") {
		if writekind.HasStep(sample, func(step *pb.Write) bool {
			isRemoval := writekind.IsRevocation(step) && step.GetPutDenyRule() == nil || step.GetSetQuota().GetClearLimit()
			return isRemoval || slices.Contains(paddableKinds, writekind.GetKind(step).Name)
		}) {
			continue
		}
		visitPaddedFields(sample.ProtoReflect(), func(field protoreflect.FieldDescriptor) {
			if slices.Contains(paddableFields, field.Name()) || state.ValidateWrite(sample) != nil {
				return
			}
			if hasSucceeded, _ := s.applyToCopy(t, sample); hasSucceeded[0] {
				t.Errorf("%s accepts a padded %s", writekind.GetKind(sample).Name, field.FullName())
			}
		})
	}
}
