package auditlog

import (
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// comparisonBytes is what one comparison of periods or actions counts toward maxSearchedBytes.
const comparisonBytes = 8

// setChangeList has the sequences of the records that change an action set, in descending order.
type setChangeList []uint64

func (l setChangeList) hasChangeIn(firstSequence, lastSequence uint64) bool {
	index := sort.Search(len(l), func(index int) bool { return l[index] <= lastSequence })
	return index < len(l) && l[index] >= firstSequence
}

// listGroups returns the sorted names of the groups that the member has been in.
func (h *inheritance) listGroups() (groups []string) {
	for grantee, periods := range h.periodsByGrantee {
		if group, _ := model.ParseGroupKey(grantee); grantee != h.member && len(periods) > 0 {
			groups = append(groups, group)
		}
	}
	slices.Sort(groups)
	return groups
}

// listGaps returns the reasons why the history may be incomplete.
func (h *inheritance) listGaps(floor model.Time) (gaps []*pb.AuditGap) {
	if h.isTruncated {
		gaps = append(gaps,
			&pb.AuditGap{Cause: pb.AuditGap_INHERITANCE_LIMIT, FirstSequence: 1, LastSequence: h.lastSequence, EndTime: floor.ToProto()})
	}
	if h.missingRecords != nil {
		gaps = append(gaps, proto.CloneOf(h.missingRecords))
	}
	return gaps
}

// findAffectedGroup returns the group through which event changed the member's access, or "".
// Unless isRestricted, an event from before the member joined counts if its grant or nesting was still live then.
func (h *inheritance) findAffectedGroup(event loggedEvent, isRestricted bool, budget *pageBudget) string {
	_, group := getHolder(event.GetChange())
	if group == "" || model.GetGroupKey(group) == h.member {
		return ""
	}
	memberships := h.periodsByGrantee[model.GetGroupKey(group)]
	for _, lifetime := range h.listLifetimes(event) {
		budget.searchedBytes += len(memberships) * comparisonBytes
		for _, membership := range memberships {
			if event.getPeriod().isWithin(membership) && !lifetime.endsBefore(membership) ||
				!isRestricted && lifetime.limitStart(event.getPeriod()).overlapsPeriod(membership) {
				return group
			}
		}
	}
	return ""
}

// listLifetimes returns the periods of the records that event names, or an unbounded one for the deletion of a group.
func (h *inheritance) listLifetimes(event loggedEvent) (lifetimes []period) {
	for _, id := range ListRecordIDs(event.Change) {
		if held := h.recordsByID[id]; held != nil {
			lifetimes = append(lifetimes, held.period)
		}
	}
	if len(lifetimes) > 0 {
		return lifetimes
	}
	lifetime := unboundedPeriod
	if event.Change.ExpiresAt != nil {
		lifetime.notBefore, lifetime.expiresAt = event.getNotBefore(), model.TimeFromProto(event.Change.ExpiresAt)
	}
	return []period{lifetime}
}

// findSetHolder reports whether event changed an action set of a grant that the member had at that time, on a path
// of resource unless that is empty. group holds such a grant, and is empty if the member itself holds one.
func (h *inheritance) findSetHolder(event loggedEvent, resource string, budget *pageBudget) (group string, isFound bool) {
	change, pattern := event.GetChange(), model.NewPattern(resource)
	isRemoved := func(action string) bool { return slices.Contains(change.RemovedActions, action) }
	for _, name := range change.GetActionSets() {
		for _, held := range h.grantsBySet[name] {
			memberships := h.periodsByGrantee[held.grantee]
			budget.searchedBytes += (1 + len(memberships) + len(held.derivedActions)) * comparisonBytes
			if !event.getPeriod().isWithin(held.period) || !slices.ContainsFunc(memberships, event.getPeriod().isWithin) ||
				held.derivedActions != nil && !slices.ContainsFunc(held.derivedActions, isRemoved) ||
				resource != "" && !pattern.Intersects(held.pattern) {
				continue
			}
			if held.grantee == h.member {
				return "", true
			}
			// The lowest name makes the result independent of the order of grantsBySet.
			if holder, _ := model.ParseGroupKey(held.grantee); !isFound || holder < group {
				group, isFound = holder, true
			}
		}
	}
	return group, isFound
}
