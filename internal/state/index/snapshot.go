package index

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// Snapshot serves lookups and explanations as of one horizon and time. It belongs
// to one goroutine, and delays the reuse of memory until it is closed.
type Snapshot struct {
	reader       reader
	readerCount  *atomic.Int64
	changedIndex uint64
}

// OpenSnapshot has the preconditions of Decide.
func (x *Index) OpenSnapshot(at model.Horizon, interval model.Interval) *Snapshot {
	return &Snapshot{readerCount: x.enterEpoch(), reader: newReader(x, at, interval)}
}

// Close ends the use of the snapshot. Its results stay valid.
func (s *Snapshot) Close() { s.reader.index.leaveEpoch(s.readerCount) }

// GetChangedIndex returns the latest index that any result so far depends on.
func (s *Snapshot) GetChangedIndex() uint64 { return s.changedIndex }

// IsOutdated reports whether a result needed a version of an action set, a deny rule or a condition that is no longer stored.
func (s *Snapshot) IsOutdated() bool { return s.reader.lacksVersion }

// Link is a membership on a path.
type Link struct {
	ID        model.ID
	Group     string
	ExpiresAt model.Time
}

// Access is a decision with the memberships that lead from the subject to its grant.
type Access struct {
	model.Decision
	Path []Link
}

// newAccess takes the memberships last first.
func (s *Snapshot) newAccess(decision model.Decision, memberships []model.ID) Access {
	s.changedIndex = max(s.changedIndex, decision.ChangedIndex)
	access := Access{Decision: decision}
	for _, id := range slices.Backward(memberships) {
		if membership := s.findRecord(id); membership != nil {
			group, _ := model.ParseGroupKey(s.copyName(membership.getLinks()[0].name))
			expiresAt, _, _ := s.reader.getExpiry(membership)
			access.Path = append(access.Path, Link{id, group, expiresAt})
		}
	}
	return access
}

func (s *Snapshot) findRecord(id model.ID) *storedGrant {
	if ref := s.reader.index.grants.findID(id); ref != 0 && id.GetIndex() <= s.reader.horizon.Index {
		return s.reader.arena.getGrant(ref)
	}
	return nil
}

func (s *Snapshot) copyName(ref reference) string {
	return strings.Clone(s.reader.arena.getName(ref).getText())
}

// isValid reports whether a grant or a membership, by itself, is valid throughout the interval.
func (s *Snapshot) isValid(record *storedGrant) bool {
	r, required := &s.reader, noConditions
	if record.getCreatedIndex() > r.horizon.Index {
		return false
	}
	expiresAt, renewedIndex, _ := r.getExpiry(record)
	recordRank := r.rankGrant(record, expiresAt, &required)
	s.changedIndex = max(s.changedIndex, record.getCreatedIndex(), renewedIndex, required.minIndex, r.suspension.changedIndex)
	return recordRank == rankAllowed
}

// FindAccess is Decide, with the path. An action of model.AllActions matches only the grants of all actions.
func (s *Snapshot) FindAccess(query model.Query) Access {
	var path []model.ID
	var decision model.Decision
	s.reader.decideQuery(&query, &path, &decision)
	return s.newAccess(decision, path)
}

// FindGrantedAccess is FindAccess without the deny rules.
func (s *Snapshot) FindGrantedAccess(query model.Query) Access {
	var path []model.ID
	var decision model.Decision
	s.reader.decideByGrants(&probe{Query: query}, &path, &decision)
	return s.newAccess(decision, path)
}

// maxContinuationSteps bounds the work of FindContinuousExpiry.
const maxContinuationSteps = 4 * StepsPerSlice

// FindContinuousExpiry extends expiresAt, the end of an allow of query, by each grant and path that checks allow before
// the previous one ends, given the width of the snapshot's interval. After maxContinuationSteps it returns the end found so far.
func (s *Snapshot) FindContinuousExpiry(query model.Query, expiresAt model.Time) model.Time {
	present := s.reader.interval
	r := newReader(s.reader.index, s.reader.horizon, present)
	r.isFuture = true
	r.meter.runWithinSteps(maxContinuationSteps, func() {
		for {
			// This is the first interval in which the previous allow no longer holds.
			r.interval = model.Interval{Earliest: expiresAt - (present.Latest - present.Earliest), Latest: expiresAt}
			var next model.Decision
			if r.decideQuery(&query, nil, &next); next.Reason != pb.Reason_ALLOWED || r.lacksVersion {
				return
			}
			expiresAt, s.changedIndex = next.ExpiresAt, max(s.changedIndex, next.ChangedIndex)
		}
	})
	s.reader.meter.countSteps(r.meter.stepCount)
	return expiresAt
}

