package queries

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
)

const (
	includeInheritedField = "include_inherited"
	// maxAncestorCount bounds the listings that a query with include_inherited merges.
	maxAncestorCount = 1024
)

// listAncestors returns member, a result of JoinGrantee, and then the keys of the groups that it is in at the floor.
func (r *Reader) listAncestors(member string) ([]string, *apierror.Error) {
	if member == "" {
		return nil, apierror.NewInvalid(includeInheritedField, "requires the subject or the group that inherits")
	}
	r.changedIndex = r.summary.Index
	snapshot := r.view.Graph.OpenSnapshot(r.summary.GetHorizon(), model.Interval{Earliest: r.summary.Floor, Latest: r.summary.Floor})
	defer snapshot.Close()
	grantees := snapshot.ListAncestors(member)
	if groupCount := len(grantees) - 1; groupCount > maxAncestorCount {
		return nil, apierror.NewForField(apierror.LimitExceeded, includeInheritedField,
			"%s is in %d groups, and the limit is %d", entity.QuoteGrantee(member), groupCount, maxAncestorCount)
	}
	return grantees, nil
}

// findAuditedGroups returns the groups of the query's subject. A restricted query sees no change from before its subject joined.
func (r *Reader) findAuditedGroups(query auditlog.Query) (map[string]auditlog.GroupStart, *apierror.Error) {
	grantees, refusal := r.listAncestors(query.Subject)
	if refusal != nil {
		return nil, refusal
	}
	startsByGroup := map[string]auditlog.GroupStart{}
	for _, grantee := range grantees[1:] {
		group, _ := model.ParseGroupKey(grantee)
		var start auditlog.GroupStart
		if query.IsRestricted {
			path, isMember := r.view.Groups.FindPathAtFloor(query.Subject, group)
			if !isMember {
				continue
			}
			start.Time = path.NotBefore
			for _, id := range path.Memberships {
				start.Index = max(start.Index, id.GetIndex())
			}
		}
		startsByGroup[group] = start
	}
	return startsByGroup, nil
}
