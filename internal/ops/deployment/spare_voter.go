package deployment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
)

const (
	readinessInterval = time.Second
	readinessTimeout  = 3 * time.Second
	// stablePeriod exceeds the time for which all pods of a release are ready between two restarts of its rolling update.
	stablePeriod = 20 * time.Second
	// Releases take turns of turnPeriod by the wall clock, and start an update only in the first startPeriod of their turn.
	// The first restart of one release is thus visible before the next release decides.
	turnPeriod  = 25 * time.Second
	startPeriod = 5 * time.Second

	singleReleaseTimeout = 10 * time.Second
	// multipleReleaseTimeout is below the 5 minutes for which Helm waits for a hook.
	multipleReleaseTimeout = 4 * time.Minute
)

// WaitForSpareVoter returns nil once release can restart its pods one at a time without costing the cluster its quorum.
// urlsByVoter has the HTTPS URLs of the voters of all releases, and authorities is the content of ca.crt.
func WaitForSpareVoter(ctx context.Context, release, authorities string, urlsByVoter map[string]string) error {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(authorities)) {
		return errors.New("the authorities have no PEM certificate")
	}
	httpClient := &http.Client{Timeout: readinessTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	defer httpClient.CloseIdleConnections()
	return waitForSpareVoter(ctx, release, slices.Sorted(maps.Keys(urlsByVoter)), func(voter string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, urlsByVoter[voter]+"/readyz", nil)
		if err != nil {
			return err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("/readyz returned %s", response.Status)
		}
		return nil
	})
}

func waitForSpareVoter(ctx context.Context, release string, voters []string, checkReadiness func(voter string) error) error {
	releases, deadline := listReleases(release, voters), time.Now().Add(singleReleaseTimeout)
	if len(releases) > 1 {
		deadline = time.Now().Add(multipleReleaseTimeout)
	}
	requiredCount := model.FaultModel{VoterCount: len(voters)}.GetQuorumSize() + 1
	var previous []string
	for changedAt := time.Now(); ; {
		ready, problems := listReadyVoters(voters, checkReadiness)
		now := time.Now()
		if !slices.Equal(ready, previous) {
			previous, changedAt = ready, now
		}
		turnStart := time.Duration(slices.Index(releases, release)) * turnPeriod
		sinceTurnStart := (time.Duration(now.UnixNano()) - turnStart) % (time.Duration(len(releases)) * turnPeriod)
		switch {
		case len(ready) >= requiredCount && (len(releases) == 1 || now.Sub(changedAt) >= stablePeriod && sinceTurnStart < startPeriod):
			return nil
		case now.After(deadline) && len(ready) >= requiredCount:
			return errors.New("voters keep restarting, as during the update of another release; repeat this update afterwards")
		case now.After(deadline):
			return fmt.Errorf("%d of %d voters are ready, expected %d so that a restart keeps the quorum; "+
				"start the others, or pass --no-hooks to Helm to accept an outage:\n%w", len(ready), len(voters), requiredCount, problems)
		}
		if err := wait.Sleep(ctx, readinessInterval); err != nil {
			return err
		}
	}
}

// listReleases returns release and the releases of voters, whose names are RELEASE-ORDINAL, in lexical order.
func listReleases(release string, voters []string) []string {
	releases := []string{release}
	for _, voter := range voters {
		releases = append(releases, strings.TrimSuffix(strings.TrimRight(voter, "0123456789"), "-"))
	}
	slices.Sort(releases)
	return slices.Compact(releases)
}

func listReadyVoters(voters []string, checkReadiness func(voter string) error) (ready []string, _ error) {
	problems := make([]error, len(voters))
	var workers sync.WaitGroup
	for index, voter := range voters {
		workers.Go(func() {
			if err := checkReadiness(voter); err != nil {
				problems[index] = fmt.Errorf("%s: %w", voter, err)
			}
		})
	}
	workers.Wait()
	for index, voter := range voters {
		if problems[index] == nil {
			ready = append(ready, voter)
		}
	}
	return ready, errors.Join(problems...)
}