// FindPatternAccess is FindGrantedAccess among the grants with exactly this pattern. It ignores query.Resource.
func (s *Snapshot) FindPatternAccess(query model.Query, pattern model.Pattern) Access {
	r := &s.reader
	query.Resource, _ = pattern.SplitRoot()
	p := probe{Query: query}
	r.startProbe(&p)
	r.findSubject(&p)
	key := r.index.hasher.newPatternKey(p.getPath(), pattern.GetShape())
	p.keys[0], p.keyCount = key, 1
	p.keys[0].classes = 1<<classCount - 1
	decision, space := model.Decision{Reason: pb.Reason_NO_GRANT}, acquireWorkspace()
	defer space.releaseWorkspace()
	if p.subject != 0 {
		r.decideDirectly(&p, &decision)
		search := groupSearch{reader: r, space: space, probe: &p, grantees: &space.grantees[0], recordsPath: true}
		search.grantees.setPattern(key)
		search.finishSearch(search.findGrantees(), &decision)
	}
	hasEveryone := r.index.everyone.Load() != 0
	if hasEveryone && decision.Reason != pb.Reason_ALLOWED && (policyReader{r}).searchEveryoneGrants(&p, p.getKeys(), &decision) {
		return s.newAccess(decision, nil)
	}
	return s.newAccess(decision, space.ascent.path)
}

// FindMembership returns what the best path from subject to group answers by itself: NO_GRANT if there is none.
// Among valid paths, the best is the one that ends last.
func (s *Snapshot) FindMembership(subject, group string) Access {
	r := &s.reader
	member, target := r.findName(subject), r.findName(model.GetGroupKey(group))
	return s.newAccess(r.findLastEndingPath(member, target, rankEnded))
}

// FindFirstMembership is FindMembership for valid paths, but its choice does not depend on their ends, which a renewal changes.
func (s *Snapshot) FindFirstMembership(subject, group string) Access {
	r := &s.reader
	return s.newAccess(r.findPath(r.findName(subject), r.findName(model.GetGroupKey(group)), rankAllowed))
}

// FindValidGrant returns the grantee and the pattern of a grant that is valid and has action.
func (s *Snapshot) FindValidGrant(id model.ID, action string) (grantee string, pattern model.Pattern, isValid bool) {
	grant := s.findRecord(id)
	if grant == nil || !s.HasAction(id, action) || !s.isValid(grant) {
		return "", pattern, false
	}
	return s.copyName(grant.subject), grant.copyPattern(), true
}

// HasAction reports whether a grant and its ancestors cover action.
func (s *Snapshot) HasAction(id model.ID, action string) bool {
	r, grant := &s.reader, s.findRecord(id)
	if grant == nil {
		return false
	}
	isListed := slices.ContainsFunc(grant.getLinks(), func(member link) bool {
		text := r.arena.getName(member.name).getText()
		return text == action || getActionClass(text) == classShared
	})
	if !isListed || !grant.hasFlag(flagActionSets) {
		return isListed
	}
	isIncluded, changedIndex := r.findInGrantChain(grant, r.findName(action))
	s.changedIndex = max(s.changedIndex, changedIndex)
	return isIncluded
}

// FindSubjectRevocation returns the arguments of the first RevokeSubject that covers a record, or zeros.
func (s *Snapshot) FindSubjectRevocation(id model.ID) (throughSequence, index uint64) {
	if record := s.findRecord(id); record != nil {
		if revocation := s.reader.arena.findCoveringRevocation(record); revocation != nil {
			return revocation.throughSequence, revocation.index
		}
	}
	return 0, 0
}

// ListCoveringPatterns returns patterns that include each stored one that covers a valid path. It stops after maxCount.
func (s *Snapshot) ListCoveringPatterns(path string, maxCount int) (patterns []string, isComplete bool) {
	var split splitPath
	split.setText(path)
	patterns = slices.DeleteFunc(model.ListCoveringPatterns(path), func(text string) bool {
		root, isSubtree := model.Pattern{Text: text}.SplitRoot()
		return isSubtree && !s.reader.index.patterns.mayHaveSubtree(len(root))
	})
	s.reader.walkShapes(&split, math.MaxInt, func(shape model.Shape) bool {
		patterns = append(patterns, shape.FormatPattern(path))
		return len(patterns) <= maxCount
	})
	slices.Sort(patterns)
	return slices.Compact(patterns), len(patterns) <= maxCount
}

