package history

import (
	"math"
	"slices"
)

// shortening is a write that limits the end of an elevation to that of a path, which is between minEnd and maxEnd.
type shortening struct {
	write          *operation
	minEnd, maxEnd Time
}

// getShortenedEnd applies to one end of l the shortenings that follow it: possibly in the lower bound, certainly in the upper.
func (b graphBound) getShortenedEnd(l *link, end linkEnd) Time {
	expiresAt := end.expiresAt
	for _, s := range l.shortenings {
		switch effect := s.write.effect; {
		case b.isLower && effect.first <= max(b.index, b.lastIndex) && effect.last >= end.write.effect.first:
			expiresAt = min(expiresAt, s.minEnd)
		case !b.isLower && effect.last <= b.index && effect.first > end.write.effect.last:
			expiresAt = min(expiresAt, s.maxEnd)
		}
	}
	return expiresAt
}

// mayBeShortenedTo reports whether a shortening may have given l an end from earliest through latest.
func (l *link) mayBeShortenedTo(earliest, latest Time) bool {
	return slices.ContainsFunc(l.shortenings, func(s shortening) bool { return s.minEnd <= latest && earliest <= s.maxEnd })
}

// findPathEnd returns the end of the longest lasting path from member to one of groups
// that is valid from floor on in each of bounds. It returns floor if there is none.
func (g *graph) findPathEnd(member grantee, groups []string, floor Time, bounds ...graphBound) Time {
	for pathEnd := floor; ; {
		nextEnd := Time(math.MaxInt64)
		reached := g.appendGroups([]grantee{member}, func(l *link) bool {
			for _, end := range l.ends {
				if end.expiresAt > pathEnd {
					nextEnd = min(nextEnd, end.expiresAt)
				}
			}
			return !slices.ContainsFunc(bounds, func(b graphBound) bool {
				b.earliest, b.latest = floor, pathEnd
				return !b.isValid(l)
			})
		})
		if !slices.ContainsFunc(reached, func(r grantee) bool { return slices.Contains(groups, r.group) }) {
			return pathEnd
		}
		pathEnd = nextEnd
	}
}
