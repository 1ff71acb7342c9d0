package delayproxy

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. An idle Go runtime waits for its own timers
// in epoll_wait, whose timeout is in whole milliseconds, so time.Sleep wakes up
// to a millisecond late. A timerfd ends that same wait at the exact time.
// journal/delay-proxy.md has the measurements.
type preciseTimer struct{ file *os.File }

func newPreciseTimer() (preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return preciseTimer{}, err
	}
	return preciseTimer{os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleepUntil returns at deadline, or with an error once the timer is closed.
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
		setError = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(remaining.Nanoseconds())}, nil)
		return setError != nil
	})
	return errors.Join(err, setError)
}

func (t preciseTimer) close() { _ = t.file.Close() }
