// Package model defines the authorization model: IDs, time, validation, coverage, queries and decisions.
// It does no I/O, starts no goroutine and reads no clock.
package model

import (
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// RetryWindow is how long a grant exists after its expiry, measured on the time floor.
const RetryWindow = time.Hour

// CertificateBackdating makes a new certificate valid for a verifier whose clock is behind the issuer's.
const CertificateBackdating = time.Hour

// reclaimDelay keeps ended grants for checks that are answered as of a slightly older index.
const reclaimDelay = time.Minute

// GetReclaimTime returns the highest expiry of a grant that may be deleted at floor.
func GetReclaimTime(floor Time) Time { return floor.Add(-RetryWindow - reclaimDelay) }

// Query asks whether Subject may perform Action on the exact path Resource.
type Query struct {
	Subject, Action, Resource string
	Context                   Context
}

// GetTextBytes returns the memory that the fields of q refer to.
func (q *Query) GetTextBytes() int {
	return len(q.Subject) + len(q.Action) + len(q.Resource) + len(q.Context.encoded)
}

// ListTexts returns the strings of q, so that the caller can move them to other memory.
func (q *Query) ListTexts() [4]*string {
	return [...]*string{&q.Subject, &q.Action, &q.Resource, &q.Context.encoded}
}

// NewQuery converts and validates request.
func NewQuery(request *pb.CheckRequest) (Query, *apierror.Error) {
	checkContext, failure := NewContext(request.GetContext())
	query := Query{Subject: request.GetSubject(), Action: request.GetAction(), Resource: request.GetResource(), Context: checkContext}
	return query, cmp.Or(ValidateQuery(query), failure)
}

// QueryGroupSize is the number of queries whose cache misses the check index overlaps.
const QueryGroupSize = 32

// Record is what the index needs to know about a grant or a membership.
type Record struct {
	// Parent is zero for a root grant and for a membership.
	ID, Parent ID
	// Subject is a subject, or the key of a group.
	Subject string
	Permission
	// MemberOf, if set, makes this a membership of Subject in that group, without a resource or actions.
	MemberOf string
	// Path lists the memberships through which a group's grant was delegated. Revoking one revokes this grant.
	Path []ID
	// The validity [NotBefore, ExpiresAt) lies within those of Parent and Path.
	NotBefore, ExpiresAt Time
	// RenewedIndex is the log index that last moved ExpiresAt, or 0.
	RenewedIndex uint64
	// RevokedIndex is the log index that revoked this record itself, or 0.
	RevokedIndex uint64
}

// ActionSet is one version of a named set of actions.
type ActionSet struct {
	Name string
	// Actions does not include AllActions. It is empty for a deleted set.
	Actions []string
	// AddedSequences is empty, or has for each action the sequence of the write that added it.
	// A record with a Parent gets no action that was added after its creation.
	AddedSequences []uint64
	// ChangedIndex is the log index that wrote this version.
	ChangedIndex uint64
}

// Horizon selects the state as of one log index.
type Horizon struct {
	Index uint64
	// Floor is the time floor at Index.
	Floor Time
}

// Decision answers a Query.
type Decision struct {
	Reason pb.Reason
	// For DENIED_BY_RULE, these report that the interval contains the start or the end of a denying rule, or of an exemption from one.
	IsRuleUncertain, IsExemptionUncertain bool
	// GrantID and its validity are zero for NO_GRANT and DENIED_BY_RULE.
	// Memberships narrow the validity of a group's grant, and deny rules that of an allow.
	GrantID              ID
	NotBefore, ExpiresAt Time
	// ChangedIndex starts a range of log indexes, ending at the horizon, over
	// which the decision holds.
	ChangedIndex uint64
}

// IsUncertain reports whether d is a denial that a narrower interval could turn into an allow.
func (d *Decision) IsUncertain() bool {
	return d.Reason == pb.Reason_VALIDITY_UNCERTAIN || d.IsRuleUncertain || d.IsExemptionUncertain
}

// EvaluateValidity returns what a grant that is not revoked answers at a time within interval.
func EvaluateValidity(notBefore, expiresAt Time, interval Interval) pb.Reason {
	switch {
	case interval.Earliest >= expiresAt:
		return pb.Reason_EXPIRED
	case interval.Latest < notBefore:
		return pb.Reason_NOT_YET_VALID
	case interval.Earliest >= notBefore && interval.Latest < expiresAt:
		return pb.Reason_ALLOWED
	default:
		return pb.Reason_VALIDITY_UNCERTAIN
	}
}

var reasonsByPrecedence = []pb.Reason{
	pb.Reason_ALLOWED, pb.Reason_VALIDITY_UNCERTAIN, pb.Reason_CONTEXT_MISSING, pb.Reason_CONDITION_FAILED,
	pb.Reason_NOT_YET_VALID, pb.Reason_EXPIRED, pb.Reason_REVOKED, pb.Reason_NO_GRANT,
}

// CompareReasons orders reasons from the nearest to an allow to the farthest. A path answers with its farthest link.
func CompareReasons(a, b pb.Reason) int {
	return slices.Index(reasonsByPrecedence, a) - slices.Index(reasonsByPrecedence, b)
}
