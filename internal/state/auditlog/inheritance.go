package auditlog

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxInheritedGroupCount bounds the present and former groups of one member.
	maxInheritedGroupCount = 4096
	// maxInheritanceEntryCount bounds the memory of one inheritance to about 30 MiB.
	maxInheritanceEntryCount = 1 << 17
	// maxPathStepCount bounds the comparisons that derive the membership periods.
	maxPathStepCount = 1 << 23
	// storedRecordBytes is what reading one grant from the state counts toward maxSearchedBytes.
	storedRecordBytes = 2 << 10
)

// setChangeField is the encoding of Change.kind in every record that changes an action set.
var setChangeField = []byte{1 << 3, byte(pb.Change_ACTION_SET_CHANGED)}

// GrantSource reads the grants and memberships in the state. They can be older than the audit retention.
type GrantSource interface {
	// WalkHeldRecords yields the records of grantees after the given ID in ascending order, each with the index that revoked it or 0.
	WalkHeldRecords(grantees []string, after model.ID) iter.Seq2[entity.Grant, uint64]
	// FindFollowedSets returns the action sets whose removals reach a delegation or an elevation, if the state still has it.
	FindFollowedSets(id model.ID) (sets []string, isKnown bool)
}

// heldRecord is the lifetime of one grant or membership.
type heldRecord struct {
	period
	grantee string
	// memberOf is the group key of a membership, and empty for a grant.
	memberOf string
	pattern  model.Pattern
	// setNames has the changed action sets that the grant may follow.
	setNames []string
	// derivedActions has the actions of a delegation or an elevation with setNames. Only their removal affects it.
	derivedActions []string
	hasExpiry      bool
}

// inheritance is the history of the groups and action sets of one member, up to one audit record.
//
// An expiry has no audit record, and the state forgets ended memberships. Only the record that added a membership
// shows it, and that record is older than the events that it selects. So the history is read before the first event:
// one pass over the security records for the action sets, and then one pass over the log for each level of nesting.
// The passes resume from page to page.
type inheritance struct {
	inheritanceKey
	setChanges setChangeList
	// removedActionsBySet has an entry for each action set of setChanges.
	removedActionsBySet map[string]map[string]bool
	recordsByID         map[model.ID]*heldRecord
	membershipsByMember map[string][]*heldRecord
	// removalsByGrantee has the revocations of a whole subject and the deletion of a group, newest first.
	removalsByGrantee map[string][]period
	// periodsByGrantee has the member and each group that was found, with the periods in which the member was in it.
	periodsByGrantee map[string][]period
	// grantsBySet is derived from recordsByID once the passes are complete.
	grantsBySet map[string][]*heldRecord
	entryCount  int
	isTruncated bool
	// missingRecords spans the records that a pass could not read; nil if there are none.
	missingRecords *pb.AuditGap

	// grantees are those of the present pass, and nil in the pass for action sets. nextGrantees are those of the next pass.
	grantees, nextGrantees []string
	lastStoredID           model.ID
	hasReadState           bool
	nextSequence           uint64
	isComplete             bool
}

func newInheritance(key inheritanceKey) *inheritance {
	return &inheritance{
		inheritanceKey: key, nextSequence: key.lastSequence, hasReadState: true, nextGrantees: []string{key.member},
		removedActionsBySet: map[string]map[string]bool{}, recordsByID: map[model.ID]*heldRecord{},
		membershipsByMember: map[string][]*heldRecord{}, removalsByGrantee: map[string][]period{},
		periodsByGrantee: map[string][]period{key.member: {unboundedPeriod}}, grantsBySet: map[string][]*heldRecord{},
	}
}

