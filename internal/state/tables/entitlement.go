package tables

import (
	"iter"
	"maps"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
)

// entitlementSet is immutable once it is part of a published Summary.
type entitlementSet struct {
	byID   map[model.ID]entity.Entitlement
	ByName map[string]entity.Entitlement
}

func (s entitlementSet) addEntitlement(definition *pb.Entitlement) {
	id, _ := entity.EntitlementIDKind.ParseID(definition.GetEntitlementId())
	s.byID[id] = entity.Entitlement{ID: id, Entitlement: definition}
	s.ByName[definition.GetName()] = entity.Entitlement{ID: id, Entitlement: definition}
}

// CountEntitlementsByCreator visits every entitlement, and counts that work.
func (v *View) CountEntitlementsByCreator(creator string) (count int) {
	v.Meter.CountSteps(v.Summary.GetEntitlementCount())
	for _, candidate := range v.Summary.Entitlements.byID {
		if candidate.Creator == creator {
			count++
		}
	}
	return count
}

// FindEntitlement takes an ID or a name.
func (s *Summary) FindEntitlement(reference string) (result entity.Entitlement, exists bool) {
	if id, isID := entity.EntitlementIDKind.ParseID(reference); isID {
		result, exists = s.Entitlements.byID[id]
	} else {
		result, exists = s.Entitlements.ByName[reference]
	}
	return result, exists
}

func (l loader) loadEntitlements() entitlementSet {
	set := entitlementSet{byID: map[model.ID]entity.Entitlement{}, ByName: map[string]entity.Entitlement{}}
	l.scanPrefix([]byte{keyspace.PrefixEntitlement}, func(key, value []byte) bool {
		definition := &pb.Entitlement{}
		isDecoded := l.decodeValue(key, value, definition)
		set.addEntitlement(definition)
		return isDecoded
	})
	return set
}

// getMutableEntitlements copies the set at most once for each transaction.
func (t *Transaction) getMutableEntitlements() entitlementSet {
	if shared := t.Summary.Entitlements; !t.ownsEntitlements {
		t.Summary.Entitlements = entitlementSet{byID: maps.Clone(shared.byID), ByName: maps.Clone(shared.ByName)}
		t.ownsEntitlements = true
		t.Meter.CountSteps(len(shared.byID))
	}
	return t.Summary.Entitlements
}

// GetEntitlementCount counts the entitlements that are not revoked.
func (s *Summary) GetEntitlementCount() int { return len(s.Entitlements.byID) }

// WalkEntitlements yields the entitlements in an order that differs between replicas, so the caller must sort its result.
func (s *Summary) WalkEntitlements() iter.Seq[entity.Entitlement] {
	return maps.Values(s.Entitlements.byID)
}

// DeleteEntitlement removes the definition. The caller revokes its root.
func (t *Transaction) DeleteEntitlement(target entity.Entitlement) {
	entitlements := t.getMutableEntitlements()
	delete(entitlements.byID, target.ID)
	delete(entitlements.ByName, target.Name)
	t.deleteKey(newEntitlementKey(target.Name))
}

// PutEntitlement creates or replaces a definition, which must not be modified afterwards.
func (t *Transaction) PutEntitlement(definition *pb.Entitlement) {
	t.getMutableEntitlements().addEntitlement(definition)
	t.putValue(newEntitlementKey(definition.Name), definition)
}
