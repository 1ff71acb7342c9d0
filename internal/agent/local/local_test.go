package local_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"polaris.example/grantd/internal/agent/local"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/wire/directstream"
	"polaris.example/grantd/test/fakereplica"
)

// startDecider returns a Decider whose parent "first" runs serveFirst. Its parent "second" is healthy.
func startDecider(t *testing.T, witnessSocket string, hasSecondParent bool, serveFirst func(net.Conn) error) *local.Decider {
	dialFeed := func(ctx context.Context, failedAddress string) (net.Conn, string, error) {
		address, serveFeed := "first", serveFirst
		if hasSecondParent && failedAddress == "first" {
			address, serveFeed = "second", fakereplica.ServeFeed
		}
		agentEnd, parentEnd := net.Pipe()
		context.AfterFunc(ctx, func() { _ = agentEnd.Close() })
		go func() { _ = serveFeed(parentEnd) }()
		return agentEnd, address, nil
	}
	decider, err := local.Start(local.Options{Scope: []string{fakereplica.Scope}, WitnessSocket: witnessSocket, DialFeed: dialFeed})
	testutil.RequireNoError(t, err)
	t.Cleanup(decider.Close)
	return decider
}

func waitUntilReady(t *testing.T, decider *local.Decider) error {
	ctx, cancel := context.WithTimeout(t.Context(), fakereplica.Timeout)
	defer cancel()
	return decider.WaitUntilReady(ctx)
}

// getForwardCause checks a valid grant.
func getForwardCause(decider *local.Decider) mirror.Cause {
	query, causes := fakereplica.NewQuery("reports/valid"), make([]mirror.Cause, 1)
	queries := []model.Query{{Subject: query.Subject, Action: query.Action, Resource: query.Resource}}
	decider.DecideQueries(queries, make([]model.Decision, 1), causes)
	return causes[0]
}

func TestDeciderLeavesAFaultyParent(t *testing.T) {
	for name, serveFirst := range map[string]func(net.Conn) error{
		"closed":    net.Conn.Close,
		"malformed": func(connection net.Conn) error { return directstream.New(connection).SendMessage([]byte{0xff}) },
		"silent": func(connection net.Conn) error {
			_, err := io.Copy(io.Discard, connection)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			decider := startDecider(t, fakereplica.StartWitness(t.Context(), t), true, serveFirst)
			testutil.RequireNoError(t, waitUntilReady(t, decider))
			testutil.RequireEqual(t, "parent", decider.GetStatus().Parent, "second")
			testutil.RequireEqual(t, "cause", getForwardCause(decider), mirror.CauseNone)
		})
	}
}

func TestDeciderReportsARefusalAtOnce(t *testing.T) {
	decider := startDecider(t, fakereplica.StartWitness(t.Context(), t), false, func(connection net.Conn) error {
		return directstream.New(connection).SendError(apierror.New(apierror.PermissionDenied, "the caller has no agent role"))
	})
	testutil.RequireEqual(t, "code", status.Code(waitUntilReady(t, decider)), codes.PermissionDenied)
	testutil.RequireEqual(t, "cause", getForwardCause(decider), mirror.CauseNoSnapshot)
}

func TestDeciderAnswersNothingAfterItsWitnessExits(t *testing.T) {
	ctx, stopWitness := context.WithCancel(t.Context())
	defer stopWitness()
	decider := startDecider(t, fakereplica.StartWitness(ctx, t), false, fakereplica.ServeFeed)
	testutil.RequireNoError(t, waitUntilReady(t, decider))
	stopWitness()
	testutil.WaitUntil(t, fakereplica.Timeout, "the status names the witness", func() bool {
		return errors.Is(decider.GetStatus().Err, os.ErrNotExist)
	})
	testutil.RequireEqual(t, "answered locally", getForwardCause(decider) == mirror.CauseNone, false)
}
