package cli

import (
	"context"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
)

func newDirectoryCommand() *cobra.Command {
	return newGroupCommand("directory", "List what an identity provider has sent through SCIM",
		newDirectoryListCommand("users", "List the provisioned users and their subjects", pb.DirectoryEntry_USER, "SUBJECT"),
		newDirectoryListCommand("groups", "List the provisioned groups and their stored groups", pb.DirectoryEntry_GROUP, "STORED GROUP"))
}

func newDirectoryListCommand(name, summary string, kind pb.DirectoryEntry_Kind, targetHeading string) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		request, all := &pb.ListDirectoryEntriesRequest{Kind: kind, PageSize: listPageSize}, &pb.ListDirectoryEntriesResponse{}
		for hasMore := true; hasMore; hasMore = request.Offset < all.TotalCount {
			page, err := s.client.ListDirectoryEntries(ctx, request)
			if err != nil {
				return err
			}
			all.Entries, all.TotalCount = append(all.Entries, page.GetEntries()...), page.GetTotalCount()
			request.Offset += listPageSize
		}
		return s.printResult(all, func(t *table) {
			t.addRow("ID", "NAME", targetHeading, "EXTERNAL ID", "ACTIVE")
			for _, entry := range all.Entries {
				t.addRow(entry.EntryId, entry.Name, entry.Target, entry.ExternalId, formatBool(entry.Active))
			}
		})
	})
}