// readHistory continues the passes until they are complete or budget is exhausted.
func (h *inheritance) readHistory(r *Reader, budget *pageBudget) {
	for !h.isComplete && r.err == nil && !budget.isExhausted() {
		switch {
		case !h.hasReadState:
			h.readState(r, budget)
		case h.nextSequence > 0:
			h.readLog(r, budget)
		case len(h.nextGrantees) > 0:
			h.grantees, h.nextGrantees = h.nextGrantees, nil
			h.lastStoredID, h.hasReadState, h.nextSequence = model.ID{}, false, h.lastSequence
		default:
			h.applyRemovals()
			h.derivePeriods()
			h.isComplete = true
		}
	}
}

func (h *inheritance) readState(r *Reader, budget *pageBudget) {
	for stored, revokedIndex := range r.Grants.WalkHeldRecords(h.grantees, h.lastStoredID) {
		if budget.isExhausted() {
			return
		}
		budget.searchedBytes += storedRecordBytes
		h.lastStoredID = stored.ID
		change := stored.FillChange(&pb.Change{}, pb.Change_GRANT_CREATED)
		if stored.MemberOf != "" {
			change = stored.ToMembershipChange(pb.Change_MEMBER_ADDED)
		}
		if held := h.trackRecord(r, budget, stored.ID, change); held != nil {
			held.notBefore = stored.GetValidity().NotBefore
			if revokedIndex != 0 {
				held.last = logOrder{index: revokedIndex, sequence: math.MaxUint64}
			}
		}
	}
	h.hasReadState = true
}

func (h *inheritance) newPassFilter() recordFilter {
	if h.grantees == nil {
		keys := audit.NewSearchKeys("", &pb.QueryAuditRequest{SecurityOnly: true})
		return recordFilter{endTime: model.MaxTime, isSecurityOnly: true, keys: keys, text: setChangeField}
	}
	filter := recordFilter{endTime: model.MaxTime, grantees: h.grantees, groups: map[string]bool{}, text: []byte(h.grantees[0])}
	var groups []string
	for _, grantee := range h.grantees {
		if group, isGroup := model.ParseGroupKey(grantee); isGroup {
			filter.groups[group], groups = true, append(groups, group)
		}
	}
	// No record contains a group key, so in a pass for groups the first grantee selects nothing.
	filter.keys = audit.NewSearchKeys(h.grantees[0], nil, groups...)
	return filter
}

func (h *inheritance) readLog(r *Reader, budget *pageBudget) {
	pass := scan{Reader: r, pageBudget: budget, recordFilter: h.newPassFilter(), next: eventPosition{h.nextSequence, math.MaxInt}}
	pass.visitRecord = func(record *wire.SegmentRecord) bool {
		for _, event := range slices.Backward(listEvents(record)) {
			subject, group := getHolder(event.GetChange())
			switch {
			case h.grantees == nil:
				h.addSetChange(event)
			case subject == h.grantees[0] || pass.groups[group]:
				h.addEvent(r, budget, event)
			}
		}
		return true
	}
	pass.scanSpans()
	h.nextSequence = pass.next.sequence
	for _, gap := range pass.gaps {
		if gap.Cause != pb.AuditGap_CASCADE_UNKNOWN {
			h.addMissingRecords(gap)
		}
	}
}

func (h *inheritance) addMissingRecords(gap *pb.AuditGap) {
	known := cmp.Or(h.missingRecords, gap)
	firstSequence := min(known.FirstSequence, gap.FirstSequence)
	if gap.LastSequence >= known.LastSequence {
		h.missingRecords = gap
	}
	h.missingRecords.Cause, h.missingRecords.FirstSequence = pb.AuditGap_MEMBERSHIPS_UNKNOWN, firstSequence
}

// getHolder returns the subject or the group that gains or loses access by change. Both are empty for other kinds of change.
func getHolder(change *pb.Change) (subject, group string) {
	switch change.GetKind() {
	case pb.Change_GRANT_CREATED, pb.Change_GRANT_RENEWED, pb.Change_GRANT_SHORTENED, pb.Change_GRANT_REVOKED,
		pb.Change_GROUP_DELETED, pb.Change_SUBJECT_REVOKED, pb.Change_SUBJECT_SUSPENDED:
		return change.Subject, change.Group
	case pb.Change_MEMBER_ADDED, pb.Change_MEMBERSHIP_RENEWED, pb.Change_MEMBER_REMOVED:
		return change.Subject, change.MemberGroup
	default:
		return "", ""
	}
}

