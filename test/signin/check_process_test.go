//go:build integration

package signin

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestCheckProcessAcceptsATokenOnlyWhileItIsValid(t *testing.T) {
	const tokenLifetime = 8 * time.Second
	f := newFixture(t)
	// openChecker returns once c1's check process has answered the user while its replica was paused.
	openChecker := func(user, subject string) (checkSubject func() error) {
		person := f.newTerminal(t)
		person.signIn(user, 0)
		token := strings.TrimSpace(person.runCommand(0, nil, "token"))
		node, err := f.cluster.FindNode("c1")
		harness.RequireNoError(t, err)
		sdk, err := client.New(client.Config{
			Endpoints: []client.Endpoint{{Address: node.GRPCAddress}}, CAFile: f.cluster.CAFile, DisableDiscovery: true, CheckTimeout: time.Second,
			GetToken: func(context.Context) (string, error) { return token, nil },
		})
		harness.RequireNoError(t, err)
		t.Cleanup(func() { _ = sdk.Close() })
		checkSubject = func() error {
			_, err := sdk.Check(t.Context(), client.Query{Subject: subject, Action: "read", Resource: "prod/db/orders/1"})
			return err
		}
		harness.WaitUntil(t, func() error {
			if err := checkSubject(); err != nil {
				return err
			}
			// Without a lease the check process cannot answer alone, and a pause would delay the next lease.
			status, err := f.cluster.GetStatus(t.Context(), "c1")
			if status.GetLeaseRemaining().AsDuration() <= 0 {
				return errors.Join(errors.New("c1 has no lease"), err)
			}
			harness.RequireNoError(t, f.cluster.PauseReplica(t.Context(), "c1"))
			defer func() { harness.RequireNoError(t, f.cluster.Resume(t.Context(), "c1")) }()
			return checkSubject()
		})
		return checkSubject
	}
	waitForRefusal := func(checkSubject func() error, cause string) {
		testutil.WaitUntil(t, harness.Timeout, "the caller is refused as "+cause, func() bool {
			err := checkSubject()
			return err != nil && strings.Contains(err.Error(), cause)
		})
	}

	checkBob := openChecker("bob", bob)
	f.runAsAdmin(t, "suspend-subject", bob, "--allow-unknown")
	if checkBob() == nil {
		t.Fatal("a suspended caller got a decision")
	}
	waitForRefusal(checkBob, "suspended")

	f.provider.TokenLifetime.Store(int64(tokenLifetime))
	waitForRefusal(openChecker("alice", alice), "expired")
}
