package index

import (
	"math"
	"slices"

	"polaris.example/grantd/internal/model"
)

// Verifier compares an index that has no writer with the stored state. Each goroutine needs its own.
type Verifier struct {
	reader reader
	// names collects the expected names of one record.
	names Batch
	// LiveCount counts the matched records that are not revoked.
	LiveCount int
}

// NewVerifier returns a Verifier of the latest state of x.
func (x *Index) NewVerifier() *Verifier {
	return &Verifier{reader: newReader(x, model.Horizon{Index: math.MaxUint64}, model.Interval{}), names: Batch{index: x}}
}

// MatchRecord reports whether checks find record, with its fields and its revocation.
func (v *Verifier) MatchRecord(record *model.Record, isSubjectRevoked bool) bool {
	r, x := &v.reader, v.reader.index
	ref, isRevoked := x.grants.findID(record.ID), isSubjectRevoked || record.RevokedIndex != 0
	var buffer [8]reference
	dependencies := buffer[:0]
	if !record.Parent.IsZero() {
		dependencies = append(dependencies, x.grants.findID(record.Parent))
		for _, id := range record.Path {
			dependencies = append(dependencies, x.grants.findID(id))
		}
	}
	if slices.Contains(dependencies, 0) {
		// A rebuild would drop the record.
		return ref == 0 || r.resolveRevocation(x.arena.getGrant(ref)) != neverRevoked
	}
	if ref == 0 {
		return false
	}
	grant := x.arena.getGrant(ref)
	for _, dependency := range dependencies {
		isRevoked = isRevoked || r.resolveRevocation(x.arena.getGrant(dependency)) != neverRevoked
	}
	if len(dependencies) == 0 {
		dependencies = append(dependencies, 0)
	}
	if grant.parent != dependencies[0] || !slices.Equal(grant.getPath(), dependencies[1:]) ||
		isRevoked != (r.resolveRevocation(grant) != neverRevoked) {
		return false
	}
	if !isRevoked {
		v.LiveCount++
	}
	return v.matchFields(grant, record) && v.isReachable(grant)
}

func (v *Verifier) matchFields(grant *storedGrant, record *model.Record) bool {
	x := v.reader.index
	v.names.reset()
	root, flags := splitResource(record)
	flags |= v.names.appendLinkNames(record)
	requestedNames := v.names.copyRequestedNames(record)
	if len(requestedNames) > 0 || grant.parent != 0 && x.arena.getGrant(grant.parent).hasFlag(flagActionSets) {
		flags |= flagActionSets
	}
	hasName := func(ref reference, expected hashedText) bool { return ref == x.findName(expected.text, expected.hash) }
	links := grant.getLinks()
	if len(links) != len(v.names.actions) {
		return false
	}
	for distance, action := range v.names.actions {
		if !hasName(links[len(links)-1-distance].name, action.hashedText) {
			return false
		}
	}
	return grant.flags == flags && grant.getRoot() == root && hasName(grant.subject, v.names.copyText("", record.Subject)) &&
		grant.notBefore == record.NotBefore && x.arena.getLatestExpiry(grant) == max(record.ExpiresAt, 0) &&
		slices.EqualFunc(grant.getRequestedNames(), requestedNames, hasName)
}

// isReachable reports whether grant is in the chain of each of its actions, or in the edge to its group.
func (v *Verifier) isReachable(grant *storedGrant) bool {
	x, links := v.reader.index, grant.getLinks()
	isInTree := func(tree reference) (isFound bool) {
		x.arena.walkTree(tree, grant.sequence, func(first *storedGrant) bool {
			isFound = first == grant
			return false
		})
		return isFound
	}
	if grant.hasFlag(flagMembership) {
		return isInTree(x.arena.findEdge(grant.subject, links[0].name).memberships)
	}
	granteeHash, patternHash := x.arena.getName(grant.subject).hash, x.hasher.hashGrantPattern(grant)
	for position := range links {
		if member := &links[position]; !isInTree(x.findChain(member, x.hashLink(granteeHash, patternHash, member))) {
			return false
		}
	}
	return true
}

// MatchActionSet reports whether the last version of a set has exactly the actions of expected.
func (v *Verifier) MatchActionSet(expected model.ActionSet) bool {
	r := &v.reader
	ref := r.findName(actionSetPrefix + expected.Name)
	if ref == 0 {
		return false
	}
	var actions []string
	var previous reference
	r.arena.getActionSet(ref).changes.walkElements(r.arena, func(change *actionChange) bool {
		if change.action != previous && change.isAdded {
			actions = append(actions, r.arena.getName(change.action).getText())
		}
		previous = change.action
		return true
	})
	slices.Sort(actions)
	return slices.Equal(actions, removeDuplicates(expected.Actions))
}

// MatchSuspension reports whether the last SetSuspension had through.
func (v *Verifier) MatchSuspension(through model.ID) bool {
	return v.reader.suspension.throughSequence == through.GetSequence()
}

// CountLiveRecords counts the records of the index that are not revoked, and expire after reclaimTime.
func (v *Verifier) CountLiveRecords(reclaimTime model.Time) (count int) {
	blocks, entries := v.reader.arena, &v.reader.index.grants.entries
	for number := range entries.bucketCount.Load() {
		for b := entries.getBucket(number); b != nil; b = entries.getOverflow(b) {
			for slot := range b.entries {
				if ref := reference(b.entries[slot].Load()); ref != 0 && blocks.getLatestExpiry(blocks.getGrant(ref)) > reclaimTime &&
					v.reader.resolveRevocation(blocks.getGrant(ref)) == neverRevoked {
					count++
				}
			}
		}
	}
	return count
}
