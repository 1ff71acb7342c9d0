package index

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// Batch collects grants for AddBatch. While an index is being loaded, different
// goroutines may fill different batches, also while others are being added.
type Batch struct {
	index         *Index
	allocateBlock func(size int) reference
	additions     []addition
	// The additions refer to parts of actions and texts, which stay intact when either grows.
	actions []addedAction
	texts   []byte
	// prefetches is empty between the steps of a stage.
	prefetches allocator.PrefetchQueue
}

// addition is a filled block, and what the stages need beside it.
type addition struct {
	grant   reference
	parent  model.ID
	path    []model.ID
	idHash  uint64
	subject hashedText
	// actions has one element for each link, by distance.
	actions   []addedAction
	heldNames []hashedText
	// isDropped is set if the parent or a membership of the path is missing.
	isDropped bool
}

type hashedText struct {
	text string
	hash uint64
}

type addedAction struct {
	hashedText
	chainHash uint64
}

// NewBatch returns an empty batch. Each takes chunks of the arena for itself, so reuse it.
func (x *Index) NewBatch() *Batch {
	var unused allocator.Block
	return &Batch{index: x, allocateBlock: func(size int) reference { return x.arena.AllocatePrivateBlock(&unused, size) }}
}

// Append writes the fields of a new block that depend on record alone. The rules
// of Index.Add apply. It retains none of record's strings.
func (b *Batch) Append(record *model.Record) {
	x, firstAction := b.index, len(b.actions)
	flags := b.appendLinkNames(record)
	actions := b.actions[firstAction:]
	root, isSubtree := model.Pattern{Text: record.Resource}.SplitRoot()
	if isSubtree {
		flags |= flagSubtree
	}
	if record.HasWildcards && model.NewPattern(root).HasWildcards {
		flags |= flagWildcards
	}
	heldNames := b.copyRequestedNames(record)
	requestedCount := len(heldNames)
	if requestedCount > 0 {
		flags |= flagActionSets
	}
	if record.Condition != "" {
		flags, heldNames = flags|flagOwnCondition|flagConditions, append(heldNames, b.copyText(conditionPrefix, record.Condition))
	}
	prefixWords := getPrefixWords(len(actions), len(record.Path)+len(heldNames))
	ref := b.allocateBlock(prefixWords*wordBytes+rootOffset+len(root)) + reference(prefixWords)
	grant := x.arena.getGrant(ref)
	grant.sequence, grant.salt, grant.notBefore = record.ID.GetSequence(), record.ID.GetSalt(), record.NotBefore
	grant.rootLength, grant.linkCount, grant.pathLength, grant.flags = uint16(len(root)), uint8(len(actions)), uint8(len(record.Path)), flags
	grant.requestedCount, grant.useCount = uint8(requestedCount), 1
	copy(grant.getRootBytes(), root)
	if record.RenewedIndex != 0 {
		x.arena.pushRenewal(grant, b.allocateBlock(renewalBytes), record.RenewedIndex, record.ExpiresAt)
	} else {
		grant.expiry.Store(int64(max(record.ExpiresAt, 0)))
	}
	if record.RevokedIndex != 0 {
		grant.revocation.Store(stateRevoked | record.RevokedIndex)
	}

	subject, patternHash := b.copyText("", record.Subject), x.hasher.hashGrantPattern(grant)
	for distance := range actions {
		chainHash := hashChain(uint32(subject.hash), patternHash, x.hasher.hashAction(actions[distance].text))
		x.arena.getLink(getLinkReference(ref, distance)).packed = uint32(distance)<<bucketHashBits | uint32(chainHash)&(1<<bucketHashBits-1)
		actions[distance].chainHash = chainHash
	}
	b.additions = append(b.additions, addition{
		grant: ref, parent: record.Parent, path: slices.Clone(record.Path),
		idHash: x.hasher.hashSequence(grant.sequence), subject: subject, actions: actions, heldNames: heldNames,
	})
}

// appendLinkNames appends to b.actions the name of each link of a record, and returns the flags that they imply.
func (b *Batch) appendLinkNames(record *model.Record) (flags grantFlags) {
	appendNames := func(prefix string, names ...string) {
		for _, text := range names {
			b.actions = append(b.actions, addedAction{hashedText: b.copyText(prefix, text)})
		}
	}
	switch {
	case record.MemberOf != "":
		appendNames(model.GetGroupKey(""), record.MemberOf)
		return flagMembership
	case slices.Contains(record.Actions, model.AllActions):
		appendNames("", model.AllActions)
		return 0
	case len(record.ActionSets) > 0:
		appendNames(actionSetPrefix, removeDuplicates(record.ActionSets)...)
		flags = flagActionSets
	}
	appendNames("", removeDuplicates(record.Actions)...)
	return flags
}

func (b *Batch) copyRequestedNames(record *model.Record) (names []hashedText) {
	for _, action := range record.RequestedActions {
		names = append(names, b.copyText("", action))
	}
	for _, set := range record.RequestedActionSets {
		names = append(names, b.copyText(actionSetPrefix, set))
	}
	return names
}

func (b *Batch) copyText(prefix, text string) hashedText {
	start := len(b.texts)
	b.texts = append(append(b.texts, prefix...), text...)
	copied := aliasAsString(b.texts[start:])
	return hashedText{copied, b.index.hasher.hashText(copied)}
}

func (b *Batch) reset() {
	b.additions, b.actions, b.texts = b.additions[:0], b.actions[:0], b.texts[:0]
}

// removeDuplicates allocates only if actions is not canonical.
func removeDuplicates(actions []string) []string {
	for position := 1; position < len(actions); position++ {
		if actions[position-1] >= actions[position] {
			return model.CanonicalizeActions(actions)
		}
	}
	return actions
}
