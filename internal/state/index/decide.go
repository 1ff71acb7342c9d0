package index

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// batchWidth is the number of queries or records whose cache misses are overlapped.
const batchWidth = model.QueryGroupSize

// Decide answers a valid query as of a horizon that the writer has reached, at a
// time within interval. interval.Earliest must be at least at.Floor. It does not wait,
// and allocates only for grants with conditions.
//
// Among the matching grants, ALLOWED takes precedence over VALIDITY_UNCERTAIN,
// CONTEXT_MISSING, CONDITION_FAILED and NOT_YET_VALID, in this order; each names the subject's oldest such grant, or else
// that of the first group found. Otherwise the newest matching grant answers REVOKED
// if it is revoked or suspended, and EXPIRED if not. A group's best grant answers as the
// worst link of its best path. A grant or a membership stops matching once at.Floor
// is RetryWindow past its expiry. A deny rule then turns ALLOWED into DENIED_BY_RULE.
func (x *Index) Decide(query model.Query, at model.Horizon, interval model.Interval) (decision model.Decision) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, interval)
	r.decideQuery(&query, nil, &decision)
	return decision
}

// decideQuery sets path, unless it is nil, to the memberships that lead to the deciding grant, last first.
func (r *reader) decideQuery(query *model.Query, path *[]model.ID, decision *model.Decision) {
	var p probe
	p.Query = *query
	r.decideByGrants(&p, path, decision)
	r.applyDenyRules(&p, decision)
}

// decideByGrants is decideQuery without the deny rules.
func (r *reader) decideByGrants(p *probe, path *[]model.ID, decision *model.Decision) {
	r.startProbe(p)
	r.index.chains.prefetchBucket(r.prefetches, p.hashLikelyChain())
	if r.index.hasGroupGrants.Load() {
		r.decideWithGroups(p, path, decision)
		if r.addEveryoneGrants(p, decision) && path != nil {
			*path = nil
		}
		return
	}
	r.prefetchLikelyBlocks(p)
	r.findSubject(p)
	r.collectKeys(p)
	r.decideDirectly(p, decision)
}

func (r *reader) prefetchLikelyBlocks(p *probe) {
	r.index.names.prefetchEntry(r.prefetches, p.subjectHash)
	r.index.chains.prefetchEntry(r.prefetches, p.hashLikelyChain())
}

// decideWithGroups alternates between the subject's side and the path's, so that their cache misses overlap.
func (r *reader) decideWithGroups(p *probe, path *[]model.ID, decision *model.Decision) {
	space := acquireWorkspace()
	defer space.releaseWorkspace()
	search := groupSearch{reader: r, space: space, probe: p, grantees: &space.grantees[0], recordsPath: path != nil}
	search.startSearch()
	r.prefetchLikelyBlocks(p)
	search.grantees.prefetchGrants(r)
	r.findSubject(p)
	hasGroups := r.hasGroups(p)
	if hasGroups {
		r.arena.getName(p.subject).edges.prefetchRoot(r, 2*cacheLineBytes)
	}
	r.collectKeys(p)
	hasGrantees := hasGroups && search.findGrantees()
	r.decideDirectly(p, decision)
	if hasGroups {
		search.finishSearch(hasGrantees, decision)
	}
	if path != nil {
		*path = space.ascent.path
	}
}

// DecideBatch sets decisions[i] to Decide(queries[i], at, interval). It is
// faster, because it overlaps the cache misses of several queries.
func (x *Index) DecideBatch(queries []model.Query, at model.Horizon, interval model.Interval, decisions []model.Decision) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, interval)
	if len(queries) == 1 {
		r.decideQuery(&queries[0], nil, &decisions[0])
		return
	}
	for start := 0; start < len(queries); start += batchWidth {
		r.decideQueries(queries[start:min(start+batchWidth, len(queries))], decisions[start:])
	}
}

// decideQueries decides up to batchWidth queries. Each pass reads what the one before it prefetched.
func (r *reader) decideQueries(queries []model.Query, decisions []model.Decision) {
	space := acquireWorkspace()
	r.prefetches = &space.prefetches
	defer func() {
		r.prefetches = nil
		space.releaseWorkspace()
	}()
	var buffer [batchWidth]probe
	probes := buffer[:len(queries)]
	for position := range probes {
		buffer[position].Query = queries[position]
		r.startProbe(&probes[position])
	}
	r.prefetches.IssuePrefetches()
	for position := range probes {
		r.index.names.prefetchEntry(r.prefetches, probes[position].subjectHash)
	}
	r.prefetches.IssuePrefetches()
	for position := range probes {
		r.findSubject(&probes[position])
	}
	r.prefetches.IssuePrefetches()
	for position := range probes {
		r.collectKeys(&probes[position])
	}
	r.prefetches.IssuePrefetches()
	for position := range probes {
		r.prefetchChains(&probes[position])
	}
	r.prefetches.IssuePrefetches()
	undecided := make([]int, 0, batchWidth)
	for position := range probes {
		p := &probes[position]
		r.decideDirectly(p, &decisions[position])
		if p.directRank != rankAllowed && r.hasGroups(p) {
			undecided = append(undecided, position)
		}
	}
	if len(undecided) > 0 {
		r.decideBatchByGroups(space, probes, undecided, decisions)
	}
	policyReader{r}.finishBatch(probes, decisions[:len(probes)])
}

