package tables

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A check probes once for each shape of a grantee's patterns with wildcards, so their number is limited.
// Delegations have a lower limit, so that they cannot use up what a root grant or an access request needs.
const (
	MaxIssuedShapeCount    = 128
	MaxDelegatedShapeCount = 64
)

// MaxShapeCountPerIssuer keeps one delegator or scoped issuer from using up the shapes of another subject.
const MaxShapeCountPerIssuer = 16

// Checks probe an ended shape, whose grants are all revoked or expired, until the purge an hour later.
// So only this many are exempt from the limit of a grantee, and from that of one issuer.
const (
	MaxEndedShapeCount          = 256
	MaxEndedShapeCountPerIssuer = 2 * MaxShapeCountPerIssuer
)

// maxRecordedGrantCount bounds the IDs that one shape stores. A shape with more live grants counts until their expiry or their purge.
const maxRecordedGrantCount = 16

func newShapesKey(l keyspace.Listing) []byte { return append([]byte{keyspace.PrefixShapes}, l[1:]...) }

// getShapes returns the shapes that a grantee's retained grants may have.
func (t GrantTable) getShapes(l keyspace.Listing) *wire.StoredShapes {
	stored := &wire.StoredShapes{}
	ended := keyspace.GetLastEndedBucket(t.view.Summary.Floor.Add(-model.RetryWindow))
	t.view.getValue(newShapesKey(l), stored)
	stored.Shapes = slices.DeleteFunc(stored.Shapes,
		func(shape *wire.StoredShapes_Shape) bool { return keyspace.Bucket(shape.Bucket) <= ended })
	return stored
}

// findOrAddShape returns the element for pattern. A new one has the bucket 0.
func findOrAddShape(stored *wire.StoredShapes, pattern model.Pattern) *wire.StoredShapes_Shape {
	shape := pattern.GetShape()
	for _, other := range stored.Shapes {
		if other.Wildcards == shape.Wildcards && other.SegmentCount == uint32(shape.SegmentCount) && other.Subtree == shape.IsSubtree {
			return other
		}
	}
	added := &wire.StoredShapes_Shape{Wildcards: shape.Wildcards, SegmentCount: uint32(shape.SegmentCount), Subtree: shape.IsSubtree}
	stored.Shapes = append(stored.Shapes, added)
	return added
}

// CheckShape refuses a pattern whose shape is new to a grantee that has maxCount.
func (t GrantTable) CheckShape(grantee string, pattern model.Pattern, maxCount int) *apierror.Error {
	if !pattern.HasWildcards {
		return nil
	}
	stored := t.getShapes(keyspace.NewListing(keyspace.ListingOfShapes, grantee))
	if len(stored.Shapes) < maxCount || len(stored.Shapes)-t.countExemptShapes(stored) < maxCount ||
		findOrAddShape(stored, pattern).Bucket != 0 {
		return nil
	}
	return apierror.NewForField(apierror.LimitExceeded, "resource",
		`%s would be a new shape (the number of segments and the positions of "*") for %s, whose grants have the limit of %d shapes`,
		model.Quote(pattern.Text), entity.QuoteGrantee(grantee), maxCount)
}

// countExemptShapes counts, up to MaxDelegatedShapeCount, the shapes of suspended issuers, and adds the other ended ones.
func (t GrantTable) countExemptShapes(stored *wire.StoredShapes) (count int) {
	for _, shape := range stored.Shapes {
		if t.view.HasRule(migration.SuspendedShapesAreExempt) && t.view.Summary.Access.IsSuspendedInAnyCase(shape.Issuer) {
			count++
		}
	}
	hasActiveIssuer := func(shape *wire.StoredShapes_Shape) bool {
		return !t.view.Summary.Access.IsSuspendedInAnyCase(shape.Issuer)
	}
	return min(count, MaxDelegatedShapeCount) + min(t.countEndedShapes(stored, hasActiveIssuer), MaxEndedShapeCount)
}

// countEndedShapes counts the shapes that isIncluded accepts and that are known to have no live grant.
func (t GrantTable) countEndedShapes(stored *wire.StoredShapes, isIncluded func(*wire.StoredShapes_Shape) bool) (count int) {
	for _, shape := range stored.Shapes {
		if isIncluded(shape) && t.hasShapeEnded(shape) {
			count++
		}
	}
	return count
}

// hasShapeEnded judges a shape without a list of its grants by its bucket, which bounds their expiries.
func (t GrantTable) hasShapeEnded(shape *wire.StoredShapes_Shape) bool {
	if len(shape.GrantKeys) == 0 {
		return t.view.HasRule(migration.ExpiredShapesAreExempt) &&
			keyspace.Bucket(shape.Bucket) <= keyspace.GetLastEndedBucket(t.view.Summary.Floor)
	}
	return !slices.ContainsFunc(shape.GrantKeys, t.isLiveKey)
}

