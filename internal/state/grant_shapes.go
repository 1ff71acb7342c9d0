package state

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// A check probes once for each shape of a holder's patterns with wildcards, so their number is limited.
// Delegations have a lower limit, so that they cannot use up what a root grant or an access request needs.
const maxIssuedShapeCount, maxDelegatedShapeCount = 128, 64

// maxShapeCountPerIssuer keeps one delegator or scoped issuer from using up the shapes of another subject.
const maxShapeCountPerIssuer = 16

func newShapesKey(l listing) []byte { return append([]byte{prefixShapes}, l[1:]...) }

// getShapes returns the shapes that a holder's retained grants may have.
func (t grantTable) getShapes(l listing) *wire.StoredShapes {
	stored, ended := &wire.StoredShapes{}, getLastEndedBucket(t.summary.Floor.Add(-model.RetryWindow))
	t.getValue(newShapesKey(l), stored)
	stored.Shapes = slices.DeleteFunc(stored.Shapes, func(shape *wire.StoredShapes_Shape) bool { return bucket(shape.Bucket) <= ended })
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

// checkShape refuses a pattern whose shape is new to a holder that has maxCount.
func (t grantTable) checkShape(holder string, pattern model.Pattern, maxCount int) *apierror.Error {
	if !pattern.HasWildcards {
		return nil
	}
	if stored := t.getShapes(
		newListing(listingOfShapes, holder),
	); len(stored.Shapes) < maxCount ||
		findOrAddShape(stored, pattern).Bucket != 0 {
		return nil
	}
	return apierror.NewForField(apierror.LimitExceeded, "resource",
		`%s would be a new shape (the number of segments and the positions of "*") for %s, whose grants have the limit of %d shapes`,
		model.Quote(pattern.Text), quoteHolder(holder), maxCount)
}

// checkIssuerShape refuses a pattern whose shape is new to a holder that has maxShapeCountPerIssuer from the caller. An admin is exempt.
func (w grantWriter) checkIssuerShape(holder string, pattern model.Pattern) *apierror.Error {
	if !pattern.HasWildcards || w.summary.Access.HasRole(w.caller, access.RoleAdmin) {
		return nil
	}
	stored, shapeCount := w.grants.getShapes(newListing(listingOfShapes, holder)), 0
	for _, shape := range stored.Shapes {
		if shape.Issuer == w.caller.GetSubject() {
			shapeCount++
		}
	}
	if shapeCount < maxShapeCountPerIssuer || findOrAddShape(stored, pattern).Bucket != 0 {
		return nil
	}
	return apierror.NewForField(apierror.LimitExceeded, "resource",
		`%s would be a new shape (the number of segments and the positions of "*") for %s, which has the limit of %d shapes from %s`,
		model.Quote(pattern.Text), quoteHolder(holder), maxShapeCountPerIssuer, model.Quote(w.caller.GetSubject()))
}

// recordShape counts the shape of a grant for as long as its bucket is retained.
func (w grantWriter) recordShape(g storedGrant) {
	if !g.HasWildcards {
		return
	}
	w.meter.CountSteps(stepsPerSegment * strings.Count(g.Resource, "/"))
	l := newListing(listingOfShapes, g.Subject)
	stored := w.grants.getShapes(l)
	if shape := findOrAddShape(stored, g.getPattern()); shape.Bucket < g.Bucket {
		shape.Bucket, shape.Issuer = g.Bucket, g.Issuer
		w.putValue(newShapesKey(l), stored)
		w.putKey(newListingKey(bucket(g.Bucket), l, model.ID{}))
	}
}

// deleteEndedShapes deletes a holder's shapes unless one is still retained.
func (s sweeper) deleteEndedShapes(l listing) {
	if len(s.grants.getShapes(l).Shapes) == 0 {
		s.deleteKey(newShapesKey(l))
	}
}