// ListRecordIDs returns the grant or the memberships that change names.
func ListRecordIDs(change *pb.Change) (ids []model.ID) {
	if id, err := model.ParseID(change.GetGrantId()); err == nil {
		return []model.ID{id}
	}
	for _, text := range change.GetMembershipIds() {
		id, _ := entity.MembershipIDKind.ParseID(text)
		ids = append(ids, id)
	}
	return ids
}

// reserveEntries reports whether entryCount more entries fit within limit.
func (h *inheritance) reserveEntries(entryCount, limit int) bool {
	if h.entryCount+entryCount > limit {
		h.isTruncated = true
		return false
	}
	h.entryCount += entryCount
	return true
}

func (h *inheritance) addSetChange(event loggedEvent) {
	change := event.GetChange()
	if change.GetKind() != pb.Change_ACTION_SET_CHANGED || !h.reserveEntries(1+len(change.RemovedActions), maxInheritanceEntryCount/4) {
		return
	}
	h.setChanges = append(h.setChanges, event.order.sequence)
	for _, name := range change.ActionSets {
		if h.removedActionsBySet[name] == nil {
			h.removedActionsBySet[name] = map[string]bool{}
		}
		for _, action := range change.RemovedActions {
			h.removedActionsBySet[name][action] = true
		}
	}
}

// addEvent applies an event of one of the pass's grantees. Events arrive newest first.
func (h *inheritance) addEvent(r *Reader, budget *pageBudget, event loggedEvent) {
	ids := ListRecordIDs(event.Change)
	if grantee := entity.JoinGrantee(getHolder(event.Change)); len(ids) == 0 && h.reserveEntries(1, maxInheritanceEntryCount) {
		h.removalsByGrantee[grantee] = append(h.removalsByGrantee[grantee], event.getPeriod())
	}
	for _, id := range ids {
		held := h.trackRecord(r, budget, id, event.Change)
		switch kind := event.Change.Kind; {
		case held == nil:
		case kind == pb.Change_GRANT_REVOKED, kind == pb.Change_MEMBER_REMOVED:
			held.period = held.limitEnd(event.getPeriod())
		case kind == pb.Change_GRANT_CREATED, kind == pb.Change_MEMBER_ADDED:
			held.period = held.limitStart(period{first: event.order, notBefore: event.getNotBefore()})
		}
	}
}

// getNotBefore returns the earliest time at which the grant or the membership that e creates applies.
func (e loggedEvent) getNotBefore() model.Time {
	requested := cmp.Or(e.Write.GetGrant().GetNotBefore(), e.Write.GetDelegate().GetNotBefore(), e.Write.GetAddMember().GetNotBefore())
	return max(e.floor, model.TimeFromProto(requested))
}

// trackRecord returns the entry of a record that change names, and sets its expiry unless a newer change has.
// It returns nil at the limit, and for a grant that needs no entry because its one event describes its lifetime.
func (h *inheritance) trackRecord(r *Reader, budget *pageBudget, id model.ID, change *pb.Change) *heldRecord {
	held := h.recordsByID[id]
	if held == nil {
		held = &heldRecord{period: unboundedPeriod, grantee: entity.JoinGrantee(getHolder(change))}
		held.first.index = id.GetIndex()
		if change.GrantId != "" && !h.admitGrant(r, budget, id, held, change) || change.GrantId == "" && !h.admitMembership(held, change) {
			return nil
		}
		h.recordsByID[id] = held
	}
	if change.ExpiresAt != nil && !held.hasExpiry {
		held.expiresAt, held.hasExpiry = min(held.expiresAt, model.TimeFromProto(change.ExpiresAt)), true
	}
	return held
}

