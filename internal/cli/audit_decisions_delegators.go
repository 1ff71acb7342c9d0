package cli

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/server/decisionlog"
)

// unknownDelegator stands for the part of a delegation chain that the caller cannot read, or that the audit log no longer has.
const unknownDelegator = "(unknown)"

const concurrentGrantReadCount = 64

// delegationLink is who created a grant, and from which. The zero value is that of an unknown grant.
type delegationLink struct{ issuer, parentGrantID string }

// delegatorFinder follows grants to their roots.
type delegatorFinder struct {
	client         *client.Client
	linksByGrantID map[string]delegationLink
	hasUnknown     bool
}

// listDelegators returns the subjects that passed the grant of line on, starting with the holder of its root. It follows fetchChains.
func (f *delegatorFinder) listDelegators(line *decisionlog.Line) (delegators []string) {
	for id := line.GrantID; id != ""; {
		link := f.linksByGrantID[id]
		if id = link.parentGrantID; link.issuer == "" {
			delegators, f.hasUnknown = slices.Insert(delegators, 0, unknownDelegator), true
		} else if id != "" {
			delegators = slices.Insert(delegators, 0, link.issuer)
		}
	}
	return delegators
}

// fetchChains fetches the grants of lines and their ancestors, with at most one search of the audit log for each level.
func (f *delegatorFinder) fetchChains(ctx context.Context, lines []*decisionlog.Line) error {
	for {
		missing := map[string]*decisionlog.Line{}
		for _, line := range lines {
			for id := line.GrantID; id != ""; id = f.linksByGrantID[id].parentGrantID {
				if _, isFetched := f.linksByGrantID[id]; !isFetched {
					missing[id] = line
				}
			}
		}
		if len(missing) == 0 {
			return nil
		}
		f.fetchStoredLinks(ctx, missing)
		if err := f.searchLinks(ctx, missing); err != nil {
			return err
		}
	}
}

// fetchStoredLinks sets a link for each grant of missing, and deletes from missing those that the state still has.
func (f *delegatorFinder) fetchStoredLinks(ctx context.Context, missing map[string]*decisionlog.Line) {
	ids := slices.Collect(maps.Keys(missing))
	grants := make([]*pb.Grant, len(ids))
	var group errgroup.Group
	group.SetLimit(concurrentGrantReadCount)
	for index, id := range ids {
		group.Go(func() error {
			response, err := f.client.GetGrant(ctx, &pb.GetGrantRequest{GrantId: id})
			grants[index] = response.GetGrant()
			return err
		})
	}
	_ = group.Wait() // searchLinks covers the grants whose read has failed.
	for index, id := range ids {
		if f.linksByGrantID[id] = (delegationLink{grants[index].GetIssuer(), grants[index].GetParentGrantId()}); grants[index] != nil {
			delete(missing, id)
		}
	}
}

// searchLinks searches the audit log for grants that have left the state. missing has a line that each of them allowed.
func (f *delegatorFinder) searchLinks(ctx context.Context, missing map[string]*decisionlog.Line) error {
	query := newCreationQuery(slices.Collect(maps.Values(missing)))
	for hasMore := true; hasMore && len(missing) > 0; hasMore = query.PageToken != "" {
		page, err := f.client.QueryAudit(ctx, query)
		if err != nil {
			return err
		}
		for _, match := range page.GetMatches() {
			for _, change := range append(match.GetEvent().GetAdditionalChanges(), match.GetEvent().GetChange()) {
				if id := change.GetGrantId(); missing[id] != nil && change.Kind == pb.Change_GRANT_CREATED {
					f.linksByGrantID[id] = delegationLink{match.GetCaller().GetSubject(), change.ParentGrantId}
					delete(missing, id)
				}
			}
		}
		query.PageToken = page.GetNextPageToken()
	}
	return nil
}

// newCreationQuery selects the events that can have created the grants of lines: every grant of a chain precedes its check,
// and covers the checked resource.
func newCreationQuery(lines []*decisionlog.Line) *pb.QueryAuditRequest {
	query := &pb.QueryAuditRequest{PageSize: listPageSize}
	if len(lines) > 0 && !slices.ContainsFunc(lines, func(line *decisionlog.Line) bool { return line.Resource != lines[0].Resource }) {
		query.Resource = lines[0].Resource
	}
	var end time.Time
	for _, line := range lines {
		latest, err := time.Parse(time.RFC3339Nano, line.Latest)
		if err != nil {
			return query
		}
		if latest.After(end) {
			end = latest
		}
	}
	query.EndTime = timestamppb.New(end.Add(time.Nanosecond))
	return query
}
