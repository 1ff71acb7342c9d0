package checkprocess

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	dto "github.com/prometheus/client_model/go"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	servercheck "polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/metrics"
)

const (
	// A child that ran for less than stableLifetime delays the next one, by twice as much each time.
	stableLifetime                   = 10 * time.Second
	minRestartDelay, maxRestartDelay = 10 * time.Millisecond, 5 * time.Second
	// passTimeout is how long a connection waits for a child. After that the replica serves it.
	passTimeout      = 500 * time.Millisecond
	activityInterval = 100 * time.Millisecond
)

// RunOptions configures Host.Run.
type RunOptions struct {
	// NewCommand returns a command of this executable that calls OpenProcess.
	NewCommand func() *exec.Cmd
	// LifetimePipe is witness.OpenLifetimePipe.
	LifetimePipe *os.File
	// Checks and Trust are those of the replica's server.
	Checks *servercheck.Pipeline
	Trust  *authn.TrustStore
}

// Run keeps one child running until ctx ends, and returns once that has exited.
func (h *Host) Run(ctx context.Context, options RunOptions) {
	go h.reportActivity(ctx, options.Checks.Admission)
	var backoff wait.Backoff
	for {
		startedAt := time.Now()
		err := h.runChild(ctx, options)
		if time.Since(startedAt) > stableLifetime {
			backoff = wait.Backoff{}
		}
		if wait.Sleep(ctx, backoff.GetNextDelay(minRestartDelay, maxRestartDelay)) != nil {
			return
		}
		h.restartCount.Add(1)
		h.logger.Error("restarting the check process", "error", err)
	}
}

// reportActivity is check.Pipeline.ReportActivity for the checks of the children. It returns when ctx ends.
func (h *Host) reportActivity(ctx context.Context, controller *admission.Controller) {
	for reportedCount := uint64(0); wait.Sleep(ctx, activityInterval) == nil; {
		var count uint64
		for kind := range freshness.ProofKindCount {
			count += h.GetCheckCount(kind)
		}
		if count != reportedCount {
			reportedCount = count
			controller.ObserveChecks()
		}
	}
}

type passedConnection struct {
	socket   syscall.Conn
	received []byte
	errors   chan error
}

// PassSocket implements authn.PassSocket.
func (h *Host) PassSocket(ctx context.Context, socket syscall.Conn, received []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	passed := passedConnection{socket, received, make(chan error, 1)}
	select {
	case h.connections <- passed:
		return <-passed.errors == nil
	case <-ctx.Done():
		return false
	}
}

// AddMetrics makes the metrics of registry cover the children.
func (h *Host) AddMetrics(registry *metrics.Registry) {
	registry.SetChildProcess(h.gatherMetrics)
	registry.AddCounter("grantd_check_process_restarts_total", "Check processes that crashed or stalled, and were replaced.",
		func() float64 { return float64(h.restartCount.Load()) })
}

func (h *Host) gatherMetrics() metrics.Families {
	h.metricsMutex.Lock()
	defer h.metricsMutex.Unlock()
	sums := metrics.AddFamilies(nil, h.endedMetrics)
	if h.running != nil {
		h.running.refreshMetrics()
		sums = metrics.AddFamilies(sums, h.running.metrics)
	}
	return sums
}

func (h *Host) setRunningChild(next *child) {
	h.metricsMutex.Lock()
	defer h.metricsMutex.Unlock()
	if h.running != nil {
		isGauge := func(family *dto.MetricFamily) bool { return family.GetType() == dto.MetricType_GAUGE }
		h.endedMetrics = metrics.AddFamilies(h.endedMetrics, slices.DeleteFunc(h.running.metrics, isGauge))
	}
	h.running = next
}
