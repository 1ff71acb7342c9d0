package client

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
)

const (
	// batchCheckDelayPerItem postpones the hedge of a batch by its expected service time.
	batchCheckDelayPerItem = 10 * time.Microsecond
	// maxExplainedCount bounds the concurrent Explain calls of one batch.
	maxExplainedCount = 256
	// maxRepeatableRoundCount bounds the rounds of Explain calls in which a briefly stalled call is repeated.
	maxRepeatableRoundCount = 3
	// minRemainingRoundCount is the number of rounds that must fit before the deadline for a repetition that is not required.
	minRemainingRoundCount = 5
	// The client turns an allow that may have expired into a denial only after those rounds and within these two limits.
	// maxResultDelay limits the time from the earliest possible decision to its receipt, by which the denial can be early.
	// It is the default of max_clock_uncertainty. maxRemainingValidity limits the time in which a renewal can go unnoticed.
	maxResultDelay       = 500 * time.Millisecond
	maxRemainingValidity = time.Second
)

// batchEntry is one query of a batch with its latest decision, which was made at sentAt or later.
type batchEntry struct {
	query    *Query
	decision *Decision
	sentAt   time.Duration
	// hasLatestExpiry is true if no allowing grant outlasts the one in decision.
	hasLatestExpiry bool
}

// batchClock relates the cluster's time to readClock by all calls of a batch. A slow call alone overstates the time by up to its duration.
type batchClock struct {
	mutex sync.Mutex
	clock clusterClock
	// minDuration is that of the fastest call that has allowed.
	minDuration time.Duration
}

// recordDecision returns a lower bound on readClock at decision.Latest, which is at least sentAt.
func (b *batchClock) recordDecision(decision Decision, sentAt, receivedAt time.Duration) time.Duration {
	if !decision.Allowed {
		return sentAt
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.clock.tightest.latest.IsZero() || receivedAt-sentAt < b.minDuration {
		b.minDuration = receivedAt - sentAt
	}
	b.clock.observeInterval(decision.Earliest, decision.Latest, sentAt, receivedAt)
	return min(b.clock.convertTime(decision.Latest), receivedAt)
}

// isRepeatable reports whether the result of an Explain call that took duration is requested again once it may have expired.
// A renewal can have overtaken it. After the first round, a call that is about as slow as the fastest one has not stalled.
func (b *batchClock) isRepeatable(duration time.Duration, roundIndex int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasStalled := roundIndex == 0 || duration > b.minDuration+failedStallDuration
	return duration > slowCallDelay && hasStalled && roundIndex < maxRepeatableRoundCount
}

// BatchCheck decides up to 10,000 queries in one call and returns the decisions in
// order. It fails as a whole if one query is invalid or cannot be decided.
func (c *Client) BatchCheck(ctx context.Context, queries []Query) ([]Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.CheckTimeout)
	defer cancel()
	decisions, entries := make([]Decision, len(queries)), make([]*batchEntry, len(queries))
	for i := range queries {
		entries[i] = &batchEntry{query: &queries[i], decision: &decisions[i]}
	}
	// Asking again for only the expired allows would never end if grants expire less than
	// a round trip apart. Those that are about to expire therefore get their latest expiry,
	// after which the client can deny them by itself (journal/decisions/sdk-failover.md).
	startedAt, clock, roundIndex := readClock(), new(batchClock), 0
	err := c.decideEntries(ctx, entries, clock)
	for isFirstRepetition := true; err == nil; isFirstRepetition = false {
		now := readClock()
		deadline, _ := ctx.Deadline()
		mayDeny := roundIndex >= maxRepeatableRoundCount || time.Until(deadline) < minRemainingRoundCount*(now-startedAt)
		expired, expiring := listExpiringAllows(entries, now, 2*(now-startedAt), mayDeny)
		switch startedAt = now; {
		case len(expired) == 0:
			return decisions, nil
		case len(expiring) > maxExplainedCount && isFirstRepetition:
			err = c.decideEntries(ctx, expired, clock)
		default:
			err = c.explainEntries(ctx, expiring, clock, roundIndex)
			roundIndex++
		}
	}
	return nil, err
}

