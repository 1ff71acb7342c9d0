package client

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// Go runs timers on time however busy a process is, but polls the network only when
// a processor has nothing else to do. An overdue answer may thus be waiting in its
// socket. A hedge would then add to the backlog that caused it, and a short pause
// would last for seconds (journal/failover.md).

const (
	// maxIdlePollDelay is the longest that a poll takes in a process without a backlog.
	maxIdlePollDelay = time.Millisecond
	// maxPollCount covers a poll that began before the request, one for sending the
	// request, and one for its answer.
	maxPollCount = 3
)

// pollers makes concurrent callers share one waitForPoll.
var pollers singleflight.Group

// waitForLocalBacklog returns once this process has had the chance to send its queued
// requests and read their answers. Without a backlog that takes microseconds.
func waitForLocalBacklog() {
	for range maxPollCount {
		start := readClock()
		_, err, _ := pollers.Do("", func() (any, error) { return nil, waitForPoll() })
		if err != nil || readClock()-start <= maxIdlePollDelay {
			return
		}
	}
}

type pipe struct{ reader, writer *os.File }

var getPollPipe = sync.OnceValues(func() (p pipe, err error) {
	p.reader, p.writer, err = os.Pipe()
	return p, err
})

// waitForPoll passes one byte through Go's network poller, which reports descriptors
// in the order in which they became readable. It fails where pipes cannot be polled.
func waitForPoll() error {
	p, err := getPollPipe()
	if err != nil {
		return err
	}
	connection, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	var buffer [1]byte
	var writtenCount int
	var writeError error
	// Read calls the function again when the poller reports the pipe.
	err = connection.Read(func(uintptr) bool {
		if writtenCount > 0 {
			return true
		}
		writtenCount, writeError = p.writer.Write(buffer[:])
		return writeError != nil
	})
	if writtenCount > 0 {
		_, err = p.reader.Read(buffer[:])
	}
	return errors.Join(err, writeError)
}
