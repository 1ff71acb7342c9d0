package entity

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// MaxBundleSize bounds the resources of an entitlement, and so the grants that one write creates or revokes.
const MaxBundleSize = 16

// Scope is a message that names resources and actions.
type Scope interface {
	GetResource() string
	GetActions() []string
}

// Bundle is an entitlement or an access request. Its first part is in the fields that version 0.1.0 has.
type Bundle interface {
	Scope
	GetHasWildcards() bool
	GetAdditionalResources() []*pb.ResourceAccess
}

// NewPart returns one part of a Bundle.
func NewPart(pattern model.Pattern, actions []string) *pb.ResourceAccess {
	return &pb.ResourceAccess{Resource: pattern.Text, HasWildcards: pattern.HasWildcards, Actions: actions}
}

// GetPartPattern returns the resources that part covers.
func GetPartPattern(part *pb.ResourceAccess) model.Pattern {
	return model.Pattern{Text: part.Resource, HasWildcards: part.HasWildcards}
}

// joinParts returns a copy of the first part, followed by the others themselves.
func joinParts(b Bundle) []*pb.ResourceAccess {
	first := &pb.ResourceAccess{Resource: b.GetResource(), HasWildcards: b.GetHasWildcards(), Actions: b.GetActions()}
	return append([]*pb.ResourceAccess{first}, b.GetAdditionalResources()...)
}
