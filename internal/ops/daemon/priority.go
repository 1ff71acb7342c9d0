package daemon

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/threads"
	"polaris.example/grantd/internal/base/wait"
)

const (
	// A short time slice preempts other threads only while its owner has used less than its share of the processor, and a bulk
	// load makes that share small. niceReduction multiplies it by nine. journal/decisions/check-process.md has the measurements.
	niceReduction = 10
	// Above maxRaisedUtilization of the cores, that share would starve the replica's leases.
	maxRaisedUtilization = 0.5
	priorityInterval     = 50 * time.Millisecond
	// minLowIntervalCount consecutive intervals below that utilization precede a raise.
	minLowIntervalCount = 20
	// unreadyIntervalCount more follow an interval in which the replica was not ready.
	unreadyIntervalCount = 200
)

// priorityPolicy decides when a process may run with a raised priority.
type priorityPolicy struct{ lowIntervalCount int }

func (p *priorityPolicy) observeUtilization(utilization float64) (isRaised bool) {
	p.lowIntervalCount++
	if utilization > maxRaisedUtilization {
		p.lowIntervalCount = min(p.lowIntervalCount, 0)
	}
	return p.lowIntervalCount >= minLowIntervalCount
}

// observeUnreadiness ends the raise. On a saturated machine, it delays the replica and the witness, whose leases and evidence checks need.
func (p *priorityPolicy) observeUnreadiness() { p.lowIntervalCount = -unreadyIntervalCount }

// adjustPriority raises the priority of this process while it uses little processor time and isReady holds, until
// ctx ends. Without CAP_SYS_NICE or a sufficient RLIMIT_NICE it fails, and changes nothing.
func adjustPriority(ctx context.Context, isReady func() bool) error {
	initial, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	var policy priorityPolicy
	currentNice := int(initial.Nice)
	for {
		startedAt, startUsage := time.Now(), readProcessorTime()
		if wait.Sleep(ctx, priorityInterval) != nil {
			return nil
		}
		if !isReady() {
			policy.observeUnreadiness()
		}
		nice := int(initial.Nice)
		if policy.observeUtilization(float64(readProcessorTime()-startUsage) / float64(time.Since(startedAt)) / float64(coreCount)) {
			nice -= niceReduction
		}
		if nice == currentNice {
			continue
		}
		if err := threads.ConfigureAll(func(threadID int) error { return unix.Setpriority(unix.PRIO_PROCESS, threadID, nice) }); err != nil {
			return err
		}
		currentNice = nice
	}
}

func readProcessorTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &value) // Every Linux kernel has this clock.
	return time.Duration(value.Nano())
}
