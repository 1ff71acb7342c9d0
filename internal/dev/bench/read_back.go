package bench

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// readBackConcurrency bounds the reads of one site, and the retried writes, that are in flight.
	readBackConcurrency = 256
	// A large population gets more workers for its checks, each of which can take a round trip between continents.
	grantsPerReadBackWorker = 100
	maxReadBackWorkerCount  = 2048
	// readBackSampleSize is how many of the untouched preloaded grants are read in addition to being checked.
	readBackSampleSize = 5000
)

// ReadBack closes the checkers, resolves the writes whose outcome is unknown, checks every grant once,
// and reads those that the load created or revoked and a sample of the others.
func (d *Driver) ReadBack(ctx context.Context) error {
	if err := d.closeCheckers(); err != nil {
		return err
	}
	if err := d.resolveWrites(ctx); err != nil {
		return fmt.Errorf("resolve writes with unknown outcomes: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	workerCount := min(max(readBackConcurrency, d.workload.GrantCount/grantsPerReadBackWorker), maxReadBackWorkerCount)
	for i, site := range d.sites {
		checker, err := d.target.NewChecker(ctx, site.Name, InterfaceSDK)
		if err != nil {
			return errors.Join(fmt.Errorf("connect a checker at site %q: %w", site.Name, err), group.Wait())
		}
		defer checker.Close()
		readSlots := make(chan struct{}, readBackConcurrency)
		for worker := range workerCount {
			group.Go(func() error {
				first, stride := grantNumber(1+i+worker*len(d.sites)), grantNumber(workerCount*len(d.sites))
				for n := first; n <= d.population.getLastNumber(); n += stride {
					if err := retryCall(ctx, func() error { return d.readBackGrant(ctx, site, checker, readSlots, n) }); err != nil {
						return fmt.Errorf("read back at site %q: %w", site.Name, err)
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

func (d *Driver) readBackGrant(ctx context.Context, site *siteClients, checker Checker, readSlots chan struct{}, n grantNumber) error {
	p, query, checkError := d.population, d.population.newQuery(n, 0), make(chan error, 1)
	call := history.Call{Start: d.clock.getTime(), Node: site.Name}
	checker.CheckAsync(query, func(decision client.Decision, err error) {
		call.End = d.clock.getTime()
		d.recordCheck(call, query, &decision, err)
		checkError <- err
	})
	isSampled := p.hashValue(uint64(n), 2)%uint64(d.workload.GrantCount) < readBackSampleSize
	// The checker verifies no reads of grants that can use groups.
	if err := <-checkError; err != nil || p.teams.groupCount > 0 || !p.isIssued(n) ||
		(n <= d.lastPreloadedNumber && !p.isRevoked(n) && !isSampled) {
		return err
	}
	readSlots <- struct{}{}
	defer func() { <-readSlots }()
	call.Start = d.clock.getTime()
	response, err := site.writer.GetGrant(ctx, &pb.GetGrantRequest{GrantId: p.getID(n)})
	call.End = d.clock.getTime()
	if err != nil && apierror.From(err).Reason != apierror.GrantNotFound {
		return err
	}
	d.history.RecordRead(history.Read{Call: call, GrantID: p.getID(n), Grant: response.GetGrant()})
	return nil
}

func retryCall(ctx context.Context, call func() error) error {
	for attempt := 1; ; attempt++ {
		if err := errors.Join(ctx.Err(), call()); err == nil || attempt == maxAttemptCount || wait.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// resolveWrites retries each write whose outcome is unknown in a call of its own. A batch would impose an order
// that the writes never had, and the cluster refuses a write if a later one of its batch has already run on the same target.
func (d *Driver) resolveWrites(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readBackConcurrency)
	for index, write := range d.unresolved {
		// The load has ended, and several of these writes can belong to one busy key, which allows only one at a time.
		write.busyKey = nil
		group.Go(func() error { return d.resolveWrite(ctx, d.sites[index%len(d.sites)], write) })
	}
	d.unresolved = nil
	return group.Wait()
}

func (d *Driver) resolveWrite(ctx context.Context, site *siteClients, write *plannedWrite) error {
	err := d.executeUntilResolved(ctx, site, []*plannedWrite{write})
	// A write that never took effect is refused once its operation ID is five minutes old.
	if err != nil && apierror.From(err).Reason == apierror.OperationIDSkewed {
		return nil
	}
	return err
}
