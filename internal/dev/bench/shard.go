package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/dev/history"
)

const (
	// One process with more connections delays its own checks: it has one network poller, and each
	// garbage collection scans all their stacks (journal/decisions/load-generator.md).
	maxShardConnectionCount = 1250
	minShardCoreCount       = 4
	maxShardCount           = 64
	// These limits apply with any number of cores. The checker holds all grants of a shard in memory, and a process has limited descriptors.
	maxShardGrantCount  = 4_000_000
	maxShardSocketCount = 10_000
)

// loadGenerator is a Driver, or a shardedDriver.
type loadGenerator interface {
	LoadGrants(ctx context.Context, onProgress func(grantCount int)) error
	Connect(ctx context.Context, transport Interface) error
	runLoadAtRate(ctx context.Context, checkRate float64) *Measurement
	loadMassEndings(ctx context.Context, warmUpStart history.Time) error
	runWriteLoad(ctx context.Context, load WriteLoad) (WriteLoadResult, error)
	ReadBack(ctx context.Context) error
	finishHistory() error
	Close() error
}

// getShardCount applies the default of Options.ShardCount.
func (o *Options) getShardCount(target Target) (int, error) {
	w := &o.Workload
	_, isShardable := target.(shardableTarget)
	isShardable = isShardable && w.Name != Overload && w.Name != Noisy && w.Name != Operations
	switch limit := min(maxShardCount, w.GrantCount, cmp.Or(w.HostCount, w.ConnectionCount)); {
	case o.ShardCount < 0 || o.ShardCount > limit:
		return 0, fmt.Errorf("shard count %d is out of range: expected 0 to %d", o.ShardCount, limit)
	case o.ShardCount > 1 && !isShardable:
		return 0, fmt.Errorf("shard count %d is not supported: workload %s on %s runs in one process", o.ShardCount, w.Name, o.TargetName)
	case o.ShardCount == 0 && isShardable:
		preferredCount := min(w.ConnectionCount/maxShardConnectionCount, max(o.Cores.Load.Count, o.loadCoreCount)/minShardCoreCount)
		neededCount := 1 + max((w.getCapacity()-1)/maxShardGrantCount, (w.ConnectionCount-1)/maxShardSocketCount)
		return min(limit, max(preferredCount, neededCount)), nil
	}
	return max(1, o.ShardCount), nil
}

// shardableTarget is a target that another process can connect to.
type shardableTarget interface{ describeTarget() ShardTarget }

// shardedDriver divides a workload between child processes. Each has its own grants, and clients at every site.
// This process samples the servers, and merges the children's histograms and histories.
type shardedDriver struct {
	*Driver
	shards    []*rpc.Client
	processes []*exec.Cmd
	// abortRun reports the failure of a load, which has no error result.
	abortRun context.CancelCauseFunc
}

type pipeConnection struct {
	io.Reader
	io.WriteCloser
}

func startShards(
	ctx context.Context,
	abortRun context.CancelCauseFunc,
	target Target,
	options *Options,
	historySetup HistorySetup,
) (*shardedDriver, error) {
	local := options.Workload
	local.GrantCount, local.GroupCount = 1, 0
	driver, err := NewDriver(ctx, target, local, nil)
	if err != nil {
		return nil, err
	}
	d := &shardedDriver{Driver: driver, abortRun: abortRun}
	for len(d.shards) < options.ShardCount && err == nil {
		request := ShardSetup{
			Target: target.(shardableTarget).describeTarget(), History: historySetup, ShardCount: options.ShardCount,
			Workload: options.Workload.getShard(len(d.shards), options.ShardCount),
		}
		err = d.startShard(ctx, request)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start a shard of the generator: %w", err), d.Close())
	}
	return d, nil
}

func (d *shardedDriver) startShard(ctx context.Context, request ShardSetup) error {
	executable, err := os.Executable()
	command := exec.CommandContext(ctx, executable, "bench", "serve-shard")
	command.Stderr = os.Stderr
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(max(runtime.GOMAXPROCS(0)/request.ShardCount, 2*minShardCoreCount)))
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(err, inputError, outputError); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	shard := rpc.NewClient(pipeConnection{output, input})
	d.shards, d.processes = append(d.shards, shard), append(d.processes, command)
	return shard.Call("Shard.CreateDriver", request, nil)
}

