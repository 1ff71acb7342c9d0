package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

const (
	allowUnknownFlag = "allow-unknown"
	// subjectSearchTimeout is short because a removal, unlike a read, succeeds without a clock.
	subjectSearchTimeout = 3 * time.Second
)

func addUnknownSubjectFlag(command *cobra.Command) {
	command.Flags().Bool(allowUnknownFlag, false, "exit with 0 even if the cluster has no record of the subject")
}

// requireKnownSubject follows a removal that matched nothing. If command removes a subject, it fails for one that may be misspelled.
func requireKnownSubject(ctx context.Context, command *cobra.Command, c *client.Client) error {
	if flag := command.Flag(allowUnknownFlag); flag == nil || flag.Value.String() == "true" {
		return nil
	}
	subject := command.Flag("subject").Value.String()
	if isKnownSubject(ctx, c, subject) {
		return nil
	}
	command.PrintErrf("grantd: found no recent grant, membership, role or SCIM user of %q; check its spelling, or pass --%s\n",
		subject, allowUnknownFlag)
	return exitError(exitRefused)
}

// isKnownSubject treats a query that fails like one without a result.
func isKnownSubject(ctx context.Context, c *client.Client, subject string) bool {
	ctx, cancel := context.WithTimeout(ctx, subjectSearchTimeout)
	defer cancel()
	if page, _ := c.ListGrants(ctx, &pb.ListGrantsRequest{Subject: subject, IncludeInactive: true}); len(page.GetGrants()) > 0 {
		return true
	}
	memberships, _ := c.ListMemberships(ctx, &pb.ListMembershipsRequest{Subject: subject, IncludeInactive: true})
	roles, _ := c.ListRoles(ctx, &pb.ListRolesRequest{Subject: subject})
	users, _ := c.ListDirectoryEntries(ctx, &pb.ListDirectoryEntriesRequest{
		Kind: pb.DirectoryEntry_USER, Attribute: pb.DirectoryEntry_TARGET, Values: []string{subject},
	})
	return len(memberships.GetMemberships())+len(roles.GetBindings())+len(users.GetEntries()) > 0
}
