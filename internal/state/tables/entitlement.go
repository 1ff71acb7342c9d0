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
	byName map[string]entity.Entitlement
	// countsByAuthor has the lowercase subjects of the authors.
	countsByAuthor map[string]int
}

func (s entitlementSet) addEntitlement(definition *pb.Entitlement) {
	id, _ := entity.EntitlementIDKind.ParseID(definition.GetEntitlementId())
	s.countAuthor(s.byID[id], -1)
	s.countAuthor(entity.Entitlement{ID: id, Entitlement: definition}, 1)
	s.byID[id] = entity.Entitlement{ID: id, Entitlement: definition}
	s.byName[definition.GetName()] = entity.Entitlement{ID: id, Entitlement: definition}
}

func (s entitlementSet) countAuthor(source entity.Entitlement, increment int) {
	if source.GetIssuer() != nil {
		author := model.LowercaseASCII(source.ResolveAuthor().Subject)
		if s.countsByAuthor[author] += increment; s.countsByAuthor[author] == 0 {
			delete(s.countsByAuthor, author)
		}
	}
}

// IsAuthorInAnyCase reports whether an entitlement has a letter case of subject as its author.
func (s *Summary) IsAuthorInAnyCase(subject string) bool {
	return s.entitlements.countsByAuthor[model.LowercaseASCII(subject)] > 0
}

// FindEntitlement takes an ID or a name.
func (s *Summary) FindEntitlement(reference string) (result entity.Entitlement, exists bool) {
	if id, isID := entity.EntitlementIDKind.ParseID(reference); isID {
		result, exists = s.entitlements.byID[id]
	} else {
		result, exists = s.entitlements.byName[reference]
	}
	return result, exists
}

func (l loader) loadEntitlements() entitlementSet {
	set := entitlementSet{
		byID: map[model.ID]entity.Entitlement{}, byName: map[string]entity.Entitlement{}, countsByAuthor: map[string]int{},
	}
	l.scanPrefix([]byte{keyspace.PrefixEntitlement}, func(key, value []byte) bool {
		definition := &pb.Entitlement{}
		isDecoded := l.decodeValue(key, value, definition)
		set.addEntitlement(definition)
		return isDecoded
	})
	return set
}

// EntitlementWriter changes entitlements, in the store and in the summary.
type EntitlementWriter struct{ transaction *Transaction }

// getMutableEntitlements copies the set at most once for each transaction.
func (w EntitlementWriter) getMutableEntitlements() entitlementSet {
	t := w.transaction
	if shared := t.Summary.entitlements; !t.ownsEntitlements {
		t.Summary.entitlements = entitlementSet{
			byID: maps.Clone(shared.byID), byName: maps.Clone(shared.byName), countsByAuthor: maps.Clone(shared.countsByAuthor),
		}
		t.ownsEntitlements = true
		t.Meter.CountSteps(len(shared.byID))
	}
	return t.Summary.entitlements
}

// GetEntitlementCount counts the entitlements that are not revoked.
func (s *Summary) GetEntitlementCount() int { return len(s.entitlements.byID) }

// WalkEntitlements yields the entitlements in an order that differs between replicas, so the caller must sort its result.
func (s *Summary) WalkEntitlements() iter.Seq[entity.Entitlement] {
	return maps.Values(s.entitlements.byID)
}

// DeleteEntitlement removes the definition. The caller revokes its root.
func (w EntitlementWriter) DeleteEntitlement(target entity.Entitlement) {
	entitlements := w.getMutableEntitlements()
	entitlements.countAuthor(entitlements.byID[target.ID], -1)
	delete(entitlements.byID, target.ID)
	delete(entitlements.byName, target.Name)
	w.transaction.deleteKey(newEntitlementKey(target.Name))
}

// PutEntitlement creates or replaces a definition, which must not be modified afterwards.
func (w EntitlementWriter) PutEntitlement(definition *pb.Entitlement) {
	w.getMutableEntitlements().addEntitlement(definition)
	w.transaction.putValue(newEntitlementKey(definition.Name), definition)
}
