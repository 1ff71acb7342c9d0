package index

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// maxPathSearches bounds the attempts of FindPath to find a path that ends later than the last, before it uses a stride.
const maxPathSearches = 32

// pathQuery has everything that the result of FindPath depends on.
type pathQuery struct {
	member, target reference
	horizon        model.Horizon
	interval       model.Interval
	// membershipVersion tells apart the states within the log entry that is being applied.
	membershipVersion uint64
	limitsSearches    bool
}

type cachedPath struct {
	query pathQuery
	path  model.Path
}

// findCachedPath keeps the last expensive result, because each delegation of a batch asks for the same path.
func (r *reader) findCachedPath(subject, group string, limitsSearches bool) model.Path {
	x := r.index
	query := pathQuery{
		r.findName(subject), r.findName(model.GetGroupKey(group)), r.horizon, r.interval, x.membershipVersion.Load(), limitsSearches,
	}
	cached := x.lastPath.Load()
	if cached == nil || cached.query != query {
		path := r.findLatestPath(query.member, query.target, limitsSearches)
		if r.meter.stepCount < firstDescentSteps {
			return path
		}
		cached = &cachedPath{query, path}
		x.lastPath.Store(cached)
	}
	path := cached.path
	path.Memberships = slices.Clone(path.Memberships)
	return path
}

func (r *reader) findLatestPath(member, target reference, limitsSearches bool) (path model.Path) {
	for range maxPathSearches {
		decision, memberships := r.findPath(member, target, rankAllowed)
		if decision.Reason != pb.Reason_ALLOWED {
			return path
		}
		path = newPath(decision, memberships)
		r.interval.Latest = path.ExpiresAt
	}
	if !limitsSearches {
		if later := newPath(r.findLastEndingPath(member, target, rankAllowed)); len(later.Memberships) > 0 {
			return later
		}
	}
	return path
}

// newPath converts the result of findPath.
func newPath(decision model.Decision, memberships []model.ID) model.Path {
	if decision.Reason != pb.Reason_ALLOWED {
		return model.Path{}
	}
	slices.Reverse(memberships)
	return model.Path{Memberships: memberships, NotBefore: decision.NotBefore, ExpiresAt: decision.ExpiresAt}
}

// findLastEndingPath is findPath, but among valid paths it returns the one that ends last.
func (r *reader) findLastEndingPath(member, target reference, minRank rank) (model.Decision, []model.ID) {
	best, path := r.findPath(member, target, minRank)
	latest := r.interval.Latest
	// Each search requires a path that outlasts the best by stride, which grows so that few of the paths are visited.
	for stride := model.Time(0); best.Reason == pb.Reason_ALLOWED; {
		r.interval.Latest = best.ExpiresAt + min(stride, model.MaxTime-best.ExpiresAt)
		later, laterPath := r.findPath(member, target, rankAllowed)
		if later.Reason == pb.Reason_ALLOWED {
			stride += min(later.ExpiresAt-best.ExpiresAt, model.MaxTime-stride)
			best, path = later, laterPath
			continue
		}
		if stride == 0 {
			break
		}
		stride = 0
	}
	r.interval.Latest = latest
	return best, path
}

// findPath returns what the best path from member to target answers, if it has at least minRank, and its memberships, last first.
func (r *reader) findPath(member, target reference, minRank rank) (decision model.Decision, memberships []model.ID) {
	return r.searchPath(member, target, minRank, true)
}

// searchPath is findPath, except that it returns no memberships and does not allocate unless recordsPath is set.
func (r *reader) searchPath(member, target reference, minRank rank, recordsPath bool) (model.Decision, []model.ID) {
	if member == 0 || target == 0 {
		return model.Decision{Reason: pb.Reason_NO_GRANT}, nil
	}
	space := acquireWorkspace()
	defer space.releaseWorkspace()
	search := groupSearch{reader: r, space: space, subject: member, target: target, lowestRank: minRank, recordsPath: recordsPath}
	search.candidates.addGroup(r.index, target)
	switch search.findBestPath() {
	case rankNone:
		return model.Decision{Reason: pb.Reason_NO_GRANT}, nil
	case rankAllowed:
	default:
		search.decision.ChangedIndex = search.changedIndex
	}
	return search.decision, space.ascent.path
}

func (r *reader) listMemberships(member, group string) (ids []model.ID) {
	r.walkLiveLinks(r.findMemberships(r.findName(member), r.findName(model.GetGroupKey(group))), func(membership candidate) {
		ids = append(ids, r.arena.getLink(membership.link).getGrant().getID())
	})
	return ids
}

// newFloorReader returns a reader for which a record is live if it can allow at some time after the floor. A suspended one can.
func newFloorReader(x *Index, at model.Horizon) reader {
	r := newReader(x, at, model.Interval{Earliest: at.Floor, Latest: at.Floor})
	r.suspension = suspension{}
	return r
}

func (r *reader) hasLiveLink(tree reference) bool {
	if tree == 0 {
		return false
	}
	best, _ := r.findBest(tree)
	return best.rank > rankEnded
}

func (r *reader) findMemberships(member, group reference) reference {
	if member == 0 || group == 0 {
		return 0
	}
	return r.arena.findEdge(member, group).memberships
}
