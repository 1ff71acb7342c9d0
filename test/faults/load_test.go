package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/bench"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/test/harness"
)

const (
	hotKeyCount   = 3
	probeInterval = 20 * time.Millisecond
	writeInterval = 50 * time.Millisecond
	floorInterval = 500 * time.Millisecond
	// hotWriteTimeout moves a write on from a paused node, which then holds a duplicate.
	hotWriteTimeout = time.Second
	// maxLoadDuration ends the load of a test that never stops it.
	maxLoadDuration = 10 * time.Minute
)

// load is the background traffic of a scenario.
type load struct {
	*recorder
	driver  *bench.Driver
	cancel  context.CancelFunc
	workers sync.WaitGroup
	// startProbe checks the hot keys at node until the load stops.
	startProbe func(node string, path checkPath)

	mutex sync.Mutex
	// operations holds the decided checks and the writes of the hot keys.
	operations []porcupine.Operation
	// lastCheckByNode and lastWrite hold the start of the latest call on a hot key that succeeded.
	lastCheckByNode map[string]history.Time
	lastWrite       history.Time
	failures        []error
}

// newWorkload scales the benchmark's traffic down. Half of the grants expire within seconds, so that checks
// cross expiries during the faults.
func newWorkload(t *testing.T, options scenarioOptions) bench.Workload {
	workload, err := bench.NewWorkload(bench.Polaris)
	harness.RequireNoError(t, err)
	workload.GrantCount, workload.ConnectionCount = 300, len(voters)
	workload.Lifetimes = []bench.Lifetime{{Share: 0.5, Duration: 2 * time.Second}, {Share: 0.5, Duration: time.Hour}}
	workload.WarmUp, workload.Duration = 0, maxLoadDuration
	workload.CheckRate, workload.WriteRate, workload.ContendedShare, workload.QuorumShare = 400, cmp.Or(options.writeRate, 40), 0.2, 0.1
	if options.quorumOnly {
		workload.QuorumShare = 1
	}
	return workload
}

func startLoad(t *testing.T, cluster *devcluster.Cluster, r *recorder, options scenarioOptions) *load {
	target, err := bench.NewClusterTarget(bench.ClusterOptions{Description: cluster.Description, KeepRemoteStandby: true})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = target.Close() })
	driver, err := bench.NewDriver(t.Context(), target, newWorkload(t, options), r.history)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = driver.Close() })
	r.getTime = driver.GetTime
	harness.RequireNoError(t, errors.Join(driver.LoadGrants(t.Context(), nil), driver.Connect(t.Context(), bench.InterfaceSDK)))

	ctx, cancel := context.WithTimeout(t.Context(), maxLoadDuration)
	l := &load{recorder: r, driver: driver, cancel: cancel, lastCheckByNode: map[string]history.Time{}}
	l.startProbe = func(node string, path checkPath) { l.workers.Go(func() { l.probeNode(ctx, node, path) }) }
	t.Cleanup(l.stop)
	l.workers.Go(func() {
		_, err := driver.RunLoad(ctx)
		l.addFailure(err)
	})
	for key := range hotKeyCount {
		l.workers.Go(func() { l.writeHotKey(ctx, key) })
	}
	paths := []checkPath{unaryPath, streamPath, unaryQuorumPath, grpcStreamPath, pendingBatchPath}
	if options.quorumOnly {
		paths = []checkPath{unaryQuorumPath, streamQuorumPath}
	}
	for _, node := range cluster.ListNodeNames() {
		l.workers.Go(func() { l.recordFloors(ctx, cluster, node) })
		for _, path := range paths {
			l.startProbe(node, path)
		}
	}
	l.startGroupLoad(ctx, cluster.ListNodeNames(), options)
	return l
}

func getHotSubject(key int) string { return fmt.Sprint("user:hot-", key) }

