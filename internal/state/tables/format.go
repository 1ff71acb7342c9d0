package tables

import "polaris.example/grantd/internal/model"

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
	// Format4 is that of the fourth release.
	Format4 Format = 4
	// LatestFormat is the newest format that this program can apply.
	LatestFormat Format = model.LatestClusterFormat
)

// DecodeFormat converts a message's field, which the first release does not set.
func DecodeFormat(field uint32) Format { return max(Format(field), Format1) }

// GetClusterFormat returns the format of the state. It never decreases within one history.
func (s *Summary) GetClusterFormat() Format { return DecodeFormat(s.clusterFormat) }

// HasFormat2 reports whether the rules of Format2 apply.
func (v *View) HasFormat2() bool { return v.Summary.GetClusterFormat() >= Format2 }

// HasFormat3 reports whether the rules of Format3 apply.
func (v *View) HasFormat3() bool { return v.Summary.GetClusterFormat() >= Format3 }

// HasFormat4 reports whether the rules of Format4 apply.
func (v *View) HasFormat4() bool { return v.Summary.GetClusterFormat() >= Format4 }

// RaiseClusterFormat applies an entry's cluster_format, which is 0 in most entries.
func (t *Transaction) RaiseClusterFormat(format uint32) {
	if t.Summary.GetClusterFormat() == Format2 && Format(format) > Format2 {
		t.scheduleGroupSweep()
	}
	if !t.HasFormat4() && Format(format) >= Format4 && t.Summary.Membership.GetIndex() != 0 {
		t.Summary.format4Index = t.Summary.Index
	}
	t.Summary.clusterFormat = max(t.Summary.clusterFormat, format)
	t.bindRecoverySubject()
}
