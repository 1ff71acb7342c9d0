package history

import (
	"hash/maphash"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/timestamppb"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

var hashSeed = maphash.MakeSeed()

type operationKey struct{ caller, id string }

// readOperations groups the recorded attempts into operations, and checks P5.
func (c *checker) readOperations() {
	operations := map[operationKey]*operation{}
	firstRemovals := map[operationKey]*pb.Removal{}
	c.history.writes.scanRecords(func(input *decoder) {
		write := input.readWrite()
		removal := write.Result.GetRemoval()
		if c.history.options.LacksRemovalReports {
			write.Result.Removal = nil
		}
		attempt := newOperation(&write)
		if attempt.outcome == succeeded {
			c.addFloorOfWrite(&write)
			c.verifyWriteResult(&write, attempt)
		}
		key := operationKey{attempt.caller, attempt.id}
		if c.history.options.LacksRemovalReports && attempt.outcome == succeeded {
			if first := firstRemovals[key]; first == nil {
				firstRemovals[key] = proto.CloneOf(removal)
			} else if !proto.Equal(first, removal) {
				c.addViolation(RetryMismatch, "one operation ID has two removal reports", &write, operations[key])
			}
		}
		var original *operation
		for other := operations[key]; other != nil; other = other.variant {
			isRetry := other.requestHash == attempt.requestHash
			if isRetry {
				original = other
			}
			if other.outcome >= rejected && attempt.outcome >= rejected && (!isRetry || other.resultHash != attempt.resultHash) {
				c.addViolation(RetryMismatch, "one operation ID has two outcomes", &write, other)
			}
		}
		if original != nil {
			original.addAttempt(attempt)
			return
		}
		attempt.variant, operations[key] = operations[key], attempt
		c.operations = append(c.operations, attempt)
	})
	c.report.WriteCount = int64(len(c.operations))
}

func (o *operation) addAttempt(attempt *operation) {
	start, variant := min(o.Start, attempt.Start), o.variant
	if attempt.outcome > o.outcome || (attempt.outcome == o.outcome && attempt.End < o.End) {
		*o = *attempt
	}
	o.Start, o.variant = start, variant
}

func newOperation(write *Write) *operation {
	op := &operation{
		Call:        Call{write.Start, write.End, strings.Clone(write.Node)},
		caller:      strings.Clone(write.Caller),
		outcome:     classifyOutcome(write.Result.GetError()),
		failure:     write.Result.GetError().GetReason(),
		requestHash: maphash.Bytes(hashSeed, appendMessage(nil, write.Request)),
		effect:      indexRange{first: never, last: never},
	}
	op.resultHash = maphash.String(hashSeed, op.failure)
	if op.outcome == succeeded {
		op.resultHash = maphash.Bytes(hashSeed, appendMessage(nil, write.Result))
		op.effect = indexRange{first: write.Result.GetIndex(), last: write.Result.GetIndex()}
	}
	if isGraphWrite(write.Request) {
		op.id, op.graphWrite = getOperationID(write.Request), &recordedWrite{write.Request, write.Result}
		return op
	}
	switch request := write.Request.GetOperation().(type) {
	case *pb.Write_Grant, *pb.Write_Delegate:
		asked := toDelegateRequest(write.Request)
		op.kind, op.id, op.target = grantOperation, asked.GetOperationId(), asked.GetParentGrantId()
		if issued := write.Result.GetGrant(); op.outcome == succeeded {
			op.grant = &grant{id: issued.GetGrantId(), terms: getIssuedTerms(issued)}
		} else {
			op.grant = &grant{pending: asked, terms: getRequestedTerms(asked)}
		}
	case *pb.Write_Revoke:
		op.kind, op.id, op.target = revokeOperation, request.Revoke.GetOperationId(), request.Revoke.GetGrantId()
	case *pb.Write_RevokeSubject:
		op.kind, op.id, op.target = revokeSubjectOperation, request.RevokeSubject.GetOperationId(), request.RevokeSubject.GetSubject()
	default:
		op.id = getOperationID(write.Request)
		if isElevationWrite(write.Request) {
			op.elevation = &recordedWrite{write.Request, write.Result}
		}
	}
	return op
}

func getOperationID(request *pb.Write) string {
	outer := request.ProtoReflect()
	field := outer.WhichOneof(outer.Descriptor().Oneofs().Get(0))
	if field == nil {
		return ""
	}
	return outer.Get(field).Message().Interface().(interface{ GetOperationId() string }).GetOperationId()
}

// IsOutcomeUnknown reports whether a write that failed this way may still take effect, at any later time.
func IsOutcomeUnknown(failure *apierror.Error) bool {
	return slices.Contains(
		[]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal, codes.Unknown},
		failure.Code,
	)
}

