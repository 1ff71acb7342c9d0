package service

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
)

const migrationPollInterval = 250 * time.Millisecond

// MigrateOldDelegations gives the delegations from before format 4 the action sets that they named.
// It works only while this node is the leader, and returns once the cluster has finished or ctx has ended.
func (b *Backend) MigrateOldDelegations(ctx context.Context) {
	s := b.service
	var progress queries.DelegationMigration
	for delay := migrationPollInterval; !progress.IsFinished && wait.Sleep(ctx, delay) == nil; {
		delay = migrationPollInterval
		summary := s.Replica.GetSummary()
		if summary.GetClusterFormat() < migration.Format5 || summary.Access.IsQuarantined() {
			continue
		}
		if summary.GetFormat4Index() == 0 {
			return
		}
		// An archive that is still fetching would make the delegations of its missing records appear unverifiable.
		status := s.Replica.GetStatus()
		if archive := status.GetAuditArchive(); status.GetLeader() != status.GetNode() || archive == nil || archive.FetchingRecordCount > 0 {
			continue
		}
		next, readDuration, err := advanceMigration(ctx, s, status.GetNode(), progress)
		if err == nil {
			// The pause leaves at least half of a processor to the checks.
			progress, delay = next, readDuration
		} else if ctx.Err() == nil {
			s.Logger.Warn("cannot migrate the delegations from before format 4; retrying", "error", err)
			delay = 5 * time.Second
		}
	}
}

func advanceMigration(
	ctx context.Context, s *service, node string, progress queries.DelegationMigration,
) (next queries.DelegationMigration, readDuration time.Duration, err error) {
	var requests []*pb.MigrateDelegationsRequest
	caller, startedAt := newNodeCaller(node), time.Now()
	if err := s.Replica.Read(ctx, caller, func(reader *queries.Reader, _ model.Interval) (err error) {
		next, requests, err = queries.AdvanceDelegationMigration(reader, progress)
		return err
	}); err != nil {
		return next, 0, err
	}
	readDuration = time.Since(startedAt)
	for _, request := range requests {
		if failure := s.writeAsNode(ctx, node, func(operationID string) *pb.Write {
			identified := proto.CloneOf(request)
			identified.OperationId = operationID
			return &pb.Write{Operation: &pb.Write_MigrateDelegations{MigrateDelegations: identified}}
		}); failure != nil {
			return next, 0, failure
		}
		if len(request.UnverifiedGrantIds) > 0 {
			s.Logger.Warn("the audit log no longer shows whether these delegations named action sets; review them",
				"grant_ids", request.UnverifiedGrantIds)
		}
		if request.Last {
			s.Logger.Info("finished the migration of the delegations from before format 4")
		}
	}
	return next, readDuration, nil
}
