package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newQuotaCommand() *cobra.Command {
	return newGroupCommand("quota", "Show and set how much a subject may keep delegated", newQuotaListCommand(), newQuotaSetCommand())
}

func newQuotaSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set", Short: "Set the quota of one subject, or the default",
		Example: "  grantd quota set --subject service:scheduler --max-grants 1000000 --max-mib 256",
	}
	request, flags := &pb.SetQuotaRequest{}, command.Flags()
	flags.StringVar(&request.Subject, "subject", "", "set the quota of this `subject`")
	flags.BoolVar(&request.DefaultQuota, "default", false, "set the quota of every subject that has none of its own")
	maxCount := flags.Uint64("max-grants", 0, "the highest `count` of stored delegations and memberships")
	maxMebibytes := flags.Uint32("max-mib", 0, "their highest total `size` in MiB")
	flags.BoolVar(&request.ClearLimit, "clear", false, "return the subject to the default, or the default to its built-in value")
	command.MarkFlagsOneRequired("subject", "default")
	command.MarkFlagsOneRequired("max-grants", "max-mib", "clear")
	addReasonFlag(command, &request.Reason)
	bindOperands(command)
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		for _, name := range []string{"max-grants", "max-mib"} {
			if flag := flags.Lookup(name); flag.Changed && flag.Value.String() == "0" {
				return nil, fmt.Errorf("--%s is 0, expected at least 1", name)
			}
		}
		request.Limit = &pb.QuotaAmount{GrantCount: *maxCount, SizeBytes: uint64(*maxMebibytes) << 20}
		return c.SetQuota(ctx, request)
	})
}

func newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List quotas and their usage, the highest utilization first"}
	request := &pb.ListQuotasRequest{PageSize: listPageSize}
	command.Flags().StringVar(&request.Subject, "subject", "", "only the quota of this `subject`")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		all := &pb.ListQuotasResponse{}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := s.client.ListQuotas(ctx, request)
			if err != nil {
				return err
			}
			all.Quotas = append(all.Quotas, page.Quotas...)
			all.DefaultLimit = page.DefaultLimit
			request.PageToken = page.NextPageToken
		}
		slices.SortStableFunc(all.Quotas, func(a, b *pb.Quota) int {
			return cmp.Or(cmp.Compare(b.Utilization, a.Utilization), cmp.Compare(b.ExemptUsage.GetSizeBytes(), a.ExemptUsage.GetSizeBytes()))
		})
		return s.printResult(all, func(t *table) {
			t.addRow("SUBJECT", "UTILIZATION", "USAGE", "INDIRECT USAGE", "EXEMPT USAGE", "LIMIT")
			for _, quota := range all.Quotas {
				t.addRow(quota.Subject, fmt.Sprintf("%.0f%%", 100*quota.Utilization),
					formatQuotaAmount(quota.Usage), formatQuotaAmount(quota.IndirectUsage),
					formatQuotaAmount(quota.ExemptUsage), formatQuotaAmount(quota.Limit))
			}
			t.addRow("(default)", "", "", "", "", formatQuotaAmount(all.DefaultLimit))
		})
	})
}

func formatQuotaAmount(amount *pb.QuotaAmount) string {
	return fmt.Sprintf("%d (%.1f MiB)", amount.GetGrantCount(), float64(amount.GetSizeBytes())/(1<<20))
}
