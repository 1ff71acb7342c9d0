package manifest

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// A marker is a fact that one run of an owner leaves for later runs. It is stored as an owned item, with its value as the owner.

// The kinds of markers.
const (
	// endedMarker has the ID of a revoked record that does not keep its item from being created again.
	endedMarker = "ended"
	// revokedMarker has the digests of an item that was revoked by hand, and of its reason. It outlasts the revoked record.
	revokedMarker = "revoked"
	// reuseMarker has a subject, and as its value the index of the reuse that an admin has accepted.
	reuseMarker = "reuse"
	// ruleEndMarker has a deny rule, and as its value a digest of the declared validity.
	ruleEndMarker = "rule_end"
)

const markerKeyPrefix, lockKeyPrefix = "marker ", "lock "

func isBookkeepingKey(key string) bool {
	return strings.HasPrefix(key, markerKeyPrefix) || strings.HasPrefix(key, lockKeyPrefix)
}

func newMarkerKey(owner, kind, name string) string {
	return markerKeyPrefix + owner + " " + kind + " " + name
}

// hashValues returns a digest that is valid as an owner. The cluster stores it, so its form must not change.
func hashValues(values ...any) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", values))
	return hex.EncodeToString(digest[:16])
}

// markEnded records, before the plan ends records, that they were not revoked by hand.
func (p *planner) markEnded(records ...Record) {
	for _, record := range records {
		if p.Owner != "" {
			p.markers[newMarkerKey(record.owner, endedMarker, record.ID)] = endedMarker
		}
	}
}

func (s *State) isMarkedEnded(record Record) bool {
	return s.ownersByKey[newMarkerKey(record.owner, endedMarker, record.ID)] != ""
}

// newMarkerCleanupPlan releases the ended markers that a failed run of owner has left on records which it did not end.
// A later revoke by hand would otherwise count as that run's.
func newMarkerCleanupPlan(state *State, owner string) (*Plan, error) {
	p, releases := newPlanner(state, nil, Options{Owner: owner}), map[ownerChange][]string{}
	change := ownerChange{endedMarker, ""}
	for _, records := range state.recordsByKey {
		for _, record := range records {
			if state.isMarkedEnded(record) {
				releases[change] = append(releases[change], newMarkerKey(owner, endedMarker, record.ID))
			}
		}
	}
	p.addOwnerWrites(phaseRelease, releases)
	return p.finishPlan()
}

func hashValidity(rule Item) string {
	values := flattenSpec(rule.Spec)
	return hashValues(values["not_before"], values["expires_at"], values["ttl"])
}

// markDeclaredEnd records the validity of a deny rule that has not ended.
func (p *planner) markDeclaredEnd(rule Item) {
	p.markers[p.getRuleEndKey(rule)] = hashValidity(rule)
}

func (p *planner) getRuleEndKey(rule Item) string {
	return newMarkerKey(p.Owner, ruleEndMarker, rule.GetText("name"))
}

// hasMovedEnd reports whether the file has moved the end of the owner's deny rule into the past. If the rule has expired as it
// was declared, somebody may since have put its name by hand, and that rule's deletion would add access.
func (p *planner) hasMovedEnd(rule Item) bool {
	marked := p.state.ownersByKey[p.getRuleEndKey(rule)]
	return p.state.ownersByKey[rule.GetKey()] == p.Owner && marked != hashValidity(rule) && (marked != "" || p.Prune)
}

// planMarkers must follow every other part of the plan.
func (p *planner) planMarkers() {
	if p.skipsLock = p.state.lacksClock() && p.onlyRemovesAccess(); p.skipsLock {
		return
	}
	// The marker of an undeclared record cannot wait, because the next run may declare its item again.
	lacksEndedMarker := false
	for key, records := range p.state.endedRecordsByKey {
		for _, record := range records {
			if record.isRevoked && !p.withheldRecordIDs[record.ID] {
				p.markEnded(record)
				lacksEndedMarker = lacksEndedMarker || !p.state.isMarkedEnded(record) &&
					!slices.ContainsFunc(p.itemsByKey[key], record.hasSameContent)
			}
		}
	}
	isLive := map[string]bool{}
	for key, records := range p.state.recordsByKey {
		for _, record := range records {
			isLive[record.ID] = true
		}
		if rule := records[0].Item; rule.Kind == DenyRule && p.isUndeclared(key) && !p.Prune {
			p.markers[p.getRuleEndKey(rule)] = p.state.ownersByKey[p.getRuleEndKey(rule)]
		}
	}
	// A run without a difference writes no marker that can wait.
	endedPrefix, isUrgent := newMarkerKey(p.Owner, endedMarker, ""), len(p.Changes) > 0 || lacksEndedMarker
	claims, releases := map[ownerChange][]string{}, map[ownerChange][]string{}
	for key, value := range p.markers {
		if change := (ownerChange{p.state.ownersByKey[key], value}); change.previous != value {
			canWait := strings.HasPrefix(key, endedPrefix) || strings.HasPrefix(key, newMarkerKey(p.Owner, ruleEndMarker, ""))
			claims[change], isUrgent = append(claims[change], key), isUrgent || !canWait
		}
	}
	for key, value := range p.state.ownersByKey {
		if strings.HasPrefix(key, markerKeyPrefix+p.Owner+" ") && p.markers[key] == "" {
			id, isEndedMarker := strings.CutPrefix(key, endedPrefix)
			releases[ownerChange{value, ""}] = append(releases[ownerChange{value, ""}], key)
			isUrgent = isUrgent || !isEndedMarker || isLive[id]
		}
	}
	if isUrgent {
		p.addOwnerWrites(phaseClaim, claims)
		p.addOwnerWrites(phaseRelease, releases)
	}
}