func (l *load) probeNode(ctx context.Context, node string, path checkPath) {
	for count := 0; wait.Sleep(ctx, probeInterval) == nil; count++ {
		key := count % hotKeyCount
		if check := l.sendCheck(ctx, node, path, getHotSubject(key)); check.Failure == "" {
			l.mutex.Lock()
			l.lastCheckByNode[node] = max(l.lastCheckByNode[node], check.Start)
			l.operations = append(l.operations, porcupine.Operation{
				Input: keyInput{key, checkKind}, Output: keyOutput{check.Reason, check.GrantID}, Call: int64(check.Start), Return: int64(check.End),
			})
			l.mutex.Unlock()
		}
	}
}

// writeHotKey alternately grants and revokes. It retries a write at random nodes under
// one operation ID until it succeeds, so the attempts together are one operation.
func (l *load) writeHotKey(ctx context.Context, key int) {
	random := rand.New(rand.NewPCG(uint64(key), 0))
	// liveGrant is nil before a grant and set before a revoke.
	var liveGrant *pb.Grant
	for wait.Sleep(ctx, writeInterval) == nil {
		write, kind := newGrant(getHotSubject(key), time.Hour), grantKind
		if liveGrant != nil {
			write, kind = newRevoke(liveGrant), revokeKind
		}
		// A write that the end of the load interrupts can take effect at any later time.
		operation := porcupine.Operation{Input: keyInput{key, kind}, Output: keyOutput{}, Call: int64(l.getTime()), Return: math.MaxInt64}
		start, result := l.getTime(), l.retryWrite(ctx, write, random)
		l.mutex.Lock()
		if result != nil {
			liveGrant, l.lastWrite = result.GetGrant(), max(l.lastWrite, start)
			operation.Output, operation.Return = keyOutput{grantID: liveGrant.GetGrantId()}, int64(l.getTime())
		}
		l.operations = append(l.operations, operation)
		l.mutex.Unlock()
		if result == nil {
			return
		}
	}
}

// retryWrite returns nil if ctx ends first or the write is rejected.
func (l *load) retryWrite(ctx context.Context, write *pb.Write, random *rand.Rand) *pb.WriteResult {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, hotWriteTimeout)
		results, failure := l.sendWrites(attemptContext, voters[random.IntN(len(voters))], write)
		cancel()
		switch {
		case failure == nil:
			return results[0]
		case !history.IsOutcomeUnknown(failure):
			l.addFailure(fmt.Errorf("write {%v}: %w", write, failure))
			return nil
		case wait.Sleep(ctx, probeInterval) != nil:
			return nil
		}
	}
}

// recordFloors skips a node that is not ready, whose applied entries a cold start may still replace.
func (l *load) recordFloors(ctx context.Context, cluster *devcluster.Cluster, node string) {
	for wait.Sleep(ctx, floorInterval) == nil {
		if status, err := cluster.GetStatus(ctx, node); err == nil && status.GetReady() {
			l.history.RecordFloor(history.Floor{
				ObservedAt: l.getTime(), Index: status.GetAppliedIndex(), Floor: history.Time(status.GetTimeFloor().AsTime().UnixNano()),
			})
		}
	}
}

func (l *load) addFailure(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failures = append(l.failures, err)
}

// checkProgress returns nil once a write of a hot key, and a probe of each of nodes, have started after start and succeeded.
func (l *load) checkProgress(start history.Time, nodes []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, node := range nodes {
		if l.lastCheckByNode[node] < start {
			return fmt.Errorf("%s has decided no probe since %s", node, l.lastCheckByNode[node])
		}
	}
	if l.lastWrite < start {
		return fmt.Errorf("no write of a hot key has succeeded since %s: %w", l.lastWrite, errors.Join(l.failures...))
	}
	return nil
}

func (l *load) stop() {
	l.cancel()
	l.workers.Wait()
}

func (l *load) stopAndVerify(t *testing.T) {
	t.Helper()
	l.stop()
	readBackError := l.driver.ReadBack(harness.NewContext(t))
	report := l.history.Verify()
	t.Logf(
		"verified %d checks, %d writes and %d reads, and %d operations on hot keys",
		report.CheckCount,
		report.WriteCount,
		report.ReadCount,
		len(l.operations),
	)
	harness.RequireNoError(t, errors.Join(errors.Join(l.failures...), readBackError, report.Err(), checkLinearizability(l.operations)))
}
