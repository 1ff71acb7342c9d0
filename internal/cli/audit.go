package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
)

func newAuditCommand() *cobra.Command {
	return newGroupCommand("audit", "Query, export and verify the audit log",
		newAuditListCommand(), newAuditDecisionsCommand(),
		newAuditExportCommand(), newAuditVerifyCommand(), newAuditStatusCommand(), newAuditRetentionCommand())
}

func newAuditListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the events that match every given filter, newest first"}
	request, flags := &pb.QueryAuditRequest{}, command.Flags()
	var start, end timeValue
	flags.StringVar(&request.Subject, "subject", "", "only events by or about this `subject`")
	flags.StringVar(&request.Resource, "resource", "", "only events whose resource has a path in common with this `pattern`")
	flags.StringVar(&request.Group, "group", "", "only events about the group with this `name`: its members, administrators and grants")
	flags.BoolVar(&request.IncludeInherited, "include-inherited", false,
		"also the changes that reached --subject or --group through the groups and action sets that it had at the time")
	flags.Var(&start, "start", "only events at or after this RFC 3339 time")
	flags.Var(&end, "end", "only events before this RFC 3339 time")
	flags.BoolVar(&request.BreakGlassOnly, "break-glass", false, "only break-glass events")
	flags.BoolVar(
		&request.SecurityOnly,
		"security",
		false,
		"only elevations and administrative changes, without searching the routine records",
	)
	limit := flags.Uint32("limit", 100, "the highest `count` of events")
	flags.StringVar(&request.PageToken, "page-token", "", "continue an earlier list with the same filters from this `token`")
	bindOperands(command)
	listEvents := func(output printer, queryPage func() (*pb.QueryAuditResponse, error)) error {
		if *limit == 0 {
			return errors.New("--limit is 0, expected at least 1")
		}
		request.StartTime, request.EndTime = start.timestamp, end.timestamp
		all := &pb.QueryAuditResponse{}
		for hasMore := true; hasMore && uint32(len(all.Matches)) < *limit; hasMore = request.PageToken != "" {
			request.PageSize = min(listPageSize, *limit-uint32(len(all.Matches)))
			page, err := queryPage()
			if err != nil {
				return err
			}
			all.Matches, request.PageToken = append(all.Matches, page.GetMatches()...), page.GetNextPageToken()
			all.Gaps = audit.AppendGaps(all.Gaps, page.GetGaps()...)
		}
		all.NextPageToken = request.PageToken
		defer printOmissions(command, all)
		return output.printResult(all, func(t *table) {
			t.addRow("TIME", "INDEX", "CALLER", "OPERATION", "OUTCOME", "SUBJECT", "RESOURCE", "ID", "REASON")
			for _, match := range all.Matches {
				change := match.GetEvent().GetChange()
				outcome := cmp.Or(match.GetEvent().GetErrorReason(), formatChangeKind(change))
				if match.GetByCascade() {
					outcome += " (cascade)"
				} else if match.GetThroughGroup() != "" {
					outcome += " (inherited)"
				}
				t.addRow(formatTimestamp(match.GetTimeFloor()), formatIndex(match.GetIndex()), match.GetCaller().GetSubject(), match.GetOperation(),
					outcome, formatChangeSubject(change), formatChangeTarget(change), getChangeID(change), match.GetReason())
			}
		})
	}
	newClientCommand(command, func(ctx context.Context, s *session) error {
		return listEvents(s.printer, func() (*pb.QueryAuditResponse, error) { return s.client.QueryAudit(ctx, request) })
	})
	addArchiveFlag(command, []string{"include-inherited"}, func(output printer, archive *auditarchive.Copy) error {
		if last := archive.GetLastHeader(); end.timestamp == nil || model.TimeFromProto(end.timestamp) > model.Time(last.MaxFloorUnixNanos) {
			defer command.PrintErrf("incomplete: the copy ends with record %d at %s\n", last.LastSequence, model.Time(last.MaxFloorUnixNanos))
		}
		return listEvents(output, func() (*pb.QueryAuditResponse, error) { return archive.QueryAudit(request) })
	})
	return command
}

// printOmissions says on standard error what a list lacks.
func printOmissions(command *cobra.Command, list *pb.QueryAuditResponse) {
	for _, omission := range audit.DescribeOmissions(list.GetMatches(), list.GetGaps()) {
		command.PrintErrln(escapeText("incomplete: " + omission))
	}
	if token := list.GetNextPageToken(); token != "" {
		command.PrintErrf(
			"incomplete: the search stopped after %d events; raise --limit, or continue with --page-token %s\n",
			len(list.GetMatches()),
			token,
		)
	}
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
	return cmp.Or(change.GetGrantId(), change.GetRequestId(), change.GetEntitlementId(), cmp.Or(change.GetMembershipIds()...))
}

func formatChangeSubject(change *pb.Change) string {
	return formatGrantee(change.GetSubject(), cmp.Or(change.GetMemberGroup(), change.GetGroup()))
}

// formatChangeTarget returns the resource, the group of a membership, or an action set.
func formatChangeTarget(change *pb.Change) string {
	if change.GetGroup() != "" && change.GetSubject()+change.GetMemberGroup() != "" {
		return formatGrantee("", change.GetGroup())
	}
	return cmp.Or(change.GetResource(), formatActions(nil, change.GetActionSets()))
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
		node, err := s.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return s.printResult(status, func(t *table) {
			if archive := node.GetAuditArchive(); archive != nil {
				t.addField("Archive on "+node.GetNode(),
					fmt.Sprintf("%s, %d segments", formatAuditSize(archive.GetSizeBytes(), archive.GetBudgetBytes()), archive.GetSegmentCount()))
				if archive.GetError() != "" {
					t.addField("Archive error", archive.GetError())
				}
			}
			retention := status.GetRetention()
			t.addField("All records", fmt.Sprintf("%d to %d", status.GetFirstSequence(), status.GetLastSequence()))
			if gap := status.GetGap(); gap != nil {
				t.addField("Absent", audit.DescribeGap(gap))
			}
			t.addField("Last hash", hex.EncodeToString(status.GetLastHash()))
			t.addField("Size in the state", formatAuditSize(status.GetRetainedBytes(), retention.GetMaxBytes()))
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
	maxMebibytes := command.Flags().Uint32("max-mib", 0, "keep routine records beyond this `size` only in the voters' archives")
	command.Flags().Var(&securityMaxAge, "security-max-age", "drop older security records, such as 365d")
	securityMaxMebibytes := command.Flags().Uint32(
		"security-max-mib",
		0,
		"keep security records beyond this `size` only in the voters' archives",
	)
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
