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

// groupGrantWriter changes Index.groupPatterns and Index.groupChains.
type groupGrantWriter struct{ *Index }

func (w groupGrantWriter) findGroupPattern(grant *storedGrant, patternHash uint64) reference {
	return w.groupPatterns.findEntry(patternHash, func(tree reference) bool {
		return w.arena.getLink(w.arena.getFirstLink(tree)).getGrant().hasPatternOf(grant)
	})
}

func (w groupGrantWriter) findGroupChain(member *link, hash uint64) reference {
	return w.groupChains.findEntry(hash, func(tree reference) bool {
		first := w.arena.getLink(w.arena.getFirstLink(tree))
		return first.name == member.name && first.getGrant().hasPatternOf(member.getGrant())
	})
}

// addGroupGrant enters a group's new grant in the trees that span all groups.
func (w groupGrantWriter) addGroupGrant(ref reference) {
	if !w.hasGroupGrants.Load() {
		w.hasGroupGrants.Store(true)
	}
	grant := w.arena.getGrant(ref)
	patternHash := w.hasher.hashGrantPattern(grant)
	old := w.findGroupPattern(grant, patternHash)
	if old != 0 {
		if !w.hasGroupChains(old, patternHash) {
			w.editGroupChains(getGrantReference(old), patternHash, appendLink)
		}
		w.editGroupChains(ref, patternHash, appendLink)
	}
	// A reader that finds several grants here finds their chains too.
	w.groupPatterns.editTree(patternHash, old, getLinkReference(ref, 0), appendLink)
}

// editGroupGrant applies edit to the trees that span all groups and have a published grant.
func (w groupGrantWriter) editGroupGrant(ref reference, patternHash uint64, edit treeEdit) {
	old := w.findGroupPattern(w.arena.getGrant(ref), patternHash)
	if w.hasGroupChains(old, patternHash) {
		w.editGroupChains(ref, patternHash, edit)
	}
	w.groupPatterns.editTree(patternHash, old, getLinkReference(ref, 0), edit)
}

// hasGroupChains takes a tree of groupPatterns.
func (w groupGrantWriter) hasGroupChains(tree reference, patternHash uint64) bool {
	only := w.arena.getLink(tree)
	return w.arena.getNode(tree) != nil || w.findGroupChain(only, w.hashLink(anyGranteeHash, patternHash, only)) != 0
}

func (w groupGrantWriter) editGroupChains(ref reference, patternHash uint64, edit treeEdit) {
	for distance := range int(w.arena.getGrant(ref).linkCount) {
		member := getLinkReference(ref, distance)
		hash := w.hashLink(anyGranteeHash, patternHash, w.arena.getLink(member))
		w.groupChains.editTree(hash, w.findGroupChain(w.arena.getLink(member), hash), member, edit)
	}
}