// decideBatchByGroups continues decideQueries for the probes at positions.
func (r *reader) decideBatchByGroups(space *workspace, probes []probe, positions []int, decisions []model.Decision) {
	var buffer [batchWidth]groupSearch
	searches := buffer[:len(positions)]
	for number, position := range positions {
		buffer[number].reader, buffer[number].probe = r, &probes[position]
		buffer[number].space, buffer[number].grantees = space, &space.grantees[number]
		searches[number].startSearch()
	}
	r.prefetches.IssuePrefetches()
	for number := range searches {
		searches[number].grantees.prefetchGrants(r)
	}
	r.prefetches.IssuePrefetches()
	numbers := make([]int, 0, batchWidth)
	for number := range searches {
		if searches[number].findGrantees() {
			numbers = append(numbers, number)
		}
		searches[number].addRemovedIndex(&decisions[positions[number]])
	}
	r.prefetches.IssuePrefetches()
	var paths [batchWidth]pathPrefetch
	for position, number := range numbers {
		search := &searches[number]
		search.grantees.setCandidates(r.index, &search.candidates)
		paths[position] = pathPrefetch{candidates: &search.candidates, member: search.subject}
	}
	r.prefetchPaths(paths[:len(numbers)])
	for _, number := range numbers {
		searches[number].updateDecision(&decisions[positions[number]])
	}
}

// decideDirectly decides by the subject's own grants.
func (r *reader) decideDirectly(p *probe, decision *model.Decision) {
	r.conditions.selectProbe(p)
	best := r.findGranteeGrant(p, p.subject, p.getKeys(), p.keyCount <= len(p.keys))
	p.directRank = best.rank
	if best.rank == rankNone {
		*decision = model.Decision{Reason: pb.Reason_NO_GRANT, ChangedIndex: best.endedIndex}
		return
	}
	r.describeGrant(best.candidate, p, decision)
	if best.rank != rankAllowed {
		// A denial holds only since the last of the other matching grants was revoked.
		decision.ChangedIndex = max(decision.ChangedIndex, best.endedIndex)
	}
}

// describeGrant sets decision to what a matching grant answers by itself.
func (r *reader) describeGrant(found candidate, p *probe, decision *model.Decision) {
	r.describeCandidate(found, decision)
	grant := r.arena.getLink(found.link).getGrant()
	if grant.hasFlag(flagConditions) && found.rank >= rankConditionFailed {
		result := policyReader{r}.evaluateConditions(grant)
		if found.rank < rankUncertain {
			result.NotBefore, result.ExpiresAt = model.MinTime, model.MaxTime
		}
		narrowDecision(decision, &result.Decision)
	}
	if grant.hasFlag(flagActionSets) {
		_, addedIndex := r.findInGrantChain(grant, r.findAction(p))
		decision.ChangedIndex = max(decision.ChangedIndex, addedIndex)
	}
}

// describeCandidate sets decision to the state of a grant or a membership whose rank is not rankNone.
func (r *reader) describeCandidate(found candidate, decision *model.Decision) {
	grant := r.arena.getLink(found.link).getGrant()
	expiresAt, renewedIndex, _ := r.getExpiry(grant)
	*decision = model.Decision{GrantID: grant.getID(), NotBefore: grant.notBefore, ExpiresAt: expiresAt}
	decision.ChangedIndex = max(grant.getCreatedIndex(), renewedIndex, r.suspension.changedIndex)
	switch {
	case found.rank == rankAllowed:
		decision.Reason = pb.Reason_ALLOWED
	case found.rank == rankUncertain:
		decision.Reason = pb.Reason_VALIDITY_UNCERTAIN
	case found.rank == rankContextMissing:
		decision.Reason = pb.Reason_CONTEXT_MISSING
	case found.rank == rankConditionFailed:
		decision.Reason = pb.Reason_CONDITION_FAILED
	case found.rank == rankNotYetValid:
		decision.Reason = pb.Reason_NOT_YET_VALID
	case grant.sequence <= r.suspension.throughSequence:
		decision.Reason = pb.Reason_REVOKED
	default:
		decision.Reason = pb.Reason_EXPIRED
		if revokedIndex := r.getRevokedIndex(grant); revokedIndex != 0 {
			decision.Reason, decision.ChangedIndex = pb.Reason_REVOKED, max(decision.ChangedIndex, revokedIndex)
		}
	}
}
