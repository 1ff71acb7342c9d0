package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

// format2Operation is an operation of format 1 that has fields or values of format 2.
type format2Operation interface {
	// FindFormat2Feature names one that the request uses, or returns "".
	FindFormat2Feature() string
}

// format3Operation is an operation of an earlier format that has fields or values of format 3.
type format3Operation interface {
	// FindFormat3Feature names one that the request uses, or returns "".
	FindFormat3Feature() string
}

// format4Operation is an operation of an earlier format that has fields or values of format 4.
type format4Operation interface {
	// FindFormat4Feature names one that the request uses, or returns "".
	FindFormat4Feature() string
}

// format5Operation is an operation of an earlier format that has fields or values of format 5.
type format5Operation interface {
	// FindFormat5Feature names one that the request uses, or returns "".
	FindFormat5Feature() string
}

// format6Operation is an operation of an earlier format that has fields or values of format 6.
type format6Operation interface {
	// FindFormat6Feature names one that the request uses, or returns "".
	FindFormat6Feature() string
}

// findUnavailableFeature names a feature of write that the cluster format lacks, and the format
// that adds it. The name is empty if there is none.
func findUnavailableFeature(s *tables.Summary, write *pb.Write) (feature string, required migration.Format) {
	current := s.GetClusterFormat()
	if current == migration.LatestFormat {
		return "", current
	}
	if kind := writekind.GetKind(write); current < migration.Format(kind.MinFormat) {
		return kind.Name, migration.Format(kind.MinFormat)
	}
	if write.Fence != nil && current < migration.Format6 {
		return fenceField, migration.Format6
	}
	op := newOperation(write)
	if op, hasFeatures := op.(format6Operation); hasFeatures && current < migration.Format6 && op.FindFormat6Feature() != "" {
		return op.FindFormat6Feature(), migration.Format6
	}
	if op, hasFeatures := op.(format5Operation); hasFeatures && current < migration.Format5 && op.FindFormat5Feature() != "" {
		return op.FindFormat5Feature(), migration.Format5
	}
	if op, hasFeatures := op.(format4Operation); hasFeatures && current < migration.Format4 && op.FindFormat4Feature() != "" {
		return op.FindFormat4Feature(), migration.Format4
	}
	if op, hasFeatures := op.(format3Operation); hasFeatures && current < migration.Format3 && op.FindFormat3Feature() != "" {
		return op.FindFormat3Feature(), migration.Format3
	}
	if op, hasFeatures := op.(format2Operation); hasFeatures && current < migration.Format2 {
		return op.FindFormat2Feature(), migration.Format2
	}
	return "", current
}

// CheckFormat refuses a valid write that needs a later cluster format. It must also precede the
// proposal: a replica of an earlier release would ignore the fields that it does not know.
func CheckFormat(s *tables.Summary, write *pb.Write) *apierror.Error {
	return checkProposedFormat(s, write, migration.LatestFormat)
}

// checkProposedFormat is CheckFormat for a write that a replica of ProposalFormat validated.
// A value has no meaning that is newer than that replica, so it needs no later format.
func checkProposedFormat(s *tables.Summary, write *pb.Write, proposalFormat migration.Format) *apierror.Error {
	feature, required := findUnavailableFeature(s, write)
	if feature == "" || max(proposalFormat, migration.Format(writekind.GetKind(write).MinFormat)) < required {
		return nil
	}
	return apierror.New(apierror.FailedPrecondition, "%s needs cluster format %d; upgrade every node first", feature, required)
}
