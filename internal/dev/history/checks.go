package history

import (
	"fmt"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// verifyCheck reports at most one violation.
func (c *checker) verifyCheck(check *Check) {
	findFault := c.findFaultInCheck
	if strings.HasPrefix(check.Resource, GraphPrefix) {
		findFault = c.findFaultInGraphCheck
	}
	if found := findFault(check, c.frontier.getBefore(check.Start)); found != nil {
		c.addViolation(found.kind, found.summary, check, found.context...)
	}
}

// findFaultInCheck requires that the named grant justifies the reason, no other grant outranks it, and the interval is correct.
func (c *checker) findFaultInCheck(check *Check, before releaseProof) *finding {
	found := c.findFaultInNamedGrant(check, before)
	if found == nil || found.kind == WrongReason {
		if outranking := c.findOutrankingGrant(check, before); outranking != nil {
			found = outranking
		}
	}
	if found == nil && !c.isReasonPossible(check) {
		found = newFinding(WrongReason, "no matching grant gives the reason at the check's index")
	}
	if found == nil {
		found = c.findFaultInInterval(check)
	}
	return found
}

// finding is a violation that lacks only the verified call.
type finding struct {
	kind    Kind
	summary string
	context []describer
}

func newFinding(kind Kind, summary string, context ...describer) *finding {
	return &finding{kind, summary, context}
}

func getKindForReason(reason pb.Reason) Kind {
	switch reason {
	case pb.Reason_ALLOWED:
		return WrongAllow
	case pb.Reason_VALIDITY_UNCERTAIN:
		return NeedlessUncertainty
	default:
		return WrongReason
	}
}

func (c *checker) findFaultInInterval(check *Check) *finding {
	kind := WrongInterval
	if check.Reason == pb.Reason_VALIDITY_UNCERTAIN {
		kind = NeedlessUncertainty
	}
	switch {
	case check.Earliest > check.Latest || check.Latest < check.Start-c.clockError || check.Earliest > check.End+c.clockError:
		return newFinding(kind, "the interval does not contain true time")
	case check.Latest-check.Earliest > Time(c.history.options.MaxUncertainty+c.history.baselineLagByCall[check.Call]),
		check.Latest > check.End+c.clockError+Time(c.history.options.MaxUncertainty):
		return newFinding(kind, fmt.Sprintf("the interval is wider than max_clock_uncertainty (%s)", c.history.options.MaxUncertainty))
	}
	return nil
}

func (c *checker) findFaultInNamedGrant(check *Check, before releaseProof) *finding {
	if check.Reason == pb.Reason_NO_GRANT && check.GrantID == "" {
		return nil
	}
	if g := c.grantsByID[check.GrantID]; g != nil {
		return c.findFaultInGrant(check, before, g, &g.terms)
	}
	found := newFinding(UnexplainedGrant, "no write explains the named grant")
	if check.Reason == pb.Reason_ALLOWED {
		found.kind = WrongAllow
	}
	for _, g := range c.ambiguousGrants[check.GrantID] {
		completed := c.getTermsForExpiry(g, check.ExpiresAt)
		if found = c.findFaultInGrant(check, before, g, &completed); found == nil {
			break
		}
	}
	return found
}

// findFaultInGrant returns nil if g, with the given terms, can give the check's reason.
func (c *checker) findFaultInGrant(check *Check, before releaseProof, g *grant, granted *terms) *finding {
	kind := getKindForReason(check.Reason)
	switch {
	case !granted.matchesCheck(check):
		return newFinding(kind, "the named grant does not match the check", g.creation)
	case granted.expiresAt != check.ExpiresAt:
		return newFinding(kind, "expires_at differs from that of the named grant", g.creation)
	case g.creation.Start > check.End+c.frontier.orderError:
		return newFinding(kind, "the named grant was requested after the check ended", g.creation)
	case check.Reason == pb.Reason_ALLOWED:
		return c.findFaultInAllow(check, before, g, granted)
	case getPrecedence(check.Reason) == getPrecedence(pb.Reason_EXPIRED) && c.getKnownFloor(check.Index) >= granted.expiresAt+retention:
		return newFinding(kind, "the floor is past the retention of the named grant", g.creation)
	case check.Reason == pb.Reason_REVOKED:
		if !c.isRevocable(g, check) {
			return newFinding(kind, "nothing had revoked the named grant", g.creation)
		}
	case granted.getReasonByTime(check.Earliest, check.Latest) != check.Reason:
		return newFinding(kind, "the reason is not true of the named grant in the interval", g.creation)
	case check.Reason != pb.Reason_EXPIRED && g.revoked.last <= max(check.Index, before.index):
		return newFinding(kind, "the named grant was revoked", g.creation, g.revoker)
	}
	return nil
}

// isRevocable reports whether a revocation of g can be visible to the check. A
// denial's reason holds at its index, but the grant that it names may be from a
// later index that the replica had applied, so the bound here is real time.
func (c *checker) isRevocable(g *grant, check *Check) bool {
	isRevocable := g.revoked.first <= check.Index
	for depth := 0; !isRevocable && g != nil && depth <= maxDelegationDepth; g, depth = g.parent, depth+1 {
		c.visitRevocations(g, func(op *operation, _ indexRange) {
			isRevocable = isRevocable || op.Start <= check.End+c.frontier.orderError
		})
	}
	return isRevocable
}

// isReasonPossible reports whether some grant, not necessarily the named one, gives a denial's reason at its index.
// Otherwise the check shows a write that a later check could miss.
func (c *checker) isReasonPossible(check *Check) bool {
	if check.Reason == pb.Reason_ALLOWED || check.Reason == pb.Reason_NO_GRANT {
		return true
	}
	isPossible, precedence := false, getPrecedence(check.Reason)
	c.visitMatchingGrants(check, func(g *grant) {
		isPossible = isPossible || g.creation.effect.first <= check.Index && (g.id == "" ||
			getPrecedence(g.getReasonByTime(check.Earliest, check.Latest)) == precedence ||
			g.revoked.first <= check.Index && getPrecedence(pb.Reason_REVOKED) == precedence)
	})
	return isPossible
}

func (c *checker) findFaultInAllow(check *Check, before releaseProof, g *grant, granted *terms) *finding {
	switch {
	case g.revoked.last <= check.Index:
		return newFinding(WrongAllow, "the grant was revoked at the check's index", g.creation, g.revoker)
	case g.revoked.last <= before.index:
		return newFinding(WrongAllow, "the revocation was visible before the check started", g.creation, g.revoker, before)
	case g.creation.effect.first > check.Index:
		return newFinding(WrongAllow, "the grant did not exist at the check's index", g.creation)
	case check.Start-c.clockError >= granted.expiresAt || check.End+c.clockError < granted.notBefore:
		return newFinding(WrongAllow, "true time is outside the grant's validity", g.creation)
	case granted.getReasonByTime(check.Earliest, check.Latest) != pb.Reason_ALLOWED:
		return newFinding(WrongAllow, "the interval is not within the grant's validity", g.creation)
	}
	return nil
}

// findOutrankingGrant looks for a grant that certainly gives a higher reason, at the check's index or at the frontier.
func (c *checker) findOutrankingGrant(check *Check, before releaseProof) *finding {
	var found *finding
	c.visitOutrankingGrants(check, func(g *grant, reason pb.Reason) {
		for _, position := range [...]releaseProof{{}, before} {
			index := max(check.Index, position.index)
			if g.creation.effect.last > index || (found != nil && found.kind == WrongRefusal) {
				continue
			}
			expected, kind := reason, WrongReason
			if g.revoked.first <= index {
				if check.Latest >= c.getRetentionEnd(g) {
					continue
				}
				expected = pb.Reason_REVOKED
			}
			if expected == pb.Reason_ALLOWED {
				kind = WrongRefusal
			}
			if getPrecedence(expected) > getPrecedence(check.Reason) {
				found = newFinding(kind, fmt.Sprintf("a matching grant gives %s at index %d", expected, index), g.creation, position)
				return
			}
		}
	})
	return found
}

// visitOutrankingGrants calls visit for each identified and matching grant
// that, unless revoked, is certainly retained and gives a higher reason than the check did.
func (c *checker) visitOutrankingGrants(check *Check, visit func(*grant, pb.Reason)) {
	if check.Reason == pb.Reason_ALLOWED {
		return
	}
	c.visitMatchingGrants(check, func(g *grant) {
		reason := g.getReasonByTime(check.Earliest, check.Latest)
		if g.id != "" && check.Latest < g.expiresAt+retention && getPrecedence(reason) > getPrecedence(check.Reason) {
			visit(g, reason)
		}
	})
}

func (c *checker) visitMatchingGrants(check *Check, visit func(*grant)) {
	visitKey := func(resource string) {
		for g := c.grantsByKey[grantKey{check.Subject, resource}]; g != nil; g = g.sameKey {
			if g.coversAction(check.Action) {
				visit(g)
			}
		}
	}
	visitKey(check.Resource)
	visitKey("**")
	pattern := make([]byte, 0, 128)
	for end := range len(check.Resource) + 1 {
		if end == len(check.Resource) || check.Resource[end] == '/' {
			pattern = append(append(pattern[:0], check.Resource[:end]...), "/**"...)
			visitKey(string(pattern))
		}
	}
}

// verifyReads compares each grant that was read back with the writes.
func (c *checker) verifyReads() {
	c.history.reads.scanRecords(func(input *decoder) {
		read := input.readRead()
		c.report.ReadCount++
		if found := c.findFaultInRead(&read); found != nil {
			c.addViolation(found.kind, found.summary, &read, found.context...)
		}
	})
}

func (c *checker) findFaultInRead(read *Read) *finding {
	g := c.grantsByID[read.GrantID]
	if read.Grant == nil {
		if g != nil && c.isRetained(g, read.Call) {
			return newFinding(LostWrite, "a grant that had taken effect is not found", g.creation)
		}
		return nil
	}
	if strings.HasPrefix(read.Grant.GetResource(), GraphPrefix) {
		return c.findFaultInGraphRead(read)
	}
	if g == nil {
		return newFinding(UnexplainedGrant, "no write explains the grant, or one write created two")
	}
	actual, revokedIndex := getIssuedTerms(read.Grant), read.Grant.GetRevokedIndex()
	switch {
	case !actual.isEqual(&g.terms) || read.Grant.GetCreatedIndex() != g.creation.effect.last ||
		read.Grant.GetParentGrantId() != g.creation.target:
		return newFinding(WrongRead, "the grant differs from the write's result", g.creation)
	case revokedIndex == 0 && g.revoked.last <= c.frontier.getBefore(read.Start).index:
		return newFinding(LostWrite, "a revocation that had taken effect is missing", g.creation, g.revoker)
	case revokedIndex != 0 && (revokedIndex < g.revoked.first || revokedIndex > g.revoked.last):
		return newFinding(WrongRead, "no write explains revoked_index", g.creation, g.revoker)
	}
	return nil
}
