package history

import (
	"cmp"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// observation is a response that shows an effect to have happened by index.
type observation struct {
	index uint64
	event Event
}

func (o observation) describeEvent() Event { return o.event }

func (o observation) isBefore(other observation) bool {
	return cmp.Or(
		cmp.Compare(o.index, other.index),
		compareCalls(o.event.Call, other.event.Call),
		cmp.Compare(o.event.Description, other.event.Description),
	) < 0
}

// inferGrants attributes grant IDs that no write result contains to writes with unknown outcomes.
func (c *checker) inferGrants() {
	if len(c.pendingGrants) == 0 {
		return
	}
	c.history.reads.scanRecords(func(input *decoder) {
		if read := input.readRead(); read.Grant != nil && c.grantsByID[read.GrantID] == nil {
			c.attributeRead(&read)
		}
	})
	checksByGrantID := map[string][]Check{}
	c.scanChecks(func(check *Check) {
		if check.GrantID != "" && c.grantsByID[check.GrantID] == nil {
			c.inferenceMutex.Lock()
			defer c.inferenceMutex.Unlock()
			checksByGrantID[check.GrantID] = append(checksByGrantID[check.GrantID], *check)
		}
	})
	for _, id := range slices.Sorted(maps.Keys(checksByGrantID)) {
		c.attributeChecks(id, checksByGrantID[id])
	}
}

// attributeRead picks, among the writes that can explain the grant, the one that
// started last, which leaves the less constrained writes for other grants.
func (c *checker) attributeRead(read *Read) {
	createdIndex := read.Grant.GetCreatedIndex()
	var chosen *grant
	for _, g := range c.pendingGrants[read.Grant.GetSubject()] {
		if g.id == "" && g.creation.effect.first <= createdIndex && isIssuedAsRequested(read.Grant, g.pending, g.creation.caller) &&
			(chosen == nil || g.creation.effect.first > chosen.creation.effect.first) {
			chosen = g
		}
	}
	if chosen != nil {
		chosen.id, chosen.terms, chosen.pending = read.Grant.GetGrantId(), getIssuedTerms(read.Grant), nil
		chosen.creation.effect = indexRange{createdIndex, createdIndex}
		c.grantsByID[chosen.id] = chosen
	}
}

// attributeChecks binds id to a pending grant if only one can explain all checks that name it.
func (c *checker) attributeChecks(id string, checks []Check) {
	slices.SortFunc(checks, func(a, b Check) int { return compareCalls(a.Call, b.Call) })
	var candidates []*grant
	for _, g := range c.pendingGrants[checks[0].Subject] {
		contradicts := func(check Check) bool {
			return !g.matchesCheck(&check) || g.creation.Start > check.End+c.frontier.orderError ||
				(g.expiresAt != unknownTime && g.expiresAt != check.ExpiresAt)
		}
		if g.id == "" && !slices.ContainsFunc(checks, contradicts) {
			candidates = append(candidates, g)
		}
	}
	if len(candidates) != 1 {
		c.ambiguousGrants[id] = candidates
		return
	}
	g := candidates[0]
	g.id, g.terms = id, c.getTermsForExpiry(g, checks[0].ExpiresAt)
	c.grantsByID[id] = g
	for _, check := range checks {
		if check.Reason == pb.Reason_ALLOWED {
			g.creation.effect.last = min(g.creation.effect.last, check.Index)
		}
	}
}

// getTermsForExpiry completes the validity of a pending grant from the expiry that a check reported.
func (c *checker) getTermsForExpiry(g *grant, expiresAt Time) terms {
	completed := g.terms
	if g.pending == nil {
		return completed
	}
	completed.expiresAt = expiresAt
	if ttl := g.pending.GetTtl(); ttl != nil {
		completed.notBefore = expiresAt - Time(ttl.AsDuration())
	} else if parent := c.grantsByID[g.creation.target]; parent != nil {
		// A default not_before is the parent's or a floor, and no later interval starts below that floor.
		completed.notBefore = max(completed.notBefore, parent.notBefore)
	}
	return completed
}

// resolveRevocations computes the revoked range of every grant.
func (c *checker) resolveRevocations() {
	c.orphanRevokes = nil
	for _, op := range c.operations {
		if op.kind == revokeOperation && op.effect.first != never && c.grantsByID[op.target] == nil && c.graph.linksByID[op.target] == nil {
			c.orphanRevokes = append(c.orphanRevokes, op)
		}
	}
	for _, g := range c.grants {
		g.parent, g.revoked = c.grantsByID[g.creation.target], indexRange{}
	}
	for _, g := range c.grants {
		c.resolveRevocation(g)
	}
}

func (c *checker) resolveRevocation(g *grant) {
	if g.revoked != (indexRange{}) {
		return
	}
	g.revoked, g.revoker = indexRange{never, never}, nil
	if g.parent != nil {
		c.resolveRevocation(g.parent)
		g.revoked, g.revoker = g.parent.revoked, g.parent.revoker
	} else if g.creation.target != "" {
		// The parent is not identified, so its revocation cannot be ruled out.
		g.revoked.first = g.creation.effect.first
	}
	c.visitRevocations(g, func(op *operation, effect indexRange) {
		g.revoked.first = min(g.revoked.first, effect.first)
		if effect.last < g.revoked.last {
			g.revoked.last, g.revoker = effect.last, op
		}
	})
	if observed, found := c.observedRevocations[g]; found && observed.index <= g.revoked.last {
		g.revoked.last, g.revoker = observed.index, observed
	}
}

// visitRevocations calls visit for each write that may revoke g itself, with the indexes at which it does.
func (c *checker) visitRevocations(g *grant, visit func(*operation, indexRange)) {
	for _, op := range c.revokes[g.id] {
		visit(op, op.effect)
	}
	if g.id == "" {
		for _, op := range c.orphanRevokes {
			visit(op, indexRange{op.effect.first, never})
		}
	}
	c.elevation.visitElevationRevocations(g, visit)
	created := g.creation.effect
	for _, op := range c.subjectRevokes[g.subject] {
		switch {
		case op.effect.first > created.last:
			visit(op, op.effect)
		case op.effect.last >= created.first:
			// Either write may come first: they share a log entry, or an outcome is unknown.
			visit(op, indexRange{max(op.effect.first, created.first), never})
		}
	}
}

// inferRevocations holds later calls to each possible revocation that a response has shown to be real.
func (c *checker) inferRevocations() {
	if !slices.ContainsFunc(c.grants, func(g *grant) bool { return g.revoked.first != g.revoked.last }) {
		return
	}
	observe := func(g *grant, index uint64, call describer) {
		if index < g.revoked.first || index >= g.revoked.last {
			return
		}
		observed := observation{index, call.describeEvent()}
		c.inferenceMutex.Lock()
		defer c.inferenceMutex.Unlock()
		if known, found := c.observedRevocations[g]; !found || observed.isBefore(known) {
			c.observedRevocations[g] = observed
		}
	}
	c.history.reads.scanRecords(func(input *decoder) {
		read := input.readRead()
		if g := c.grantsByID[read.GrantID]; g != nil {
			observe(g, read.Grant.GetRevokedIndex(), &read)
		}
	})
	c.scanChecks(func(check *Check) {
		c.recordAllowedIndex(check)
		c.visitOutrankingGrants(check, func(g *grant, _ pb.Reason) {
			if g.creation.effect.last <= check.Index {
				observe(g, check.Index, check)
			}
		})
	})
	for _, g := range c.grants {
		if observed, found := c.observedRevocations[g]; found {
			c.attributeRevocation(g, observed.index)
		}
	}
	c.resolveRevocations()
}

// recordAllowedIndex updates lastAllowedIndex of the grant that allowed check.
func (c *checker) recordAllowedIndex(check *Check) {
	g := c.grantsByID[check.GrantID]
	if g == nil || check.Reason != pb.Reason_ALLOWED || check.Index < g.revoked.first || check.Index >= g.revoked.last {
		return
	}
	c.inferenceMutex.Lock()
	defer c.inferenceMutex.Unlock()
	g.lastAllowedIndex = max(g.lastAllowedIndex, check.Index)
}

// attributeRevocation narrows the one write that can have revoked g by index, so that its whole cascade is enforced.
func (c *checker) attributeRevocation(g *grant, index uint64) {
	var causes []*operation
	for depth := 0; g != nil && depth <= maxDelegationDepth; g, depth = g.parent, depth+1 {
		if g.parent == nil && g.creation.target != "" {
			return
		}
		c.visitRevocations(g, func(op *operation, effect indexRange) {
			if effect.first <= index && !slices.Contains(causes, op) {
				causes = append(causes, op)
			}
		})
	}
	if len(causes) == 1 {
		causes[0].effect.last = min(causes[0].effect.last, index)
	}
}
