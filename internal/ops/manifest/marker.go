package manifest

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"polaris.example/grantd/internal/state/entity"
)

// A marker is a fact that one run of an owner leaves for later runs. It is stored as an owned item, with its value as the owner.

// The kinds of markers, beside those of package entity.
const (
	// revokedMarker has the digests of an item that was revoked by hand, and of its reason. It outlasts the revoked record.
	revokedMarker = "revoked"
	// createdMarker has the digests of a role or an entitlement, and of a declaration with which it has existed.
	createdMarker = "created"
	// reuseMarker has a subject, and as its value the index of the reuse that an admin has accepted.
	reuseMarker = "reuse"
	// ruleEndMarker has a deny rule, and as its value a digest of the declared validity.
	ruleEndMarker = "rule_end"
)

func isBookkeepingKey(key string) bool {
	return strings.HasPrefix(key, entity.MarkerKeyPrefix) || strings.HasPrefix(key, entity.LockKeyPrefix)
}

// hashValues returns a digest that is valid as an owner. The cluster stores it, so its form must not change.
func hashValues(values ...any) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", values))
	return hex.EncodeToString(digest[:16])
}

func (s *State) isMarkedEnded(record Record) bool {
	return s.ownersByKey[entity.NewMarkerKey(record.owner, entity.EndedMarker, record.ID)] != ""
}

// listEndedMarkerKeys takes records that the plan ends. They need a marker while a replica of version 0.5.0, which lists no causes,
// can answer. It follows the revocation, because it would otherwise hide a revocation by hand after a killed run.
func (s *State) listEndedMarkerKeys(records ...Record) (keys []string) {
	for _, record := range records {
		if !s.hasFormat6() && !s.isMarkedEnded(record) {
			keys = append(keys, entity.NewMarkerKey(record.owner, entity.EndedMarker, record.ID))
		}
	}
	return keys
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
	return entity.NewMarkerKey(p.Owner, ruleEndMarker, rule.GetText("name"))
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
		clear(p.endedMarkerKeys) // The cluster can store none without a clock.
		if p.state.hasFormat6() {
			creationTracker{p}.planMarkerReleases()
		}
		return
	}
	creationTracker{p}.planCreatedMarkers()
	// The marker of an undeclared record cannot wait, because the next run may declare its item again.
	lacksEndedMarker := false
	for key, records := range p.state.endedRecordsByKey {
		for _, record := range records {
			// Before format 6, the next run can ask a replica that lists no cause.
			if (record.isRevokedByOthers() || record.isRevoked && !p.state.hasFormat6()) && !p.withheldRecordIDs[record.ID] {
				p.markers[entity.NewMarkerKey(p.Owner, entity.EndedMarker, record.ID)] = entity.EndedMarker
				lacksEndedMarker = lacksEndedMarker || !p.state.isMarkedEnded(record) &&
					!slices.ContainsFunc(p.itemsByKey[key], record.hasSameContent)
			}
		}
	}
	for key, records := range p.state.recordsByKey {
		if rule := records[0].Item; rule.Kind == DenyRule && p.isUndeclared(key) && !p.Prune {
			p.markers[p.getRuleEndKey(rule)] = p.state.ownersByKey[p.getRuleEndKey(rule)]
		}
	}
	// A run without a difference writes no marker that can wait.
	endedPrefix, isUrgent := entity.NewMarkerKey(p.Owner, entity.EndedMarker, ""), len(p.Changes) > 0 || lacksEndedMarker
	claims, releases := map[ownerChange][]string{}, map[ownerChange][]string{}
	for key, value := range p.markers {
		if change := (ownerChange{p.state.ownersByKey[key], value}); change.previous != value {
			canWait := strings.HasPrefix(key, endedPrefix) || strings.HasPrefix(key, entity.NewMarkerKey(p.Owner, ruleEndMarker, ""))
			claims[change], isUrgent = append(claims[change], key), isUrgent || !canWait
		}
	}
	for key, value := range p.state.ownersByKey {
		if strings.HasPrefix(key, entity.MarkerKeyPrefix+p.Owner+" ") && p.markers[key] == "" {
			releases[ownerChange{value, ""}] = append(releases[ownerChange{value, ""}], key)
			isUrgent = isUrgent || !strings.HasPrefix(key, endedPrefix)
		}
	}
	if isUrgent {
		p.addOwnerWrites(phaseClaim, claims)
		p.addOwnerWrites(phaseRelease, releases)
	}
	endedKeys := slices.Concat(slices.Collect(maps.Values(p.endedMarkerKeys))...)
	p.addOwnerWrites(phaseRelease, map[ownerChange][]string{{"", entity.EndedMarker}: endedKeys})
}
