package client

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

type sessionSet map[*session]struct{}

// sessionKey is a segment of a resource with its position, a subject with subjectPosition, or an action with actionPosition.
type sessionKey struct {
	position int
	text     string
}

const (
	subjectPosition = -1
	actionPosition  = -2
)

// sessionIndex finds the sessions that a change can end, at a cost that does not depend on the other sessions.
type sessionIndex struct {
	all sessionSet
	// byKey has each session under its subject, its delegators, its action and every segment of its resource.
	byKey map[sessionKey]sessionSet
}

func newSessionIndex() sessionIndex {
	return sessionIndex{all: sessionSet{}, byKey: map[sessionKey]sessionSet{}}
}

func (s *session) listKeys() []sessionKey {
	keys := []sessionKey{{subjectPosition, s.query.Subject}, {actionPosition, s.query.Action}}
	for _, delegator := range s.origin.delegators {
		keys = append(keys, sessionKey{subjectPosition, delegator})
	}
	for position, segment := range strings.Split(s.query.Resource, "/") {
		keys = append(keys, sessionKey{position, segment})
	}
	return keys
}

func (x *sessionIndex) addSession(s *session) {
	x.all[s] = struct{}{}
	for _, key := range s.listKeys() {
		if x.byKey[key] == nil {
			x.byKey[key] = sessionSet{}
		}
		x.byKey[key][s] = struct{}{}
	}
}

func (x *sessionIndex) removeSession(s *session) {
	delete(x.all, s)
	for _, key := range s.listKeys() {
		delete(x.byKey[key], s)
		if len(x.byKey[key]) == 0 {
			delete(x.byKey, key)
		}
	}
}

// findByPattern returns a superset of the sessions whose resource pattern covers: those with its rarest literal segment.
func (x *sessionIndex) findByPattern(pattern model.Pattern) sessionSet {
	smallest := x.all
	for position, segment := range strings.Split(pattern.Text, "/") {
		isLiteral := segment != model.AnySegment && segment != model.AllResources
		if sessions := x.byKey[sessionKey{position, segment}]; isLiteral && len(sessions) < len(smallest) {
			smallest = sessions
		}
	}
	return smallest
}

// cascade has the fields of a revoked grant that decide its impact on the sessions of other subjects.
type cascade struct {
	pattern    model.Pattern
	hasSubject bool
}

// recordChanges records changes in the sessions that they name by subject or resource, and
// returns those. sharedImpact is the impact that remains to be recorded in every session.
func (x *sessionIndex) recordChanges(changes []*pb.Change) (affected sessionSet, sharedImpact model.Impact) {
	affected = sessionSet{}
	recordChange := func(change *pb.Change, sessions sessionSet) {
		for s := range sessions {
			s.recordChange(change)
			if s.isAffected() {
				affected[s] = struct{}{}
			}
		}
	}
	isRecorded := map[cascade]bool{}
	for _, change := range changes {
		recordChange(change, x.byKey[sessionKey{subjectPosition, change.GetSubject()}])
		switch change.GetKind() {
		case pb.Change_GRANT_REVOKED:
			key := cascade{model.Pattern{Text: change.Resource, HasWildcards: change.HasWildcards}, change.Subject != ""}
			if change.Cascades && !isRecorded[key] {
				isRecorded[key] = true
				recordChange(change, x.findByPattern(key.pattern))
			}
		case pb.Change_ACTION_SET_CHANGED:
			for _, action := range change.RemovedActions {
				recordChange(change, x.byKey[sessionKey{actionPosition, action}])
			}
		default:
			// The impact of the other kinds depends on nothing in a query but its subject.
			sharedImpact = max(sharedImpact, model.GetImpact(change, model.Query{}))
		}
	}
	return affected, sharedImpact
}