// isLiveKey reports whether the grant with the ID in key is neither revoked nor expired.
func (t GrantTable) isLiveKey(key []byte) bool {
	id := model.IDFromKey(key)
	if t.GetRevokedIndex(id) != 0 {
		return false
	}
	g, exists := t.FindGrant(id)
	return exists && g.GetValidity().ExpiresAt > t.view.Summary.Floor
}

// recordGrantKey adds id to the grants of shape, unless an earlier one is not recorded.
func (t GrantTable) recordGrantKey(shape *wire.StoredShapes_Shape, id model.ID) {
	if shape.Bucket != 0 && len(shape.GrantKeys) == 0 {
		return
	}
	if len(shape.GrantKeys) == maxRecordedGrantCount {
		shape.GrantKeys = slices.DeleteFunc(shape.GrantKeys, func(key []byte) bool { return !t.isLiveKey(key) })
	}
	if shape.GrantKeys = append(shape.GrantKeys, id.AppendKey(nil)); len(shape.GrantKeys) > maxRecordedGrantCount {
		shape.GrantKeys = nil
	}
}

// CheckIssuerShape refuses a pattern whose shape is new to a grantee that has MaxShapeCountPerIssuer from the caller. An admin is exempt.
func (t GrantTable) CheckIssuerShape(caller *wire.Caller, grantee string, pattern model.Pattern) *apierror.Error {
	if !pattern.HasWildcards || t.view.Summary.Access.IsAuthorized(caller, access.ExceedIssuerLimits, access.Cluster) {
		return nil
	}
	stored, shapeCount := t.getShapes(keyspace.NewListing(keyspace.ListingOfShapes, grantee)), 0
	for _, shape := range stored.Shapes {
		if shape.Issuer == caller.GetSubject() {
			shapeCount++
		}
	}
	if shapeCount >= MaxShapeCountPerIssuer {
		isOwn := func(shape *wire.StoredShapes_Shape) bool { return shape.Issuer == caller.GetSubject() }
		shapeCount -= min(t.countEndedShapes(stored, isOwn), MaxEndedShapeCountPerIssuer)
	}
	if shapeCount < MaxShapeCountPerIssuer || findOrAddShape(stored, pattern).Bucket != 0 {
		return nil
	}
	return apierror.NewForField(apierror.LimitExceeded, "resource",
		`%s would be a new shape (the number of segments and the positions of "*") for %s, which has the limit of %d shapes from %s`,
		model.Quote(pattern.Text), entity.QuoteGrantee(grantee), MaxShapeCountPerIssuer, model.Quote(caller.GetSubject()))
}

// recordShape counts the shape of a grant for as long as its bucket is retained.
// isNew is false for a renewal.
func (w GrantWriter) recordShape(g entity.Grant, isNew bool) {
	t := w.transaction
	if !g.HasWildcards {
		return
	}
	t.Meter.CountSteps(metering.StepsPerSegment * strings.Count(g.Resource, "/"))
	l := keyspace.NewListing(keyspace.ListingOfShapes, g.Subject)
	stored := w.getShapes(l)
	shape := findOrAddShape(stored, g.GetPattern())
	isCounted, isLater := isNew && t.HasRule(migration.ShapesAreCounted) &&
		(shape.Bucket == 0 || shape.GrantCount > 0), shape.Bucket < g.Bucket
	if isCounted {
		shape.GrantCount++
		if t.HasRule(migration.EndedShapesAreExempt) {
			w.recordGrantKey(shape, g.ID)
		}
	}
	if isLater {
		shape.Bucket, shape.Issuer = g.Bucket, g.Issuer
		t.putKey(newListingKey(keyspace.Bucket(g.Bucket), l, model.ID{}))
	}
	if isCounted || isLater {
		t.putValue(newShapesKey(l), stored)
	}
}

// releaseShape accompanies the purge of g, and frees its shape if no other grant has it.
func (w GrantWriter) releaseShape(g entity.Grant) {
	if !g.HasWildcards || !w.transaction.HasRule(migration.ShapesAreCounted) {
		return
	}
	l := keyspace.NewListing(keyspace.ListingOfShapes, g.Subject)
	stored := w.getShapes(l)
	shape := findOrAddShape(stored, g.GetPattern())
	if shape.GrantCount == 0 {
		return
	}
	if shape.GrantCount--; shape.GrantCount == 0 {
		stored.Shapes = slices.DeleteFunc(stored.Shapes, func(other *wire.StoredShapes_Shape) bool { return other == shape })
	}
	w.transaction.putValue(newShapesKey(l), stored)
}

// deleteEndedShapes deletes a grantee's shapes unless one is still retained.
func (s sweeper) deleteEndedShapes(l keyspace.Listing) {
	if len(s.Grants.getShapes(l).Shapes) == 0 {
		s.deleteKey(newShapesKey(l))
	}
}
