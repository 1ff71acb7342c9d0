package index

import (
	"math"
	"strings"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
)

// name is an interned subject, action, group key or action set key. Its text follows it in
// the arena. A groupNode precedes that of a group, and an actionSet that of an action set.
type name struct {
	// The first three fields belong to the writer.
	unrevokedUntil model.Time // The latest expiry of grants that may have no subject revocation yet.
	useCount       uint32
	hasDelegated   bool

	isGroup    bool
	textLength uint16
	// patternLengths[class] has bit n%32 set if the grantee ever had a chain of that class on an exact path of
	// n bytes, and bit 32+n%32 for a subtree whose root has n bytes. templates has the patterns with wildcards.
	patternLengths [classCount]atomic.Uint64
	templates      sortedList[template]
	// edges has the groups that the grantee has stored memberships of.
	edges       sortedList[edge]
	revocations sortedList[subjectRevocation]
	hash        uint32
}

// getNamePrefixWords returns the number of words in a block that precede its name.
func getNamePrefixWords(text string) reference {
	if _, isGroup := model.ParseGroupKey(text); isGroup {
		return groupWords
	}
	if isActionSetKey(text) {
		return actionSetWords
	}
	if strings.HasPrefix(text, conditionPrefix) {
		return conditionHeadWords
	}
	return 0
}

func getNameBlockBytes(text string) int {
	return int(getNamePrefixWords(text))*wordBytes + nameBytes + len(text)
}

func (x *Index) findName(text string, hash uint64) reference {
	return x.names.findEntry(hash, func(ref reference) bool { return x.arena.getName(ref).getText() == text })
}

// acquireName interns text, which is not empty, and counts one use of it.
func (x *Index) acquireName(text string, hash uint64) reference {
	ref := x.findName(text, hash)
	if ref == 0 {
		ref = x.arena.AllocateBlock(getNameBlockBytes(text)) + getNamePrefixWords(text)
		created := x.arena.getName(ref)
		created.textLength, created.hash, created.unrevokedUntil = uint16(len(text)), uint32(hash), math.MinInt64
		created.setText(text)
		if _, created.isGroup = model.ParseGroupKey(text); created.isGroup {
			x.arena.getGroup(ref).initializeGroup(text)
		}
		x.names.insertEntry(hash, ref)
	}
	x.arena.editName(ref).useCount++
	return ref
}

// releaseName ends one use of a name, and removes the name with its last use.
func (x *Index) releaseName(ref reference) {
	released := x.arena.editName(ref)
	released.useCount--
	if released.useCount > 0 {
		return
	}
	if released.isGroup && x.arena.getGroup(ref).isQueued {
		released.useCount, x.arena.editGroup(ref).isReleased = 1, true
		return
	}
	x.names.replaceEntry(ref, 0)
	released.revocations.retireList(&x.arena)
	x.arena.RetireBlock(ref-getNamePrefixWords(released.getText()), getNameBlockBytes(released.getText()))
}
