package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
)

const (
	// maxExaminedGrantCount bounds one step of the search for unverified delegations.
	maxExaminedGrantCount = 4096
	// maxMigrationRequestBytes is half of the limit for one write.
	maxMigrationRequestBytes = 256 << 10
)

// DelegationMigration is the progress of a search for the action sets that delegations from before format 4 named.
// Those delegations store only their expanded actions, so the search reads their requests from the audit log.
// It then lists the live delegations that are older than the oldest audit record. The zero value is the start.
type DelegationMigration struct {
	// nextSequence is the next audit record to read.
	nextSequence uint64
	// firstIndex is the log index of the oldest record of the complete audit log.
	firstIndex      uint64
	hasReadAuditLog bool
	// lastID is the last grant that was examined after hasReadAuditLog.
	lastID model.ID
	// IsFinished is true if no further step is needed.
	IsFinished bool
}

// AdvanceDelegationMigration does one bounded step after progress. The requests must succeed before the caller continues from next.
func AdvanceDelegationMigration(
	r *Reader, progress DelegationMigration,
) (next DelegationMigration, requests []*pb.MigrateDelegationsRequest, err error) {
	var refusal *apierror.Error
	switch {
	case !r.view.Grants.IsDelegationMigrationDue():
		progress.IsFinished = true
	case !progress.hasReadAuditLog:
		requests, refusal = progress.readAuditPage(r)
	default:
		requests = progress.listUnverifiedGrants(r)
	}
	return progress, requests, r.finishQuery(r.summary.Index, refusal)
}

func (m *DelegationMigration) readAuditPage(r *Reader) (requests []*pb.MigrateDelegationsRequest, _ *apierror.Error) {
	log := r.OpenAuditLog()
	page, refusal := log.ExportPage(&pb.ExportAuditRequest{StartSequence: m.nextSequence})
	r.view.SetError(log.GetError())
	if m.nextSequence < page.FirstSequence {
		// The search begins, or the retention has overtaken it.
		m.nextSequence, m.firstIndex = page.FirstSequence, r.summary.GetFormat4Index()
		return nil, nil
	}
	m.hasReadAuditLog = len(page.Records) == 0
	for _, record := range page.Records {
		m.nextSequence, m.firstIndex = record.Sequence+1, min(m.firstIndex, record.Index)
		m.hasReadAuditLog = record.Index >= r.summary.GetFormat4Index()
		for _, call := range record.Calls {
			for _, event := range call.Events {
				if delegation := findUnmigratedDelegation(r, event); delegation != nil {
					requests = appendDelegation(requests, delegation)
				}
			}
		}
	}
	return requests, refusal
}

// appendDelegation adds delegation to the last of requests, or to a new one if that is full.
func appendDelegation(
	requests []*pb.MigrateDelegationsRequest, delegation *pb.MigrateDelegationsRequest_Delegation,
) []*pb.MigrateDelegationsRequest {
	last := len(requests) - 1
	if last < 0 || len(requests[last].Delegations) == model.MaxMigratedDelegations || requests[last].SizeVT() > maxMigrationRequestBytes {
		requests, last = append(requests, &pb.MigrateDelegationsRequest{}), last+1
	}
	requests[last].Delegations = append(requests[last].Delegations, delegation)
	return requests
}

func findUnmigratedDelegation(r *Reader, event *pb.AuditEvent) *pb.MigrateDelegationsRequest_Delegation {
	request := event.GetWrite().GetDelegate()
	if len(request.GetActionSets()) == 0 || event.ErrorReason != "" {
		return nil
	}
	id, _ := model.ParseID(event.GetChange().GetGrantId())
	if g, exists := r.view.Grants.FindGrant(id); !exists || !needsMigration(r, g) {
		return nil
	}
	return &pb.MigrateDelegationsRequest_Delegation{GrantId: id.String(), Actions: request.Actions, ActionSets: request.ActionSets}
}

func needsMigration(r *Reader, g entity.Grant) bool {
	return r.view.Grants.MayLackActionSets(g) && g.GetValidity().ExpiresAt > r.summary.Floor && r.view.Grants.GetRevokedIndex(g.ID) == 0
}

// listUnverifiedGrants includes the grants of the entry at firstIndex, because the retention can have dropped some of its records.
func (m *DelegationMigration) listUnverifiedGrants(r *Reader) []*pb.MigrateDelegationsRequest {
	request, examinedCount := &pb.MigrateDelegationsRequest{Last: true}, 0
	for g := range r.view.WalkAllGrants(m.lastID) {
		if g.ID.GetIndex() > m.firstIndex {
			break
		}
		if m.lastID = g.ID; needsMigration(r, g) {
			request.UnverifiedGrantIds = append(request.UnverifiedGrantIds, g.ID.String())
		}
		if examinedCount++; examinedCount == maxExaminedGrantCount || len(request.UnverifiedGrantIds) == model.MaxMigratedDelegations {
			request.Last = false
			break
		}
	}
	if m.IsFinished = request.Last; !request.Last && len(request.UnverifiedGrantIds) == 0 {
		return nil
	}
	return []*pb.MigrateDelegationsRequest{request}
}