// listExpiringAllows returns the allows whose grant may have expired by now, and by now plus
// margin. It leaves out those that no other grant outlasts until they expire. With mayDeny, it then makes them denials.
func listExpiringAllows(entries []*batchEntry, now, margin time.Duration, mayDeny bool) (expired, expiring []*batchEntry) {
	for _, entry := range entries {
		if !entry.decision.mayHaveExpired(now + margin - entry.sentAt) {
			continue
		}
		switch isExpired := entry.decision.mayHaveExpired(now - entry.sentAt); {
		case isExpired && mayDeny && entry.hasLatestExpiry && entry.decision.mayHaveExpired(maxRemainingValidity):
			entry.decision.Allowed, entry.decision.Reason = false, ValidityUncertain
		case isExpired:
			expired, expiring = append(expired, entry), append(expiring, entry)
		case !entry.hasLatestExpiry:
			expiring = append(expiring, entry)
		}
	}
	return expired, expiring
}

func (c *Client) decideEntries(ctx context.Context, entries []*batchEntry, clock *batchClock) error {
	request := &pb.BatchCheckRequest{Checks: make([]*pb.CheckRequest, len(entries))}
	for i, entry := range entries {
		request.Checks[i] = entry.query.toProto()
	}
	batch := call{method: pb.PermissionService_BatchCheck_FullMethodName, request: request, hedging: quorumCheckHedging}
	batch.hedging.slowDelay += time.Duration(len(entries)) * batchCheckDelayPerItem
	outcome := invokeCall[pb.BatchCheckResponse](ctx, c, batch)
	if outcome.err != nil {
		return wrapContextError(ctx, outcome.err)
	}
	results := outcome.response.GetResults()
	if len(results) != len(entries) {
		return newError(ReasonInternal, "%d results for %d checks", len(results), len(entries))
	}
	receivedAt := readClock()
	for i, entry := range entries {
		*entry.decision = newDecision(results[i])
		entry.sentAt = clock.recordDecision(*entry.decision, outcome.sentAt, receivedAt)
	}
	return nil
}

// explainEntries decides entries again, each by the allowing grant that expires last.
func (c *Client) explainEntries(ctx context.Context, entries []*batchEntry, clock *batchClock, roundIndex int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxExplainedCount)
	for _, entry := range entries {
		group.Go(func() error {
			sentAt := readClock()
			response, err := c.Explain(ctx, *entry.query)
			*entry.decision, entry.hasLatestExpiry = findLatestAllow(response)
			entry.sentAt = clock.recordDecision(*entry.decision, sentAt, readClock())
			if now := readClock(); now-entry.sentAt > maxResultDelay || clock.isRepeatable(now-sentAt, roundIndex) {
				entry.hasLatestExpiry = false
			}
			return err
		})
	}
	return group.Wait()
}

// findLatestAllow returns the decision of response, by the allowing candidate that expires last.
// isFinal is false if the access can outlast that one, by an omitted candidate or by one that starts before it ends.
func findLatestAllow(response *pb.ExplainResponse) (decision Decision, isFinal bool) {
	decision, isFinal = newDecision(response.GetDecision()), !response.GetTruncated()
	for _, candidate := range response.GetCandidates() {
		if len(candidate.GetChain()) == 0 {
			continue
		}
		grant := candidate.GetChain()[0]
		expiresAt := candidate.GetExpiresAt().AsTime()
		endsLater := expiresAt.After(decision.ExpiresAt)
		switch reason := candidate.GetReason(); {
		case reason == Allowed && endsLater:
			decision.GrantID, decision.ExpiresAt = grant.GetGrantId(), expiresAt
		case (reason == NotYetValid || reason == ValidityUncertain) && endsLater && grant.GetNotBefore().AsTime().Before(decision.ExpiresAt):
			return decision, false
		case reason != Allowed:
			isFinal = true // The allowing candidates come first.
		}
	}
	return decision, isFinal && response.GetContinuesUntil() == nil
}
