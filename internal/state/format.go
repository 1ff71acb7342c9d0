package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

// Format is a version of the rules by which entries are applied and stored. Replicas of
// two releases share one log during an upgrade, so newer rules apply only after an entry
// has raised the cluster format. The leader appends it once every node supports them.
type Format uint32

const (
	// Format1 is that of the first release.
	Format1 Format = 1
	// Format2 is that of the second release. docs/contributing/formats.md lists what each format adds.
	Format2 Format = 2
	// Format3 is that of the third release.
	Format3 Format = 3
	// LatestFormat is the newest format that this program can apply.
	LatestFormat Format = model.LatestClusterFormat
)

// DecodeFormat converts a message's field, which the first release does not set.
func DecodeFormat(field uint32) Format { return max(Format(field), Format1) }

// GetClusterFormat returns the format of the state. It never decreases within one history.
func (s *Summary) GetClusterFormat() Format { return DecodeFormat(s.clusterFormat) }

// GetClusterFormat returns the format of the last applied state.
func (m *Machine) GetClusterFormat() Format { return m.GetSummary().GetClusterFormat() }

func (r *storeReader) hasFormat2() bool { return r.summary.GetClusterFormat() >= Format2 }

func (r *storeReader) hasFormat3() bool { return r.summary.GetClusterFormat() >= Format3 }

// format2Operation is an operation of format 1 that has fields or values of format 2.
type format2Operation interface {
	// findFormat2Feature names one that the request uses, or returns "".
	findFormat2Feature() string
}

// format3Operation is an operation of an earlier format that has fields or values of format 3.
type format3Operation interface {
	// findFormat3Feature names one that the request uses, or returns "".
	findFormat3Feature() string
}

// findUnavailableFeature names a feature of write that the cluster format lacks, and the format
// that adds it. The name is empty if there is none.
func (s *Summary) findUnavailableFeature(write *pb.Write) (feature string, required Format) {
	current := s.GetClusterFormat()
	if current == LatestFormat {
		return "", current
	}
	if kind := writekind.GetKind(write); current < Format(kind.MinFormat) {
		return kind.Name, Format(kind.MinFormat)
	}
	op := newOperation(write)
	if op, hasFeatures := op.(format3Operation); hasFeatures && current < Format3 && op.findFormat3Feature() != "" {
		return op.findFormat3Feature(), Format3
	}
	if op, hasFeatures := op.(format2Operation); hasFeatures && current < Format2 {
		return op.findFormat2Feature(), Format2
	}
	return "", current
}

// CheckFormat refuses a valid write that needs a later cluster format. It must also precede the
// proposal: a replica of an earlier release would ignore the fields that it does not know.
func (s *Summary) CheckFormat(write *pb.Write) *apierror.Error {
	return s.checkProposedFormat(write, LatestFormat)
}

// checkProposedFormat is CheckFormat for a write that a replica of proposalFormat validated.
// A value has no meaning that is newer than that replica, so it needs no later format.
func (s *Summary) checkProposedFormat(write *pb.Write, proposalFormat Format) *apierror.Error {
	feature, required := s.findUnavailableFeature(write)
	if feature == "" || max(proposalFormat, Format(writekind.GetKind(write).MinFormat)) < required {
		return nil
	}
	return apierror.New(apierror.FailedPrecondition, "%s needs cluster format %d; upgrade every node first", feature, required)
}
