// Package pastaccess rebuilds, from the audit log, the part of the check index that one lookup needs as of a past time.
package pastaccess

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
)

const (
	// maxEventCount bounds the memory of one lookup to about 100 MiB. It also keeps the IDs of addDelegator below all others.
	maxEventCount = 2<<model.PositionBits - 1
	// maxStepBytes of audit records are the work of one call of Loader.Continue, and take about a second.
	maxStepBytes = 256 << 20
)

// Question is what a State can answer: the access of Subject, or else that on the path Resource, at the time At.
type Question struct {
	HistoryID         uint64
	At                model.Time
	Subject, Resource string
	// Within limits the access of Subject to the grants that have a path in common with it.
	Within model.Pattern
	// IsSuspended is true if the grants to everyone excluded Subject at that time.
	IsSuspended bool
}

// Loader reads the changes that bear on a Question. Each pass over the log finds the groups and the parents that the next one must read.
type Loader struct {
	question Question
	baseline *auditlog.Baseline
	replay   *auditlog.Replay
	// selected has the names of all passes so far, and next those of the pass after replay.
	selected, next *audit.Selection
	events         []auditlog.Event
	state          *State
	// grantsByID has the creation of each grant, or else a renewal.
	grantsByID         map[string]auditlog.Event
	isReadingCreations bool
}

func newLoader(question Question, baseline *auditlog.Baseline) *Loader {
	l := &Loader{question: question, baseline: baseline, selected: audit.NewSelection(), next: audit.NewSelection()}
	l.next.HasPolicy, l.grantsByID = true, map[string]auditlog.Event{}
	if question.Subject != "" {
		l.selectHolder(question.Subject)
		l.selectHolder(model.GetGroupKey(model.EveryoneGroup))
		selectName(l.selected.RevokedSubjects, l.next.RevokedSubjects, question.Subject)
	} else {
		l.selectCoveringGrants(model.Pattern{Text: question.Resource})
	}
	l.replay = auditlog.NewReplay(l.selectNextPass(), baseline, question.At)
	return l
}

func selectName(selected, next map[string]bool, name string) {
	if !selected[name] {
		selected[name], next[name] = true, true
	}
}

func (l *Loader) selectHolder(holder string) { selectName(l.selected.Holders, l.next.Holders, holder) }

func (l *Loader) selectMembers(groups ...string) {
	for _, group := range groups {
		if group != "" && group != model.EveryoneGroup {
			selectName(l.selected.Groups, l.next.Groups, group)
		}
	}
}

func (l *Loader) selectCoveringGrants(pattern model.Pattern) {
	for _, resource := range audit.ListCoveringResources(pattern) {
		selectName(l.selected.Resources, l.next.Resources, resource)
	}
}

// Continue does a bounded part of the work. It returns nil and no error if it must be called again.
func (l *Loader) Continue(log *auditlog.Reader) (*State, *apierror.Error) {
	for remainingBytes := maxStepBytes; l.state == nil && remainingBytes > 0 && log.GetError() == nil; {
		if failure := l.replay.Continue(log, &remainingBytes, l.addEvent); failure != nil {
			return nil, failure
		}
		if len(l.events) > maxEventCount {
			return nil, apierror.NewForField(apierror.LimitExceeded, "at",
				"the answer depends on more than %d changes of grants and memberships", maxEventCount)
		}
		if !l.replay.IsComplete {
			continue
		}
		if selection := l.selectNextPass(); selection != nil {
			l.replay = auditlog.NewReplay(selection, l.baseline, l.question.At)
		} else {
			l.state = buildState(l.events, l.question)
		}
	}
	return l.state, nil
}

func (l *Loader) addEvent(event auditlog.Event) {
	pattern := model.Pattern{Text: event.Resource, HasWildcards: event.HasWildcards}
	// The ancestors of a grant cover its pattern, so they remain whenever it does.
	if l.question.Subject != "" && audit.IsGrantChange(event.Kind) && !pattern.Intersects(l.question.Within) {
		return
	}
	known, isKnown := l.grantsByID[event.GrantId]
	isCreation := event.Kind == pb.Change_GRANT_CREATED
	isMissingCreation := isCreation && isKnown && isRenewedDelegation(known)
	if len(l.events) > maxEventCount || l.isReadingCreations && !isMissingCreation {
		return
	}
	if isCreation || event.Kind == pb.Change_GRANT_RENEWED && !isKnown {
		l.grantsByID[event.GrantId] = event
	}
	l.events = append(l.events, event)
	switch isGrant, isMembership := audit.IsGrantChange(event.Kind), audit.IsMembershipChange(event.Kind); {
	case event.Kind == pb.Change_GRANT_REVOKED, event.Kind == pb.Change_MEMBER_REMOVED:
	case l.question.Subject != "" && isMembership:
		l.selectHolder(model.GetGroupKey(event.Group))
	case l.question.Subject != "":
		// The ancestors of a delegation restrict its actions and conditions.
		if isGrant && event.ParentGrantId != "" && l.selected.Holders[audit.GetHolder(event.Change)] {
			l.selectCoveringGrants(pattern)
		}
	case isMembership:
		l.selectMembers(event.MemberGroup)
	case !pattern.Covers(model.Pattern{Text: l.question.Resource}):
	case isGrant && event.Subject != "":
		selectName(l.selected.RevokedSubjects, l.next.RevokedSubjects, event.Subject)
	case isGrant:
		l.selectMembers(event.Group)
	default:
		l.selectMembers(event.Write.GetPutDenyRule().GetExceptGroups()...)
	}
}

// selectRequiredGroups selects the memberships on which conditions depend: for a resource the
// members of the required groups, and for a subject the groups of those who delegated to it.
func (l *Loader) selectRequiredGroups() {
	groupsByCondition := map[string][]string{}
	for _, event := range l.events {
		if groups := event.Write.GetPutCondition().GetRequiredGroups(); len(groups) > 0 {
			groupsByCondition[event.Condition] = append(groupsByCondition[event.Condition], groups...)
		}
	}
	for _, event := range l.grantsByID {
		if l.question.Subject == "" {
			l.selectMembers(groupsByCondition[event.Condition]...)
			continue
		}
		var delegators []string
		for exists := l.selected.Holders[audit.GetHolder(event.Change)]; exists; event, exists = l.grantsByID[event.ParentGrantId] {
			if len(groupsByCondition[event.Condition]) > 0 {
				for _, delegator := range delegators {
					l.selectHolder(delegator)
				}
			}
			delegators = append(delegators, event.Caller)
		}
	}
}

// isRenewedDelegation reports whether event renews a delegation. Only its creation names its delegator and its action sets.
func isRenewedDelegation(event auditlog.Event) bool {
	return event.Kind != pb.Change_GRANT_CREATED && event.ParentGrantId != ""
}

// selectNextPass returns nil once all changes are read. A pass for the creations of renewed delegations precedes any other.
func (l *Loader) selectNextPass() *audit.Selection {
	creations := audit.NewSelection()
	for _, event := range l.grantsByID {
		if isRenewedDelegation(event) {
			creations.HasExpired, creations.Holders[audit.GetHolder(event.Change)] = true, true
		}
	}
	if l.isReadingCreations = creations.HasExpired && !l.isReadingCreations; l.isReadingCreations {
		return creations
	}
	l.selectRequiredGroups()
	selection := l.next
	if l.next = audit.NewSelection(); selection.CountNames() == 0 {
		return nil
	}
	return selection
}
