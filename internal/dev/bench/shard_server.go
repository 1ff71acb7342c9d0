package bench

import (
	"context"
	"io"
	"net/rpc"
	"runtime"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/dev/history"
)

// ShardTarget describes a built-in target to another process.
type ShardTarget struct {
	// Options loses its functions in transit.
	Options ClusterOptions
	// RoundTrips holds the values of Options.GetRoundTrip, if that is set.
	RoundTrips map[[2]string]time.Duration
	IsNoop     bool
}

func (t *ClusterTarget) describeTarget() ShardTarget {
	described := ShardTarget{Options: t.options, RoundTrips: map[[2]string]time.Duration{}}
	for _, from := range t.options.Description.Nodes {
		for _, to := range t.options.Description.Nodes {
			if t.options.GetRoundTrip != nil {
				described.RoundTrips[[2]string{from.Site, to.Site}] = t.options.GetRoundTrip(from.Site, to.Site)
			}
		}
	}
	return described
}

func (t *noopTarget) describeTarget() ShardTarget {
	described := t.ClusterTarget.describeTarget()
	described.IsNoop = true
	return described
}

func (t ShardTarget) connectTarget() (Target, error) {
	if len(t.RoundTrips) > 0 {
		t.Options.GetRoundTrip = func(from, to string) time.Duration { return t.RoundTrips[[2]string{from, to}] }
	}
	cluster, err := NewClusterTarget(t.Options)
	if t.IsNoop {
		return unsampledTarget{&noopTarget{ClusterTarget: cluster}}, err
	}
	return unsampledTarget{cluster}, err
}

// unsampledTarget leaves the sampling of the servers to the parent process.
type unsampledTarget struct{ Target }

func (unsampledTarget) SampleServers(context.Context) []ServerSample { return nil }

// ShardSetup is the request of Shard.CreateDriver.
type ShardSetup struct {
	Target     ShardTarget
	Workload   Workload
	History    HistorySetup
	ShardCount int
}

// ShardLoad is the request of Shard.RunLoad.
type ShardLoad struct {
	WarmUpStart history.Time
	CheckRate   float64
}

// ShardLoadResult has one meter per site, and the usage of the shard's process.
type ShardLoadResult struct {
	Meters  []meterSnapshot
	CPUTime time.Duration
	GCCount uint32
}

// Shard exposes the Driver of a child process through net/rpc, in which a bool stands for an empty message.
type Shard struct {
	ctx         context.Context
	driver      *Driver
	loadedCount atomic.Int64
}

// ServeShard is the main function of a child process. It returns when input ends, which the death of its parent causes.
func ServeShard(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := rpc.NewServer()
	if err := server.Register(&Shard{ctx: ctx}); err != nil {
		return err
	}
	// ServeConn itself would wait for a load in progress.
	reader, writer := io.Pipe()
	go server.ServeConn(pipeConnection{reader, output})
	_, err := io.Copy(writer, input)
	return err
}

// CreateDriver precedes all other calls.
func (s *Shard) CreateDriver(request ShardSetup, _ *bool) error {
	target, err := request.Target.connectTarget()
	if err != nil {
		return err
	}
	s.driver, err = newRecordingDriver(s.ctx, target, request.Workload, request.History)
	if err == nil {
		s.driver.shardCount = request.ShardCount
	}
	return err
}

// LoadGrants calls that of the Driver.
func (s *Shard) LoadGrants(bool, *bool) error {
	err := s.driver.LoadGrants(s.ctx, func(grantCount int) { s.loadedCount.Add(int64(grantCount)) })
	go reduceGCFrequency(s.ctx, &s.driver.workload, s.driver.shardCount)
	return err
}

// TakeLoadedCount returns the number of grants loaded since its last call.
func (s *Shard) TakeLoadedCount(_ bool, grantCount *int) error {
	*grantCount = int(s.loadedCount.Swap(0))
	return nil
}

// ConnectCheckers calls Driver.Connect.
func (s *Shard) ConnectCheckers(transport Interface, _ *bool) error {
	defer runtime.GC()
	return s.driver.Connect(s.ctx, transport)
}

// RunLoad sends the shard's traffic for one window.
func (s *Shard) RunLoad(request ShardLoad, result *ShardLoadResult) error {
	window := newWindow(request.WarmUpStart, s.driver.workload.WarmUp, s.driver.workload.Duration)
	load := s.driver.startRecordedLoad(s.ctx, window, request.CheckRate, nil)()
	result.CPUTime, result.GCCount = load.usage.generatorCPUTime, load.usage.generatorGCCount
	for _, meter := range load.meters {
		result.Meters = append(result.Meters, meter.takeSnapshot())
	}
	return nil
}

// LoadMassEndings calls that of the Driver.
func (s *Shard) LoadMassEndings(warmUpStart history.Time, _ *bool) error {
	return s.driver.loadMassEndings(s.ctx, warmUpStart)
}

// RunWriteLoad calls that of the Driver.
func (s *Shard) RunWriteLoad(load WriteLoad, result *WriteLoadResult) (err error) {
	*result, err = s.driver.runWriteLoad(s.ctx, load)
	return err
}

// ReadBack calls that of the Driver.
func (s *Shard) ReadBack(bool, *bool) error { return s.driver.ReadBack(s.ctx) }

// FinishHistory completes the shard's history file.
func (s *Shard) FinishHistory(bool, *bool) error { return s.driver.finishHistory() }
