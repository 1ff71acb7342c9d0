package deployment

import (
	"cmp"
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
	// checkReplicaRestartTimeout replaces stablePeriod while a check replica of another release is not ready.
	// An update restarts those first. One that stays down for longer has failed or is not installed yet, and blocks no update.
	checkReplicaRestartTimeout = 2 * time.Minute
	// Releases take turns of turnPeriod by the wall clock, and start an update only in the first startPeriod of their turn.
	// The first restart of one release is thus visible before the next release decides.
	turnPeriod  = 25 * time.Second
	startPeriod = 5 * time.Second

	singleReleaseTimeout = 10 * time.Second
	// multipleReleaseTimeout is below the 5 minutes for which Helm waits for a hook.
	multipleReleaseTimeout = 4 * time.Minute
)

// WaitForSpareVoter returns nil once release can restart its pods one at a time without costing the cluster its quorum.
// urlsByVoter and urlsByCheckReplica have the HTTPS URLs of the nodes of all releases, and authorities is the content of ca.crt.
func WaitForSpareVoter(ctx context.Context, release, authorities string, urlsByVoter, urlsByCheckReplica map[string]string) error {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(authorities)) {
		return errors.New("the authorities have no PEM certificate")
	}
	httpClient := &http.Client{Timeout: readinessTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	defer httpClient.CloseIdleConnections()
	voters, checkReplicas := slices.Sorted(maps.Keys(urlsByVoter)), slices.Sorted(maps.Keys(urlsByCheckReplica))
	return waitForSpareVoter(ctx, release, voters, checkReplicas, func(node string) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, cmp.Or(urlsByVoter[node], urlsByCheckReplica[node])+"/readyz", nil)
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

func waitForSpareVoter(ctx context.Context, release string, voters, checkReplicas []string, checkReadiness func(node string) error) error {
	releases, deadline := listReleases(release, voters), time.Now().Add(singleReleaseTimeout)
	if len(releases) > 1 {
		deadline = time.Now().Add(multipleReleaseTimeout)
	}
	requiredCount := model.FaultModel{VoterCount: len(voters)}.GetQuorumSize() + 1
	// Only the update of another release that has voters can proceed from a check replica to a voter.
	checkReplicas = slices.DeleteFunc(slices.Clone(checkReplicas), func(node string) bool {
		return getRelease(node) == release || !slices.Contains(releases, getRelease(node))
	})
	var previous []string
	for changedAt := time.Now(); ; {
		// Two readinessTimeouts in sequence could miss the startPeriod.
		var readyReplicas []string
		var poll sync.WaitGroup
		poll.Go(func() { readyReplicas, _ = listReadyVoters(checkReplicas, checkReadiness) })
		ready, problems := listReadyVoters(voters, checkReadiness)
		poll.Wait()
		now, requiredPeriod := time.Now(), stablePeriod
		if readyNodes := slices.Concat(ready, readyReplicas); !slices.Equal(readyNodes, previous) {
			previous, changedAt = readyNodes, now
		}
		if len(readyReplicas) < len(checkReplicas) {
			requiredPeriod = checkReplicaRestartTimeout
		}
		turnStart := time.Duration(slices.Index(releases, release)) * turnPeriod
		sinceTurnStart := (time.Duration(now.UnixNano()) - turnStart) % (time.Duration(len(releases)) * turnPeriod)
		switch {
		case len(ready) >= requiredCount && (len(releases) == 1 || now.Sub(changedAt) >= requiredPeriod && sinceTurnStart < startPeriod):
			return nil
		case now.After(deadline) && len(ready) >= requiredCount:
			return errors.New("nodes keep restarting, as during the update of another release; repeat this update afterwards")
		case now.After(deadline):
			return fmt.Errorf("%d of %d voters are ready, expected %d so that a restart keeps the quorum; "+
				"start the others, or pass --no-hooks to Helm to accept an outage:\n%w", len(ready), len(voters), requiredCount, problems)
		}
		if err := wait.Sleep(ctx, readinessInterval); err != nil {
			return err
		}
	}
}

func getRelease(node string) string {
	return strings.TrimSuffix(strings.TrimRight(node, "0123456789"), "-")
}

// listReleases returns release and the releases of voters, whose names are RELEASE-ORDINAL, in lexical order.
func listReleases(release string, voters []string) []string {
	releases := []string{release}
	for _, voter := range voters {
		releases = append(releases, getRelease(voter))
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
