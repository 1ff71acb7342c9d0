package history

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/audit"
)

const (
	// never is the index of an event that is not known to happen.
	never = uint64(math.MaxUint64)
	// unknownTime stands for an end of validity that depends on an unobserved floor.
	unknownTime = Time(math.MinInt64)
	// retention is how far the floor must be past a grant's expiry or revocation for the grant to be forgotten.
	retention = Time(time.Hour)
	// maxDelegationDepth bounds a walk to the root, even if wrong results form a cycle.
	maxDelegationDepth = 32
)

// indexRange bounds the log index of an event, which cannot have happened below
// first and has certainly happened at last.
type indexRange struct{ first, last uint64 }

type operationKind uint8

const (
	otherOperation operationKind = iota
	grantOperation               // a root grant or a delegation
	revokeOperation
	revokeSubjectOperation
)

type outcome uint8

// A later constant says more about an operation than an earlier one.
const (
	notAdmitted outcome = iota // refused without a replicated outcome
	unknown
	rejected
	succeeded
)

// operation is all attempts with one caller, operation ID and request.
type operation struct {
	// Call spans from the start of the first attempt to the end of the first with the final outcome.
	Call
	id, caller string
	kind       operationKind
	outcome    outcome
	// target is the parent grant ID, the revoked grant ID or the revoked subject.
	target                  string
	failure                 string
	requestHash, resultHash uint64
	effect                  indexRange
	grant                   *grant // for grantOperation
	elevation               *recordedWrite
	graphWrite              *recordedWrite
	// variant is the next operation that has the same caller and ID but another request.
	variant *operation
}

// terms is the content of a grant.
type terms struct {
	subject, resource    string
	actions              []string // sorted, without duplicates
	notBefore, expiresAt Time
	depth                uint32
}

// grant is a grant that exists, or that a write with an unknown outcome may have created.
type grant struct {
	terms
	// id is empty until a response attributes one to the creating operation.
	id       string
	creation *operation
	// pending is the request of a write with an unknown outcome, until a read shows the grant.
	pending *pb.DelegateRequest
	parent  *grant
	// These are set if the request left an end of validity for the parent to determine.
	startsWithParent, endsWithParent bool
	// revoked includes revocations of the subject and of ancestors. revoker proves revoked.last.
	revoked indexRange
	revoker describer
	// lastAllowedIndex is the highest index within revoked at which the grant allowed a check, or 0.
	lastAllowedIndex uint64
	// These are set if the grant came from an access request.
	entitlementID, requestID string
	// sameKey is the next grant with this subject and resource.
	sameKey *grant
}

type grantKey struct{ subject, resource string }

func (t *terms) coversAction(action string) bool {
	return slices.Contains(t.actions, action) || slices.Contains(t.actions, "*")
}

// coversResource accepts a path or a pattern.
func (t *terms) coversResource(resource string) bool {
	if t.resource == "**" || t.resource == resource {
		return true
	}
	root, isSubtree := strings.CutSuffix(t.resource, "/**")
	rest, hasRoot := strings.CutPrefix(resource, root)
	return isSubtree && hasRoot && (rest == "" || rest[0] == '/')
}

func (t *terms) matchesCheck(check *Check) bool {
	return t.subject == check.Subject && t.coversAction(check.Action) && t.coversResource(check.Resource)
}

func (t *terms) canDelegate(child *terms) bool {
	return t.coversResource(child.resource) && child.depth < t.depth &&
		child.notBefore >= t.notBefore && child.expiresAt <= t.expiresAt &&
		!slices.ContainsFunc(child.actions, func(action string) bool { return !t.coversAction(action) })
}

func (t *terms) isEqual(other *terms) bool {
	return t.subject == other.subject && t.resource == other.resource && slices.Equal(t.actions, other.actions) &&
		t.notBefore == other.notBefore && t.expiresAt == other.expiresAt && t.depth == other.depth
}

// getReasonByTime returns the answer that an unrevoked grant gives within an interval.
func (t *terms) getReasonByTime(earliest, latest Time) pb.Reason {
	switch {
	case earliest >= t.expiresAt:
		return pb.Reason_EXPIRED
	case latest < t.notBefore:
		return pb.Reason_NOT_YET_VALID
	case earliest >= t.notBefore && latest < t.expiresAt:
		return pb.Reason_ALLOWED
	default:
		return pb.Reason_VALIDITY_UNCERTAIN
	}
}

// getPrecedence orders reasons: a check reports the highest that any matching grant gives.
func getPrecedence(reason pb.Reason) int {
	switch reason {
	case pb.Reason_ALLOWED:
		return 6
	case pb.Reason_VALIDITY_UNCERTAIN:
		return 5
	case pb.Reason_CONTEXT_MISSING:
		return 4
	case pb.Reason_CONDITION_FAILED:
		return 3
	case pb.Reason_NOT_YET_VALID:
		return 2
	case pb.Reason_REVOKED, pb.Reason_EXPIRED:
		return 1
	default:
		return 0
	}
}

func (o *operation) describeEvent() Event {
	if o == nil {
		return Event{}
	}
	var text string
	switch o.kind {
	case grantOperation:
		g := o.grant
		text = fmt.Sprintf("grant %s to %q of %q on %q", g.id, g.subject, g.actions, g.resource)
		if g.notBefore != unknownTime {
			text += fmt.Sprintf(" from %s", g.notBefore)
		}
		if g.expiresAt != unknownTime {
			text += fmt.Sprintf(" until %s", g.expiresAt)
		}
		if o.target != "" {
			text += " under parent " + o.target
		}
	case revokeOperation:
		text = "revoke " + o.target
	case revokeSubjectOperation:
		text = fmt.Sprintf("revoke subject %q", o.target)
	default:
		text = "write"
		if o.graphWrite != nil {
			text = fmt.Sprintf("{%v} by %q", o.graphWrite.request, o.caller)
		}
		if o.elevation != nil {
			text, _ = audit.DescribeWrite(o.elevation.request)
			text += fmt.Sprintf(" by %q", o.caller)
		}
	}
	text += fmt.Sprintf(" (operation %s): ", o.id)
	if o.outcome == succeeded {
		return Event{o.Call, text + fmt.Sprintf("acknowledged at index %d", o.effect.last)}
	}
	return Event{o.Call, text + o.failure}
}
