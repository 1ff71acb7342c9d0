package tables

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
)

// denyRuleHistory is what the audit log shows of the deny rules.
type denyRuleHistory struct {
	// versionsByName has the last put or deletion of each rule. A deletion has only Name and ChangedIndex.
	versionsByName map[string]*pb.DenyRule
	// isWrittenAfterFloor has the names whose last version follows the new floor.
	isWrittenAfterFloor map[string]bool
	// indexesBySet has, for each action of a set, the last index of a put of the set with that action.
	indexesBySet map[string]map[string]uint64
}

func (w RestoreWriter) readDenyRuleHistory(floor model.Time) denyRuleHistory {
	h := denyRuleHistory{map[string]*pb.DenyRule{}, map[string]bool{}, map[string]map[string]uint64{}}
	log := w.transaction.NewAuditReader(auditlog.NoArchive{})
	log.ScanSecurityRecords(func(record *pb.AuditRecord, recordFloor model.Time) {
		for _, call := range record.GetCalls() {
			for _, event := range call.GetEvents() {
				if version := newDenyRuleVersion(record, call, event); version != nil {
					h.versionsByName[version.Name], h.isWrittenAfterFloor[version.Name] = version, recordFloor > floor
				} else if put := event.GetWrite().GetPutActionSet(); put != nil && event.ErrorReason == "" {
					h.addSetActions(put, record.Index)
				}
			}
		}
	})
	w.transaction.SetError(log.GetError())
	return h
}

func (h denyRuleHistory) addSetActions(put *pb.ActionSetRequest, index uint64) {
	if h.indexesBySet[put.Name] == nil {
		h.indexesBySet[put.Name] = map[string]uint64{}
	}
	for _, action := range put.Actions {
		h.indexesBySet[put.Name][action] = index
	}
}

// newDenyRuleVersion returns nil unless event has put or deleted a rule.
func newDenyRuleVersion(record *pb.AuditRecord, call *pb.AuditCall, event *pb.AuditEvent) *pb.DenyRule {
	change, put := event.GetChange(), event.GetWrite().GetPutDenyRule()
	switch change.GetKind() {
	case pb.Change_DENY_RULE_DELETED:
		return &pb.DenyRule{Name: event.GetWrite().GetDeleteDenyRule().GetName(), ChangedIndex: record.Index}
	case pb.Change_DENY_RULE_PUT:
		rule := &pb.DenyRule{
			Name: put.GetName(), Resource: put.GetResource(), Actions: change.Actions, ActionSets: change.ActionSets,
			ExceptGroups: model.CanonicalizeActions(put.GetExceptGroups()), ExpiresAt: change.ExpiresAt,
			Issuer: call.GetCaller().GetSubject(), Reason: put.GetReason(), ChangedIndex: record.Index,
		}
		if model.TimeFromProto(put.GetNotBefore()) > model.TimeFromProto(record.TimeFloor) {
			rule.NotBefore = put.GetNotBefore()
		}
		return rule
	default:
		return nil
	}
}

// restoreDenyRules precedes the lowering of the floor to floor. It stores each rule that ends after floor
// as it would be if the wrong time had not ended it.
func (w RestoreWriter) restoreDenyRules(floor, presentTime model.Time) {
	t, history := w.transaction, w.readDenyRuleHistory(floor)
	rulesByName := maps.Clone(history.versionsByName)
	t.scanRange(getKeyAfter(savedRuleCountKey), []byte{savedRuleCountKey[0], savedRuleCountKey[1] + 1}, func(key, value []byte) bool {
		saved := &pb.DenyRule{}
		isDecoded := t.decodeValue(key, value, saved)
		if saved.ChangedIndex > rulesByName[saved.Name].GetChangedIndex() {
			rulesByName[saved.Name] = saved
		}
		if model.TimeFromProto(saved.ExpiresAt) > floor {
			t.deleteKey(slices.Clone(key)) // Otherwise another restore could undo a later deletion of the rule.
		}
		return isDecoded
	})
	// Only an expiry deletes a rule without a record.
	maps.DeleteFunc(rulesByName, func(_ string, rule *pb.DenyRule) bool { return !t.Summary.HasDenyRuleExpired(rule) })
	for _, rule := range t.Summary.denyRules {
		rulesByName[rule.Name] = rule
	}
	for _, name := range slices.Sorted(maps.Keys(rulesByName)) {
		rule := proto.CloneOf(rulesByName[name])
		if model.TimeFromProto(rule.ExpiresAt) <= floor {
			continue
		}
		if t.Summary.HasDenyRuleExpired(rule) {
			w.applyMissedChanges(rule, history)
		}
		// A rule that has started must not wait for its start again, unless that start was set by a correct clock and is still ahead.
		if start := model.TimeFromProto(rule.NotBefore); start <= t.Summary.Floor && (start <= presentTime || history.isWrittenAfterFloor[name]) {
			rule.NotBefore = nil
		}
		t.DenyRules.storeRule(name, rule)
	}
}

// applyMissedChanges gives rule the changes of action sets and groups that skipped it while it counted as expired.
func (w RestoreWriter) applyMissedChanges(rule *pb.DenyRule, history denyRuleHistory) {
	t := w.transaction
	putIndex := history.versionsByName[rule.Name].GetChangedIndex() // 0 if the put precedes all audit records.
	for _, set := range rule.ActionSets {
		for action, index := range history.indexesBySet[set] {
			if index >= putIndex {
				rule.Actions = append(rule.Actions, action)
			}
		}
	}
	rule.Actions = model.CanonicalizeActions(t.ActionSets.ExpandActions(rule.Actions, rule.ActionSets))
	rule.ExceptGroups = slices.DeleteFunc(rule.ExceptGroups, func(name string) bool {
		group := t.Groups.GetGroup(name)
		return group.CreatedIndex == 0 || group.DeletedIndex != 0 || group.CreatedIndex > rule.ChangedIndex
	})
}
