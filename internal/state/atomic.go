package state

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
)

// maxAtomicItemCount bounds the writes, and the preconditions, of an atomic write.
const maxAtomicItemCount = 100

// atomicOperation is in this package because its steps need the table of operations.
// journal/decisions/atomic-writes.md explains why a step that succeeds in the trial also succeeds in the final pass.
type atomicOperation struct{ *pb.AtomicWriteRequest }

// locateFailure returns a copy of failure, which may be nil, that names the element at index of a list.
func locateFailure(list string, index int, failure *apierror.Error) *apierror.Error {
	if failure == nil {
		return nil
	}
	path, message := fmt.Sprintf("%s[%d]", list, index), failure.Message
	if field := failure.Metadata["field"]; field != "" {
		path, message = path+"."+field, strings.TrimPrefix(message, field+": ")
	}
	return apierror.NewForField(failure.Reason, path, "%s; no write of the batch was applied", message)
}

func (o atomicOperation) ValidateRequest() *apierror.Error {
	if writeCount := len(o.GetWrites()); writeCount == 0 {
		return apierror.NewInvalid("writes", "must contain at least one write")
	} else if max(writeCount, len(o.GetPreconditions())) > maxAtomicItemCount {
		return apierror.NewForField(apierror.LimitExceeded, "writes",
			"an atomic batch has %d writes and %d preconditions, and the limit is %d of each",
			writeCount, len(o.GetPreconditions()), maxAtomicItemCount)
	}
	writes := writekind.ListAtomicWrites(o.AtomicWriteRequest)
	for index, write := range writes {
		if failure := validateAtomicStep(write, writes[:index]); failure != nil {
			return locateFailure("writes", index, failure)
		}
	}
	for index, required := range o.GetPreconditions() {
		if failure := validatePrecondition(required); failure != nil {
			return locateFailure("preconditions", index, failure)
		}
	}
	return nil
}

// validateAtomicStep also refuses a write whose outcome would depend on the effect of an earlier one on the check index.
func validateAtomicStep(write *pb.Write, earlier []*pb.Write) *apierror.Error {
	op := newOperation(write)
	if op == nil {
		return apierror.NewInvalid("operation", "is not set")
	}
	if write.GetGrant().GetImportOptions() != nil || write.GetAddMember().GetImportOptions() != nil {
		return apierror.NewInvalid("import_options", "cannot be part of an atomic batch")
	}
	if write.GetCreateGroup().GetReuseName() {
		return apierror.NewInvalid("reuse_name", "cannot be part of an atomic batch")
	}
	for _, other := range earlier {
		switch {
		case write.GetAddMember().GetMemberGroup() != "" && other.GetAddMember().GetMemberGroup() != "":
			return apierror.NewInvalid("member_group", "an atomic batch can nest only one group")
		case getMembershipKey(write) != [3]string{} && getMembershipKey(write) == getMembershipKey(other):
			return apierror.NewInvalid("group", "an earlier write of the atomic batch has the same group and member")
		case write.GetDelegate() != nil && (other.GetAddMember() != nil || other.GetPutActionSet() != nil):
			return apierror.NewInvalid("delegate", "must precede every add_member and put_action_set of an atomic batch")
		}
	}
	return validateRequest(op)
}

// getMembershipKey returns the zero value unless write adds or removes a member.
func getMembershipKey(write *pb.Write) [3]string {
	if added := write.GetAddMember(); added != nil {
		return [...]string{added.Group, added.Subject, added.MemberGroup}
	}
	removed := write.GetRemoveMember()
	return [...]string{removed.GetGroup(), removed.GetSubject(), removed.GetMemberGroup()}
}

func (o atomicOperation) ValidateProposal() *apierror.Error {
	for index, write := range writekind.ListAtomicWrites(o.AtomicWriteRequest) {
		if failure := ValidateFirstAttempt(nil, write); failure != nil {
			return locateFailure("writes", index, failure)
		}
	}
	return nil
}

// NeedsNoClock requires that the preconditions hold by the floor, because a record that is live by the floor may have expired.
func (o atomicOperation) NeedsNoClock(e *execution.Context) bool {
	needsClock := func(step *pb.Write) bool {
		if restriction, isRestriction := newOperation(step).(execution.Restriction); isRestriction {
			return !restriction.NeedsNoClock(e)
		}
		return !writekind.IsRevocation(step)
	}
	return e.HasRule(migration.AtomicRemovalsNeedNoClock) && !writekind.RequiresLiveRecord(o.AtomicWriteRequest) &&
		!slices.ContainsFunc(writekind.ListAtomicWrites(o.AtomicWriteRequest), needsClock) &&
		!slices.ContainsFunc(o.Preconditions, func(required *pb.Precondition) bool { return checkPrecondition(e, required) != nil })
}

func (o atomicOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	for index, required := range o.Preconditions {
		if refusal := checkPrecondition(e, required); refusal != nil {
			return locateFailure("preconditions", index, refusal)
		}
	}
	// A derived write gets the operation ID of o, and the log entry must stay unchanged.
	writes := writekind.ListAtomicWrites(proto.CloneOf(o.AtomicWriteRequest))
	results := make([]*pb.WriteResult, len(writes))
	e.Outcome.Result = &pb.WriteResult{Results: results}
	hasEffect := make([]bool, len(writes))
	refusal := e.RunAtomically(func(e *execution.Context) (refusal *apierror.Error) {
		for _, index := range orderSteps(writes) {
			if results[index], hasEffect[index], refusal = executeStep(e, writes[index]); refusal != nil {
				return locateFailure("writes", index, refusal)
			}
		}
		return nil
	})
	if refusal == nil && slices.Contains(hasEffect, false) && e.HasRule(migration.AtomicEventsOmitIneffectiveSteps) {
		o.omitIneffectiveSteps(e, hasEffect)
	}
	return refusal
}

// omitIneffectiveSteps replaces the write that is audited. hasEffect is parallel to the steps.
func (o atomicOperation) omitIneffectiveSteps(e *execution.Context, hasEffect []bool) {
	audited := &pb.AtomicWriteRequest{OperationId: o.OperationId, Preconditions: o.Preconditions}
	for index, step := range o.Writes {
		if hasEffect[index] {
			audited.Writes = append(audited.Writes, step)
		}
	}
	e.Write, e.HasNoEffect = &pb.Write{Operation: &pb.Write_AtomicWrite{AtomicWrite: audited}}, len(audited.Writes) == 0
}

// orderSteps returns the indexes of writes with the removals last, so that no other step depends on them.
// The removal of a member can also use up the positions of the log entry, from which the other steps take IDs.
func orderSteps(writes []*pb.Write) []int {
	var others, revokes, memberRemovals []int
	for index, write := range writes {
		switch {
		case write.GetRevoke() != nil:
			revokes = append(revokes, index)
		case write.GetRemoveMember() != nil:
			memberRemovals = append(memberRemovals, index)
		default:
			others = append(others, index)
		}
	}
	return slices.Concat(others, revokes, memberRemovals)
}

func executeStep(e *execution.Context, write *pb.Write) (result *pb.WriteResult, hasEffect bool, refusal *apierror.Error) {
	_, refusal = e.ExecuteDerivedWrite(write, func(e *execution.Context) *apierror.Error {
		e.Outcome.Index, e.Outcome.FloorUnixNanos = e.Summary.Index, int64(e.Summary.Floor)
		if refusal := newOperation(write).ExecuteWrite(e); refusal != nil {
			return refusal
		}
		result, hasEffect = newResult(e, write, e.Outcome), !e.HasNoEffect
		return nil
	})
	return result, hasEffect, refusal
}
