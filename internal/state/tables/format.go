package tables

import "polaris.example/grantd/internal/state/migration"

// Format is the cluster format, which package migration defines.
type Format = migration.Format

// The formats of package migration.
const (
	Format1      = migration.Format1
	Format2      = migration.Format2
	Format3      = migration.Format3
	Format4      = migration.Format4
	Format5      = migration.Format5
	LatestFormat = migration.LatestFormat
)

// DecodeFormat is migration.DecodeFormat.
func DecodeFormat(field uint32) Format { return migration.DecodeFormat(field) }

// HasRule reports whether rule holds in the cluster format of the state.
func (s *Summary) HasRule(rule *migration.Rule) bool { return s.GetClusterFormat().HasRule(rule) }

// HasRule is Summary.HasRule.
func (v *View) HasRule(rule *migration.Rule) bool { return v.Summary.HasRule(rule) }

// GetClusterFormat returns the format of the state. It never decreases within one history.
func (s *Summary) GetClusterFormat() Format { return DecodeFormat(s.clusterFormat) }

// RaiseClusterFormat applies an entry's cluster_format, which is 0 in most entries.
func (t *Transaction) RaiseClusterFormat(format uint32) {
	if t.Summary.GetClusterFormat() == Format2 && Format(format) > Format2 {
		t.scheduleGroupSweep()
	}
	if t.Summary.GetClusterFormat() < Format4 && Format(format) >= Format4 && t.Summary.Membership.GetIndex() != 0 {
		t.Summary.format4Index = t.Summary.Index
	}
	t.Summary.clusterFormat = max(t.Summary.clusterFormat, format)
	t.bindRecoverySubject()
}