// ListGrantees returns subject, and then the sorted keys of its groups that may have grants.
func (s *Snapshot) ListGrantees(subject string) []string {
	blocks := s.reader.arena
	return s.reader.index.insertEveryone(s.listGrantees(subject, s.hasValidMembership, func(group reference) bool {
		grantee := blocks.getName(group)
		return grantee.patternLengths[classNamed].Load()|grantee.patternLengths[classShared].Load() != 0 || !grantee.templates.isEmpty()
	}))
}

// ListPathGrantees is ListGrantees for the groups, former ones too, that may have a grant of any action on a valid path.
func (s *Snapshot) ListPathGrantees(subject, path string) []string {
	r, p := &s.reader, probe{Query: model.Query{Subject: subject, Resource: path}}
	r.startProbe(&p)
	var grantees granteeSet
	grantees.findPatterns(r, &p, r.meter.stepCount+maxTrieSteps)
	var candidates candidateGroups
	isGrantee, grantCount := map[reference]bool{}, 0
	addGrantee := func(grant *storedGrant) bool {
		candidates.addGroup(r.index, grant.subject)
		isGrantee[grant.subject] = true
		grantCount++
		return grantCount < StepsPerSlice
	}
	isListed := grantees.isComplete
	for position := 0; position < len(grantees.keys) && isListed; position++ {
		isListed = r.arena.walkTree(r.findPatternTree(&grantees.keys[position], &p), 0, addGrantee)
	}
	return r.index.insertEveryone(s.listGrantees(subject,
		func(next edge) bool { return !isListed || candidates.mayBeAbove(r.arena, &next) },
		func(group reference) bool { return !isListed || isGrantee[group] }))
}

func (s *Snapshot) listGrantees(subject string, isFollowed func(edge) bool, isListed func(group reference) bool) []string {
	blocks, isReached := s.reader.arena, map[reference]bool{}
	var visitMember func(reference)
	visitMember = func(member reference) {
		blocks.getName(member).edges.walkElements(blocks, func(next *edge) bool {
			if !isReached[next.group] && isFollowed(*next) {
				isReached[next.group] = true
				visitMember(next.group)
			}
			return true
		})
	}
	if member := s.reader.findName(subject); member != 0 {
		visitMember(member)
	}
	grantees := []string{subject}
	for group := range maps.Keys(isReached) {
		if isListed(group) {
			grantees = append(grantees, s.copyName(group))
		}
	}
	slices.Sort(grantees[1:])
	return grantees
}

// MemberVisitor receives one membership below a group. position has the sequences of the memberships
// from the group down to this one. subject is empty if the membership is not valid or is that of a group.
type MemberVisitor func(position []uint64, subject string) (shouldContinue bool)

// WalkMembers visits the memberships of group and of each group below it once, in the order
// of their positions, from start on. It returns false if visit has stopped it.
func (s *Snapshot) WalkMembers(group string, start []uint64, visit MemberVisitor) bool {
	top := s.reader.findName(model.GetGroupKey(group))
	return top == 0 || (&memberWalk{s, top, visit}).walkGroup(top, nil, start)
}

type memberWalk struct {
	snapshot *Snapshot
	top      reference
	visit    MemberVisitor
}

// subgroupBit is set in a position for the membership of a group, so that subjects come first.
const subgroupBit = 1 << 63

func (w *memberWalk) walkGroup(name reference, prefix, start []uint64) bool {
	blocks, first := w.snapshot.reader.arena, uint64(0)
	if len(start) > 0 {
		first, start = start[0], start[1:]
	}
	group, position := blocks.getGroup(name), append(slices.Clone(prefix), 0)
	return blocks.walkTree(reference(group.subjects.Load()), first, func(membership *storedGrant) bool {
		if position[len(prefix)] = membership.sequence; !w.snapshot.isValid(membership) {
			return w.visit(position, "")
		}
		return w.visit(position, w.snapshot.copyName(membership.subject))
	}) && blocks.walkTree(reference(group.subgroups.Load()), max(first, subgroupBit)-subgroupBit, func(membership *storedGrant) bool {
		if position[len(prefix)] = membership.sequence | subgroupBit; position[len(prefix)] != first {
			start = nil
		}
		return (len(start) > 0 || w.visit(position, "")) && (!w.isOnChosenPath(membership) || w.walkGroup(membership.subject, position, start))
	})
}

// isOnChosenPath is true for exactly one of the valid memberships that lead from a subgroup to the top group.
func (w *memberWalk) isOnChosenPath(membership *storedGrant) bool {
	r := &w.snapshot.reader
	if !w.snapshot.isValid(membership) || membership.subject == w.top {
		return false
	}
	decision, path := r.findPath(membership.subject, w.top, rankAllowed)
	w.snapshot.changedIndex = max(w.snapshot.changedIndex, decision.ChangedIndex)
	return len(path) > 0 && path[len(path)-1] == membership.getID()
}
