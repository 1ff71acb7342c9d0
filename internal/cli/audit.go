package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/audit"
)

// followInterval is how often an export with --follow asks for new records.
const followInterval = time.Second

func newAuditCommand() *cobra.Command {
	return newGroupCommand("audit", "Query, export and verify the audit log",
		newAuditListCommand(), newAuditExportCommand(), newAuditVerifyCommand(), newAuditStatusCommand(), newAuditRetentionCommand())
}

func newAuditListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the events that match every given filter, newest first"}
	request, flags := &pb.QueryAuditRequest{}, command.Flags()
	var start, end timeValue
	flags.StringVar(&request.Subject, "subject", "", "only events by or about this `subject`")
	flags.StringVar(&request.Resource, "resource", "", "only events whose resource covers, or is covered by, this `pattern`")
	flags.Var(&start, "start", "only events at or after this RFC 3339 time")
	flags.Var(&end, "end", "only events before this RFC 3339 time")
	flags.BoolVar(&request.BreakGlassOnly, "break-glass", false, "only break-glass events")
	flags.BoolVar(&request.SecurityOnly, "security", false, "only elevations and administrative changes, without searching the routine records")
	limit := flags.Uint32("limit", 100, "the highest `count` of events")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request.StartTime, request.EndTime = start.timestamp, end.timestamp
		all := &pb.QueryAuditResponse{}
		for hasMore := true; hasMore && uint32(len(all.Matches)) < *limit; hasMore = request.PageToken != "" {
			request.PageSize = min(listPageSize, *limit-uint32(len(all.Matches)))
			page, err := s.client.QueryAudit(ctx, request)
			if err != nil {
				return err
			}
			all.Matches, request.PageToken = append(all.Matches, page.GetMatches()...), page.GetNextPageToken()
		}
		all.NextPageToken = request.PageToken
		return s.printResult(all, func(t *table) {
			t.addRow("TIME", "INDEX", "CALLER", "OPERATION", "OUTCOME", "SUBJECT", "RESOURCE", "ID", "REASON")
			for _, match := range all.Matches {
				change := match.GetEvent().GetChange()
				t.addRow(formatTimestamp(match.GetTimeFloor()), formatIndex(match.GetIndex()), match.GetCaller().GetSubject(), match.GetOperation(),
					cmp.Or(match.GetEvent().GetErrorReason(), formatChangeKind(change)), change.GetSubject(), change.GetResource(), getChangeID(change), match.GetReason())
			}
		})
	})
}

func formatChangeKind(change *pb.Change) string {
	kind := change.GetKind().String()
	if change.GetKind() == pb.Change_KIND_UNSPECIFIED {
		kind = "OK"
	}
	if change.GetBreakGlass() {
		kind += " (break-glass)"
	}
	return kind
}

func getChangeID(change *pb.Change) string {
	return cmp.Or(change.GetGrantId(), change.GetRequestId(), change.GetEntitlementId())
}

func newAuditExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export",
		Short:   "Print the hash chain as JSON Lines, oldest first",
		Example: "  grantd audit export --follow >> audit.jsonl",
	}
	request := &pb.ExportAuditRequest{}
	command.Flags().Uint64Var(&request.StartSequence, "start-sequence", 0, "the first `record`; default the oldest that is retained")
	shouldFollow := command.Flags().Bool("follow", false, "keep printing new records until interrupted, also through outages")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		// Standard output holds only records, so an error is not printed there.
		s.isJSON = false
		return s.exportRecords(ctx, request, *shouldFollow)
	})
}