func (d *shardedDriver) forEachShard(call func(index int, shard *rpc.Client) error) error {
	var group errgroup.Group
	for index, shard := range d.shards {
		group.Go(func() error { return call(index, shard) })
	}
	return group.Wait()
}

func (d *shardedDriver) LoadGrants(_ context.Context, onProgress func(grantCount int)) error {
	return d.forEachShard(func(_ int, shard *rpc.Client) error {
		call := shard.Go("Shard.LoadGrants", true, nil, nil)
		for isDone := false; !isDone; {
			select {
			case <-call.Done:
				isDone = true
			case <-time.After(time.Second):
			}
			var grantCount int
			_ = shard.Call("Shard.TakeLoadedCount", true, &grantCount) // A failure of the shard also ends call.
			onProgress(grantCount)
		}
		return call.Error
	})
}

func (d *shardedDriver) Connect(_ context.Context, transport Interface) error {
	return d.forEachShard(func(_ int, shard *rpc.Client) error { return shard.Call("Shard.ConnectCheckers", transport, nil) })
}

func (d *shardedDriver) runLoadAtRate(ctx context.Context, checkRate float64) *Measurement {
	request := ShardLoad{WarmUpStart: d.clock.getTime() + history.Time(pacerLeadTime), CheckRate: checkRate / float64(len(d.shards))}
	results := make([]ShardLoadResult, len(d.shards))
	var calls sync.WaitGroup
	calls.Go(func() {
		err := d.forEachShard(func(index int, shard *rpc.Client) error { return shard.Call("Shard.RunLoad", request, &results[index]) })
		if err != nil {
			d.abortRun(fmt.Errorf("a shard of the generator failed: %w", err))
		}
	})
	load := &loadRecord{window: newWindow(request.WarmUpStart, d.workload.WarmUp, d.workload.Duration)}
	load.usage = d.sampleUsage(ctx, load.window)
	calls.Wait()
	for _, site := range d.sites {
		load.meters = append(load.meters, newSiteMeter(site.Name, load.window))
	}
	for _, result := range results {
		load.usage.generatorCPUTime += result.CPUTime
		load.usage.generatorGCCount += result.GCCount
		for i, snapshot := range result.Meters {
			load.meters[i].addSnapshot(snapshot)
		}
	}
	return load.summarizeLoad()
}

func (d *shardedDriver) loadMassEndings(_ context.Context, warmUpStart history.Time) error {
	return d.forEachShard(func(_ int, shard *rpc.Client) error { return shard.Call("Shard.LoadMassEndings", warmUpStart, nil) })
}

func (d *shardedDriver) runWriteLoad(_ context.Context, load WriteLoad) (total WriteLoadResult, err error) {
	load.Rate /= float64(len(d.shards))
	results := make([]WriteLoadResult, len(d.shards))
	err = d.forEachShard(func(index int, shard *rpc.Client) error {
		return shard.Call("Shard.RunWriteLoad", load, &results[index])
	})
	for _, result := range results {
		total.WriteCount += result.WriteCount
		total.CPUTime += result.CPUTime
	}
	return total, err
}

func (d *shardedDriver) ReadBack(context.Context) error {
	return d.forEachShard(func(_ int, shard *rpc.Client) error { return shard.Call("Shard.ReadBack", true, nil) })
}

// finishHistory also ends the shards, which frees their memory for the verification.
func (d *shardedDriver) finishHistory() error {
	return d.forEachShard(func(_ int, shard *rpc.Client) error {
		return errors.Join(shard.Call("Shard.FinishHistory", true, nil), shard.Close())
	})
}

func (d *shardedDriver) Close() error {
	for _, command := range d.processes {
		killProcess(command)
	}
	return d.Driver.Close()
}

func killProcess(command *exec.Cmd) {
	_ = command.Process.Kill() // It may have exited already.
	_ = command.Wait()         // It reports the kill.
}