// admitGrant leaves half of the entries for memberships, which decide more events.
func (h *inheritance) admitGrant(r *Reader, budget *pageBudget, id model.ID, held *heldRecord, change *pb.Change) bool {
	held.pattern = model.Pattern{Text: change.Resource, HasWildcards: change.HasWildcards}
	held.setNames = slices.DeleteFunc(slices.Clone(change.ActionSets), func(name string) bool { return h.removedActionsBySet[name] == nil })
	if change.ParentGrantId != "" || change.RequestId != "" {
		budget.searchedBytes += len(h.removedActionsBySet) * len(change.Actions) * comparisonBytes
		for name, isRemoved := range h.removedActionsBySet {
			if slices.ContainsFunc(change.Actions, func(action string) bool { return isRemoved[action] }) {
				held.setNames, held.derivedActions = append(held.setNames, name), change.Actions
			}
		}
	}
	if held.derivedActions != nil {
		budget.searchedBytes += storedRecordBytes
		if followed, isKnown := r.Grants.FindFollowedSets(id); isKnown {
			held.setNames = slices.DeleteFunc(held.setNames, func(name string) bool { return !slices.Contains(followed, name) })
		}
	}
	isNeeded := len(held.setNames) > 0 || held.grantee != h.member && change.Kind != pb.Change_GRANT_CREATED
	return isNeeded && h.reserveEntries(1+(len(held.setNames)+len(held.derivedActions))/8, maxInheritanceEntryCount/2)
}

func (h *inheritance) admitMembership(held *heldRecord, change *pb.Change) bool {
	held.memberOf = model.GetGroupKey(change.Group)
	_, isKnown := h.periodsByGrantee[held.memberOf]
	if !isKnown && len(h.periodsByGrantee) > maxInheritedGroupCount || !h.reserveEntries(1, maxInheritanceEntryCount) {
		h.isTruncated = true
		return false
	}
	if !isKnown {
		h.periodsByGrantee[held.memberOf], h.nextGrantees = nil, append(h.nextGrantees, held.memberOf)
	}
	h.membershipsByMember[held.grantee] = append(h.membershipsByMember[held.grantee], held)
	return true
}

// applyRemovals ends each record at the first later removal of its grantee or its group, and fills grantsBySet.
func (h *inheritance) applyRemovals() {
	for _, held := range h.recordsByID {
		for _, removals := range [][]period{h.removalsByGrantee[held.grantee], h.removalsByGrantee[held.memberOf]} {
			laterCount := sort.Search(len(removals), func(index int) bool { return removals[index].last.isBefore(held.first) })
			if laterCount > 0 {
				held.period = held.limitEnd(removals[laterCount-1])
			}
		}
		for _, name := range held.setNames {
			h.grantsBySet[name] = append(h.grantsBySet[name], held)
		}
	}
}

// derivePeriods follows the memberships upward from the member. A path applies while all of its memberships do.
func (h *inheritance) derivePeriods() {
	type path struct {
		period
		end string
	}
	stepCount := 0
	for pending := []path{{unboundedPeriod, h.member}}; len(pending) > 0; pending = pending[1:] {
		for _, membership := range h.membershipsByMember[pending[0].end] {
			joined, known := pending[0].intersectWith(membership.period), h.periodsByGrantee[membership.memberOf]
			if stepCount++; stepCount > maxPathStepCount {
				h.isTruncated = true
				return
			}
			if joined.isEmpty() {
				continue
			}
			stepCount += len(known)
			if !slices.ContainsFunc(known, joined.isWithin) && h.reserveEntries(1, maxCachedEntryCount) {
				h.periodsByGrantee[membership.memberOf] = append(known, joined)
				pending = append(pending, path{joined, membership.memberOf})
			}
		}
	}
}