// exportRecords verifies the chain as it goes, so it stops at a recovery with data loss.
func (s *session) exportRecords(ctx context.Context, request *pb.ExportAuditRequest, shouldFollow bool) error {
	var verifier audit.Verifier
	var lastSequence uint64
	request.AllowGaps = request.StartSequence == 0
	output := bufio.NewWriter(s.output)
	for {
		page, err := s.client.ExportAudit(ctx, request)
		if err != nil && (!shouldFollow || !client.AsError(err).IsRetryable()) {
			return err
		}
		if err == nil && page.GetLastSequence()+1 < request.StartSequence {
			return fmt.Errorf("the next record to export is %d, and the cluster's last is %d", request.StartSequence, page.GetLastSequence())
		}
		for _, record := range page.GetRecords() {
			if err := verifier.AddRecord(record); err != nil {
				return cmp.Or(output.Flush(), err)
			}
			if err := audit.WriteRecord(output, record); err != nil {
				return err
			}
			request.StartSequence = record.GetSequence() + 1
		}
		if err == nil && request.AllowGaps && (len(page.GetRecords()) == 0 || request.StartSequence >= page.GetFirstSequence()) {
			// The older security records have been exported. From here on no record may be skipped.
			request.AllowGaps, request.StartSequence = false, max(request.StartSequence, page.GetFirstSequence())
		}
		lastSequence = cmp.Or(lastSequence, page.GetLastSequence())
		if err := output.Flush(); err != nil || !shouldFollow && (len(page.GetRecords()) == 0 || request.StartSequence > lastSequence) {
			return err
		}
		if shouldFollow && (err != nil || request.StartSequence > page.GetLastSequence() || len(page.GetRecords()) == 0) {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(followInterval):
			}
		}
	}
}

func newAuditStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the retained records, the last hash and the retention"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		const pastLastSequence = 1 << 62
		status, err := s.client.ExportAudit(ctx, &pb.ExportAuditRequest{StartSequence: pastLastSequence})
		if err != nil {
			return err
		}
		return s.printResult(status, func(t *table) {
			retention := status.GetRetention()
			t.addField("All records", fmt.Sprintf("%d to %d", status.GetFirstSequence(), status.GetLastSequence()))
			t.addField("Last hash", hex.EncodeToString(status.GetLastHash()))
			t.addField("Size", formatAuditSize(status.GetRetainedBytes(), retention.GetMaxBytes()))
			t.addField("Max age", retention.GetMaxAge().AsDuration().String())
			t.addField("Security records", fmt.Sprintf("from %d", status.GetFirstSecuritySequence()))
			t.addField("Last security hash", hex.EncodeToString(status.GetLastSecurityHash()))
			t.addField("Security size", formatAuditSize(status.GetRetainedSecurityBytes(), retention.GetSecurityMaxBytes()))
			t.addField("Security max age", retention.GetSecurityMaxAge().AsDuration().String())
		})
	})
}

func formatAuditSize(retainedBytes, maxBytes uint64) string {
	return fmt.Sprintf("%.1f of %d MiB", float64(retainedBytes)/(1<<20), maxBytes>>20)
}

func newAuditRetentionCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-retention", Short: "Set how much of the audit log the cluster keeps"}
	request := &pb.SetAuditRetentionRequest{}
	var maxAge, securityMaxAge durationValue
	command.Flags().Var(&maxAge, "max-age", "drop older routine records, such as 90d")
	maxMebibytes := command.Flags().Uint32("max-mib", 0, "drop the oldest routine records beyond this `size`")
	command.Flags().Var(&securityMaxAge, "security-max-age", "drop older security records, such as 365d")
	securityMaxMebibytes := command.Flags().Uint32("security-max-mib", 0, "drop the oldest security records beyond this `size`")
	command.MarkFlagsOneRequired("max-age", "max-mib", "security-max-age", "security-max-mib")
	addReasonFlag(command, &request.Reason)
	bindOperands(command)
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		request.Retention = &pb.AuditRetention{
			MaxAge: maxAge.toProto(), MaxBytes: uint64(*maxMebibytes) << 20,
			SecurityMaxAge: securityMaxAge.toProto(), SecurityMaxBytes: uint64(*securityMaxMebibytes) << 20,
		}
		return c.SetAuditRetention(ctx, request)
	})
}
