package index

// Besides the chains of its grantee, a group's grant is in two kinds of trees that span all groups. Index.groupPatterns
// has one for each pattern, of the first link of each grant. Once a pattern has had two grants at a time,
// Index.groupChains has one for each of its actions and action sets.

// anyGranteeHash takes the place of the grantee's hash in Index.groupChains.
const anyGranteeHash = 1

func (x *Index) attachGroupTables() {
	x.groupPatterns.attachTable(x, tableGroupPatterns, typicalGrantBytes, func(tree reference) uint64 {
		return x.hasher.hashGrantPattern(x.arena.getLink(x.arena.getFirstLink(tree)).getGrant())
	})
	x.groupChains.attachTable(x, tableGroupChains, typicalGrantBytes, func(tree reference) uint64 {
		first := x.arena.getLink(x.arena.getFirstLink(tree))
		return x.hashLink(anyGranteeHash, x.hasher.hashGrantPattern(first.getGrant()), first)
	})
}

func (x *Index) findGroupPattern(grant *storedGrant, patternHash uint64) reference {
	return x.groupPatterns.findEntry(patternHash, func(tree reference) bool {
		return x.arena.getLink(x.arena.getFirstLink(tree)).getGrant().hasPatternOf(grant)
	})
}

func (x *Index) findGroupChain(member *link, hash uint64) reference {
	return x.groupChains.findEntry(hash, func(tree reference) bool {
		first := x.arena.getLink(x.arena.getFirstLink(tree))
		return first.name == member.name && first.getGrant().hasPatternOf(member.getGrant())
	})
}

// addGroupGrant enters a group's new grant in the trees that span all groups.
func (x *Index) addGroupGrant(ref reference) {
	if !x.hasGroupGrants.Load() {
		x.hasGroupGrants.Store(true)
	}
	grant := x.arena.getGrant(ref)
	patternHash := x.hasher.hashGrantPattern(grant)
	old := x.findGroupPattern(grant, patternHash)
	if old != 0 {
		if !x.hasGroupChains(old, patternHash) {
			x.editGroupChains(getGrantReference(old), patternHash, appendLink)
		}
		x.editGroupChains(ref, patternHash, appendLink)
	}
	// A reader that finds several grants here finds their chains too.
	x.groupPatterns.editTree(patternHash, old, getLinkReference(ref, 0), appendLink)
}

// editGroupGrant applies edit to the trees that span all groups and have a published grant.
func (x *Index) editGroupGrant(ref reference, patternHash uint64, edit treeEdit) {
	old := x.findGroupPattern(x.arena.getGrant(ref), patternHash)
	if x.hasGroupChains(old, patternHash) {
		x.editGroupChains(ref, patternHash, edit)
	}
	x.groupPatterns.editTree(patternHash, old, getLinkReference(ref, 0), edit)
}

// hasGroupChains takes a tree of groupPatterns.
func (x *Index) hasGroupChains(tree reference, patternHash uint64) bool {
	only := x.arena.getLink(tree)
	return x.arena.getNode(tree) != nil || x.findGroupChain(only, x.hashLink(anyGranteeHash, patternHash, only)) != 0
}

func (x *Index) editGroupChains(ref reference, patternHash uint64, edit treeEdit) {
	for distance := range int(x.arena.getGrant(ref).linkCount) {
		member := getLinkReference(ref, distance)
		hash := x.hashLink(anyGranteeHash, patternHash, x.arena.getLink(member))
		x.groupChains.editTree(hash, x.findGroupChain(x.arena.getLink(member), hash), member, edit)
	}
}
