package delayproxy

import (
	"context"
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. An idle Go runtime waits for its own timers
// in epoll_wait, whose timeout is in whole milliseconds, so time.Sleep wakes up
// to a millisecond late. A timerfd ends that same wait at the exact time.
// journal/decisions/delay-proxy.md has the measurements.
type preciseTimer struct{ file *os.File }

// idleTimers lets connections share timers, so that a quiet one holds no descriptor for them.
var idleTimers = make(chan preciseTimer, 256)

// sleepUntil returns true at deadline, or false once ctx ends. At the descriptor limit it is only less precise.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	if time.Until(deadline) <= 0 {
		return true
	}
	if timer, err := acquireTimer(); err == nil {
		keepOpen := context.AfterFunc(ctx, timer.closeTimer)
		err = timer.sleepUntil(deadline)
		if keepOpen() {
			releaseTimer(timer)
		}
		if err == nil {
			return true
		}
	}
	return sleepCoarselyUntil(ctx, deadline)
}

// sleepCoarselyUntil is sleepUntil on a Go timer, which is precise only in a busy process.
func sleepCoarselyUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(deadline)):
		return true
	}
}

func releaseTimer(timer preciseTimer) {
	select {
	case idleTimers <- timer:
	default:
		timer.closeTimer()
	}
}

func acquireTimer() (preciseTimer, error) {
	select {
	case timer := <-idleTimers:
		return timer, nil
	default:
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, err
	}
	return preciseTimer{os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t preciseTimer) sleepUntil(deadline time.Time) error {
	connection, err := t.file.SyscallConn()
	if err != nil {
		return err
	}
	// Read calls the function again each time the descriptor becomes readable.
	// Setting the timer clears its readiness, so it never has to be read.
	var setError error
	err = connection.Read(func(descriptor uintptr) (isDone bool) {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}
		// Package rawsocket explains why the call is raw.
		if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0); errno != 0 {
			setError = errno
		}
		return setError != nil
	})
	return errors.Join(err, setError)
}

func (t preciseTimer) closeTimer() { _ = t.file.Close() }
