package tables

import "polaris.example/grantd/internal/state/migration"

// HasRule reports whether rule holds in the cluster format of the state.
func (s *Summary) HasRule(rule *migration.Rule) bool { return s.GetClusterFormat().HasRule(rule) }

// HasRule is Summary.HasRule.
func (v *View) HasRule(rule *migration.Rule) bool { return v.Summary.HasRule(rule) }

// GetClusterFormat returns the format of the state. It never decreases within one history.
func (s *Summary) GetClusterFormat() migration.Format { return migration.DecodeFormat(s.clusterFormat) }

// RaiseClusterFormat applies an entry's cluster_format, which is 0 in most entries.
func (w ClusterWriter) RaiseClusterFormat(format uint32) {
	t := w.transaction
	if t.Summary.GetClusterFormat() == migration.Format2 && migration.Format(format) > migration.Format2 {
		t.scheduleGroupSweep()
	}
	if t.Summary.GetClusterFormat() < migration.Format4 && migration.Format(format) >= migration.Format4 &&
		t.Summary.Membership.GetIndex() != 0 {
		t.Summary.format4Index = t.Summary.Index
	}
	if t.Summary.GetClusterFormat() < migration.Format6 && migration.Format(format) >= migration.Format6 &&
		t.Summary.Membership.GetIndex() != 0 {
		t.Summary.format6Index = t.Summary.Index
	}
	t.Summary.clusterFormat = max(t.Summary.clusterFormat, format)
	w.bindRecoverySubject()
	if t.HasRule(migration.NamePrefixesDoNotOverlap) && !t.Summary.Access.TenantNames.SeparatesNestedPrefixes {
		t.Policy.getMutableAccess().TenantNames.SeparatesNestedPrefixes = true
	}
}
