// Package localcheck answers grantd checks with a function call, from a copy of the
// grants in the program's own memory.
//
// The answers are as linearizable as a replica's: none allows a grant after its revoke was
// acknowledged. A replica of the program's site keeps the copy current, and promises every
// few milliseconds that no newer write is acknowledged yet. A [Checker] sends any check
// that it cannot prove that way to the cluster, so a fault costs latency and never an answer.
//
// It needs a client with a Site, a credential with the role "agent" for the scope,
// and "grantd witness --socket" on the same machine. docs/local-answers.md has the details.
package localcheck

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent/local"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/mirror"
)

// Config configures a [Checker].
type Config struct {
	// Scope is the resource patterns to hold in memory, such as "payments/**", or "**" for all.
	Scope []string
	// WitnessSocket is the socket of a witness on this machine. Its counter is the second timebase.
	WitnessSocket string
	// HasContinuousClock must be true. It is the promise that this machine's clocks keep
	// running while it is paused or migrated, as host_clock: continuous is for a node.
	HasContinuousClock bool
	// Logger, unless nil, receives the loss and return of the witness and of the feed.
	Logger *slog.Logger
}

// Checker decides checks in this process where it can, and through its client otherwise.
// It is safe for concurrent use, and implements the Checker of package middleware.
type Checker struct {
	cluster *client.Client
	decider *local.Decider

	mutex           sync.Mutex
	forwardedCounts map[string]uint64
}

// New returns a Checker that loads its scope in the background, and forwards checks
// until then. It fails only for an invalid config. Close the Checker before cluster.
func New(cluster *client.Client, config Config) (*Checker, error) {
	if !config.HasContinuousClock {
		return nil, errors.New("HasContinuousClock is false; on a machine whose clocks can freeze, check through the client itself")
	}
	if config.WitnessSocket == "" {
		return nil, errors.New(`WitnessSocket is empty, expected the path given to "grantd witness --socket"`)
	}
	decider, err := local.Start(local.Options{
		Scope: config.Scope, WitnessSocket: config.WitnessSocket, DialFeed: cluster.DialFeed, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	return &Checker{cluster: cluster, decider: decider, forwardedCounts: map[string]uint64{}}, nil
}

// Close stops the updates of the copy. Later checks are forwarded.
func (c *Checker) Close() { c.decider.Close() }

// WaitUntilReady returns once checks are answered locally. It returns an error at once
// if the cluster refuses the credential or the scope, or its replicas offer no local answers.
func (c *Checker) WaitUntilReady(ctx context.Context) error { return c.decider.WaitUntilReady(ctx) }

// Check is [client.Client.Check]. A local answer does not block.
func (c *Checker) Check(ctx context.Context, query client.Query) (client.Decision, error) {
	if decision, isLocal := c.TryCheck(query); isLocal {
		return decision, nil
	}
	return c.cluster.Check(ctx, query)
}

// ContinueSession is [client.Client.ContinueSession], for a decision of this Checker.
func (c *Checker) ContinueSession(ctx context.Context, query client.Query, decision client.Decision, sentAt time.Time,
) (context.Context, context.CancelFunc) {
	return c.cluster.ContinueSession(ctx, query, decision, sentAt)
}

// TryCheck returns the local answer, if there is one. Otherwise the caller must send query to the cluster.
func (c *Checker) TryCheck(query client.Query) (decision client.Decision, isLocal bool) {
	queries := [1]model.Query{{Subject: query.Subject, Action: query.Action, Resource: query.Resource, Context: query.Context}}
	if model.ValidateQuery(queries[0]) != nil {
		return client.Decision{}, false
	}
	causes := [1]mirror.Cause{mirror.CauseQuorum}
	if !query.Quorum {
		var decisions [1]model.Decision
		if proof := c.decider.DecideQueries(queries[:], decisions[:], causes[:]); causes[0] == mirror.CauseNone {
			return convertDecision(&decisions[0], proof), true
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forwardedCounts[string(causes[0])]++
	return client.Decision{}, false
}

func convertDecision(decision *model.Decision, proof freshness.Proof) client.Decision {
	result := client.Decision{
		Allowed: decision.Reason == client.Allowed, Reason: decision.Reason, Index: proof.ReleasedIndex,
		Earliest: proof.Interval.Earliest.ToTime(), Latest: proof.Interval.Latest.ToTime(),
	}
	if !decision.GrantID.IsZero() {
		result.GrantID, result.ExpiresAt = decision.GrantID.String(), decision.ExpiresAt.ToTime()
	}
	return result
}

// Status describes a [Checker].
type Status struct {
	// Err is nil while checks are answered locally, and otherwise says why not.
	Err error
	// Parent is the address of the replica that feeds the copy, or "".
	Parent string
	// GrantCount is the number of grants in memory.
	GrantCount int
	// ForwardedCounts has the number of checks without a local answer, by the reasons in docs/local-answers.md.
	ForwardedCounts map[string]uint64
}

// GetStatus returns the present state.
func (c *Checker) GetStatus() Status {
	status := c.decider.GetStatus()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Status{Err: status.Err, Parent: status.Parent, GrantCount: status.GrantCount, ForwardedCounts: maps.Clone(c.forwardedCounts)}
}
