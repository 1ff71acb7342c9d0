package index

import (
	"sync/atomic"

	"polaris.example/grantd/internal/model"
)

// storedGrant is a grant or a membership in the arena. Its block holds the references of
// its path and its held names, one link per action, this struct, and from rootOffset on the root of its pattern.
type storedGrant struct {
	sequence  uint64
	notBefore model.Time
	// expiry is the end of the validity or, if negative, minus the reference of the newest renewal.
	expiry          atomic.Int64
	revocation      atomic.Uint64 // See revocation.go.
	salt            uint32
	subject, parent reference
	// These two belong to the writer.
	nextExpiring, previousExpiring reference
	rootLength                     uint16
	linkCount, pathLength          uint8
	requestedCount                 uint8
	flags                          grantFlags
	// useCount is 1 until the grant is removed, plus 1 for each grant that has it as its parent or
	// on its path. Index.excessUses has what does not fit. It belongs to the writer.
	useCount uint8
}

type grantFlags uint8

const (
	flagSubtree grantFlags = 1 << iota
	flagWildcards
	flagMembership
	// flagActionSets is set if the grant or one of its ancestors names action sets.
	flagActionSets
	// flagOwnCondition is set if the grant names a condition, and flagConditions if it or one of its ancestors does.
	flagOwnCondition
	flagConditions

	patternFlags = flagSubtree | flagWildcards
)

// link stands for a grant under one of its actions or action sets, or for a membership under its group.
type link struct {
	name reference
	// packed holds the low bucketHashBits of the chain's hash, and above them the
	// number of links between this one and its grant.
	packed uint32
}

func (g *storedGrant) getID() model.ID { return model.IDFromParts(g.sequence, g.salt) }

func (g *storedGrant) getCreatedIndex() uint64 { return g.sequence >> model.PositionBits }

func (g *storedGrant) hasFlag(flag grantFlags) bool { return g.flags&flag != 0 }

func (g *storedGrant) getShape() model.Shape {
	shape := model.Pattern{Text: g.getRoot(), HasWildcards: g.hasFlag(flagWildcards)}.GetShape()
	shape.IsSubtree = g.hasFlag(flagSubtree)
	return shape
}

// getPath returns the memberships that a delegation depends on.
func (g *storedGrant) getPath() []reference { return g.getReferences()[:g.pathLength] }

// getRequestedNames returns the actions and the action sets that bound the links of a delegation, if it named a set.
func (g *storedGrant) getRequestedNames() []reference { return g.getHeldNames()[:g.requestedCount] }

// getConditions returns the grant's own condition, if it has one.
func (g *storedGrant) getConditions() []reference { return g.getHeldNames()[g.requestedCount:] }

// getHeldNames returns the requested names, and then the condition.
func (g *storedGrant) getHeldNames() []reference { return g.getReferences()[g.pathLength:] }

// getPrefixWords returns the number of words in a block that precede its storedGrant.
func getPrefixWords(linkCount, referenceCount int) int { return linkCount + (referenceCount+1)/2 }

// getLinkReference returns the link that has distance other links between it and its grant.
func getLinkReference(grant reference, distance int) reference { return grant - reference(distance+1) }

// getGrantReference takes the link at distance 0.
func getGrantReference(firstLink reference) reference { return firstLink + 1 }

// grantTable finds grants and memberships by ID.
type grantTable struct {
	entries table
	hasher  *hasher
}

func (t *grantTable) attachGrants(x *Index) {
	t.hasher = &x.hasher
	t.entries.attachTable(x, tableGrants, uintptr(rootOffset), func(ref reference) uint64 {
		return t.hasher.hashSequence(x.arena.getGrant(ref).sequence)
	})
}

func (t *grantTable) findSequence(sequence uint64) reference {
	return t.entries.findEntry(t.hasher.hashSequence(sequence), func(ref reference) bool {
		return t.entries.arena.getGrant(ref).sequence == sequence
	})
}

func (t *grantTable) findID(id model.ID) reference {
	if ref := t.findSequence(id.GetSequence()); ref != 0 && t.entries.arena.getGrant(ref).salt == id.GetSalt() {
		return ref
	}
	return 0
}
