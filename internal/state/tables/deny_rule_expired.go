package tables

import (
	"encoding/binary"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
)

const (
	// savedRuleSlotCount is twice the limit of unexpired rules, all of which one step of the clocks can end.
	savedRuleSlotCount = 8192
	// maxSavedRuleCount bounds the rules that one write saves.
	maxSavedRuleCount = 64
)

// savedRuleCountKey has, in the field changed_index of a rule, the number of rules that were ever saved.
var savedRuleCountKey = []byte{keyspace.PrefixMetadata, 'N'}

// newSavedRuleKey returns the slot of the saved rule with the given number, in a ring buffer.
func newSavedRuleKey(number uint64) []byte {
	return binary.BigEndian.AppendUint16(slices.Clone(savedRuleCountKey), uint16(number%savedRuleSlotCount))
}

// DeleteExpiredDenyRules deletes rules that have expired by the floor. It saves them for a restore that lowers the floor.
func (w DenyRuleWriter) DeleteExpiredDenyRules() {
	t := w.transaction
	if w.getUsage().RuleCount == len(t.Summary.denyRules) {
		return
	}
	if !t.HasRule(migration.ExpiredDenyRulesAreSaved) {
		w.DeleteDenyRules(t.Summary.HasDenyRuleExpired)
		return
	}
	var counter pb.DenyRule
	t.getValue(savedRuleCountKey, &counter)
	number := counter.ChangedIndex
	w.DeleteDenyRules(func(rule *pb.DenyRule) bool {
		if !t.Summary.HasDenyRuleExpired(rule) || number == counter.ChangedIndex+maxSavedRuleCount {
			return false
		}
		t.putValue(newSavedRuleKey(number), rule)
		number++
		return true
	})
	if number > counter.ChangedIndex {
		t.putValue(savedRuleCountKey, &pb.DenyRule{ChangedIndex: number})
	}
}