func classifyOutcome(failure *pb.Error) outcome {
	if failure == nil {
		return succeeded
	}
	if IsOutcomeUnknown(apierror.FromProto(failure)) {
		return unknown
	}
	switch failure.GetReason() {
	case apierror.GrantNotFound, apierror.DelegationWidens, apierror.ParentInactive:
		return rejected
	default:
		return notAdmitted
	}
}

// toDelegateRequest treats a root grant as a delegation without a parent.
func toDelegateRequest(write *pb.Write) *pb.DelegateRequest {
	root := write.GetGrant()
	if root == nil {
		return write.GetDelegate()
	}
	return &pb.DelegateRequest{
		OperationId: root.GetOperationId(), Subject: root.GetSubject(), Resource: root.GetResource(), Actions: root.GetActions(),
		Ttl: root.GetTtl(), ExpiresAt: root.GetExpiresAt(), NotBefore: root.GetNotBefore(), DelegationDepth: root.GetDelegationDepth(),
		Group: root.GetGroup(), ActionSets: root.GetActionSets(), Condition: root.GetCondition(),
	}
}

func toTime(timestamp *timestamppb.Timestamp) Time {
	if timestamp == nil {
		return unknownTime
	}
	return Time(timestamp.AsTime().UnixNano())
}

func getIssuedTerms(g *pb.Grant) terms {
	return terms{g.GetSubject(), g.GetResource(), g.GetActions(), toTime(g.GetNotBefore()), toTime(g.GetExpiresAt()), g.GetDelegationDepth()}
}

// getRequestedTerms leaves each end of validity that the request does not fix as unknownTime.
func getRequestedTerms(r *pb.DelegateRequest) terms {
	actions := slices.Clone(r.GetActions())
	slices.Sort(actions)
	asked := terms{
		r.GetSubject(),
		r.GetResource(),
		slices.Compact(actions),
		toTime(r.GetNotBefore()),
		toTime(r.GetExpiresAt()),
		r.GetDelegationDepth(),
	}
	if r.GetTtl() != nil && asked.notBefore != unknownTime {
		asked.expiresAt = asked.notBefore + Time(r.GetTtl().AsDuration())
	}
	return asked
}

// isIssuedAsRequested compares everything that the request fixes by itself.
func isIssuedAsRequested(issued *pb.Grant, request *pb.DelegateRequest, caller string) bool {
	actual, expected := getIssuedTerms(issued), getRequestedTerms(request)
	if expected.notBefore == unknownTime {
		expected.notBefore = actual.notBefore
	}
	if request.GetTtl() != nil {
		expected.expiresAt = expected.notBefore + Time(request.GetTtl().AsDuration())
	} else if expected.expiresAt == unknownTime {
		expected.expiresAt = actual.expiresAt
	}
	if expected.coversAction("*") && slices.Equal(actual.actions, []string{"*"}) {
		expected.actions = actual.actions
	}
	return actual.isEqual(&expected) && issued.GetParentGrantId() == request.GetParentGrantId() && issued.GetIssuer() == caller
}

// verifyWriteResult compares one successful attempt with its request.
func (c *checker) verifyWriteResult(write *Write, attempt *operation) {
	if attempt.kind != grantOperation {
		return
	}
	request, issued, g := toDelegateRequest(write.Request), write.Result.GetGrant(), attempt.grant
	floor := toTime(write.Result.GetTimeFloor())
	g.startsWithParent = request.GetNotBefore() == nil && g.notBefore > floor
	g.endsWithParent = request.GetTtl() == nil && request.GetExpiresAt() == nil
	switch {
	case g.id == "" || issued.GetCreatedIndex() != write.Result.GetIndex() || !isIssuedAsRequested(issued, request, write.Caller):
		c.addViolation(WrongWriteResult, "the grant differs from the request", write)
	case request.GetNotBefore() == nil && (g.notBefore < floor || (g.startsWithParent && attempt.target == "")):
		c.addViolation(WrongWriteResult, "not_before does not default to the floor", write)
	}
}

