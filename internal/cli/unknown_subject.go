package cli

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

const (
	allowUnknownFlag = "allow-unknown"
	// A search gets --timeout divided by subjectSearchDivisor, because a removal, unlike a read, succeeds without a clock.
	subjectSearchDivisor = 3
	// concurrentSearchCount subjects are searched at once, because each search can take a quorum round.
	concurrentSearchCount = 16
)

func addUnknownSubjectFlag(command *cobra.Command) {
	command.Flags().Bool(allowUnknownFlag, false, "exit with 0 even if the cluster has no record of the subject")
}

// requireKnownSubject follows a removal that matched nothing. If command removes a subject, it fails for one that may be misspelled.
func requireKnownSubject(ctx context.Context, command *cobra.Command, c *client.Client) error {
	if command.Flag(allowUnknownFlag) == nil {
		return nil
	}
	return reportUnknownSubject(ctx, command, c, []string{command.Flag("subject").Value.String()})
}

// requireKnownBatchSubjects is requireKnownSubject for a batch.
func requireKnownBatchSubjects(
	ctx context.Context, command *cobra.Command, c *client.Client, writes []*pb.Write, results []*pb.WriteResult,
) error {
	var subjects []string
	for index, write := range writes {
		subject := cmp.Or(write.GetRevokeSubject().GetSubject(), write.GetSuspendSubject().GetSubject())
		if removal := results[index].GetRemoval(); subject != "" && removal != nil && !removal.Matched {
			subjects = append(subjects, subject)
		}
	}
	return reportUnknownSubject(ctx, command, c, subjects)
}

func reportUnknownSubject(ctx context.Context, command *cobra.Command, c *client.Client, subjects []string) error {
	if command.Flag(allowUnknownFlag).Value.String() == "true" {
		return nil
	}
	var timeout durationValue
	if err := timeout.Set(command.Flag("timeout").Value.String()); err != nil {
		return err
	}
	subject, isFound := findUnknownSubject(subjects, func(subject string) bool {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(timeout)/subjectSearchDivisor)
		defer cancel()
		return isKnownSubject(ctx, c, subject)
	})
	if !isFound {
		return nil
	}
	command.PrintErrf("grantd: found no recent grant, membership, role or SCIM user of %q; check its spelling, or pass --%s\n",
		subject, allowUnknownFlag)
	return exitError(exitRefused)
}

// findUnknownSubject stops at the first unknown subject, whose search may have timed out.
func findUnknownSubject(subjects []string, isKnown func(subject string) bool) (subject string, isFound bool) {
	for chunk := range slices.Chunk(subjects, concurrentSearchCount) {
		results := make([]bool, len(chunk))
		var searches sync.WaitGroup
		for index, subject := range chunk {
			searches.Go(func() { results[index] = isKnown(subject) })
		}
		searches.Wait()
		if index := slices.Index(results, false); index >= 0 {
			return chunk[index], true
		}
	}
	return "", false
}

// isKnownSubject treats a query that fails like one without a result.
func isKnownSubject(ctx context.Context, c *client.Client, subject string) bool {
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