// indexOperations fills the lookup tables, and gives each unknown write its lowest possible index.
func (c *checker) indexOperations() {
	for _, op := range c.operations {
		if op.grant != nil {
			op.grant.creation = op
		}
		if op.outcome == unknown {
			c.report.UnknownWriteCount++
			op.effect.first = c.frontier.getBefore(op.Start).index + 1
		}
		if op.effect.first == never {
			continue
		}
		switch op.kind {
		case grantOperation:
			c.addGrant(op.grant)
		case revokeOperation:
			c.revokes[op.target] = append(c.revokes[op.target], op)
		case revokeSubjectOperation:
			c.subjectRevokes[op.target] = append(c.subjectRevokes[op.target], op)
		}
	}
}

func (c *checker) addGrant(g *grant) {
	key := grantKey{g.subject, g.resource}
	g.sameKey, c.grantsByKey[key] = c.grantsByKey[key], g
	c.grants = append(c.grants, g)
	if g.pending != nil {
		c.pendingGrants[g.subject] = append(c.pendingGrants[g.subject], g)
	} else if other := c.grantsByID[g.id]; other != nil {
		c.addViolation(WrongWriteResult, "two operations return one grant ID", g.creation, other.creation)
	} else {
		c.grantsByID[g.id] = g
	}
}

// verifyOperations checks each decided write against real time and against the other writes.
func (c *checker) verifyOperations() {
	for _, op := range c.operations {
		before := c.frontier.getBefore(op.Start)
		var target *grant
		if op.kind == grantOperation || op.kind == revokeOperation {
			target = c.grantsByID[op.target]
		}
		switch {
		case op.outcome == succeeded && op.effect.last <= before.index:
			c.addViolation(WriteOrder, "a write takes an index that was released before it started", op, before)
		case target == nil:
		case op.outcome == succeeded && op.kind == grantOperation:
			c.verifyDelegation(op, target)
		case op.failure == apierror.GrantNotFound && op.caller == target.creation.caller && c.isRetained(target, op.Call):
			c.addViolation(LostWrite, "an acknowledged grant is not found", op, target.creation)
		case op.failure == apierror.ParentInactive && c.isActiveThroughout(target, op.Call):
			c.addViolation(WrongWriteResult, "an active parent is refused as inactive", op, target.creation)
		}
	}
}

func (c *checker) verifyDelegation(op *operation, parent *grant) {
	child := op.grant
	switch {
	case parent.revoked.last < op.effect.last:
		c.addViolation(WrongWriteResult, "a revoked grant is delegated", op, parent.creation, parent.revoker)
	case parent.pending != nil:
	case !parent.canDelegate(&child.terms):
		c.addViolation(WrongWriteResult, "a delegation widens its parent", op, parent.creation)
	case (child.startsWithParent && child.notBefore != parent.notBefore) || (child.endsWithParent && child.expiresAt != parent.expiresAt):
		c.addViolation(WrongWriteResult, "a delegation does not inherit its parent's validity", op, parent.creation)
	}
}

// isRetained reports whether g certainly exists during the whole call.
func (c *checker) isRetained(g *grant, call Call) bool {
	return g.creation.effect.last <= c.frontier.getBefore(call.Start).index && call.End+c.clockError < c.getRetentionEnd(g)
}

// getRetentionEnd returns the earliest time at which g can be forgotten, after its expiry or its revocation.
func (c *checker) getRetentionEnd(g *grant) Time {
	if g.revoked.first != never {
		if floor := c.getKnownFloor(max(g.revoked.first, g.lastAllowedIndex)); floor != unknownTime {
			return min(g.expiresAt, floor) + retention
		}
	}
	return g.expiresAt + retention
}

// isActiveThroughout reports whether g is unrevoked and valid under every decision interval possible during the call.
func (c *checker) isActiveThroughout(g *grant, call Call) bool {
	margin := c.clockError + Time(c.history.options.MaxUncertainty)
	return g.pending == nil && g.revoked.first == never && g.getReasonByTime(call.Start-margin, call.End+margin) == pb.Reason_ALLOWED
}
