package witness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/wire"
)

// maxExitMessageCount bounds the sockets that a witness holds. A replica has one for each other voter.
const maxExitMessageCount = 16

// getLifetimePipe returns the read end and the write end of a pipe that this process never closes. The kernel closes
// the write end after the last thread of each process that holds it, so the end of the pipe proves that no check can follow.
var getLifetimePipe = sync.OnceValues(func() (descriptors [2]int, err error) {
	err = unix.Pipe2(descriptors[:], unix.O_CLOEXEC|unix.O_NONBLOCK)
	return descriptors, err
})

// OpenLifetimePipe returns a file that any other process must hold while it answers checks under the leases of this one.
func OpenLifetimePipe() (*os.File, error) {
	pipe, err := getLifetimePipe()
	if err != nil {
		return nil, err
	}
	duplicate, err := unix.FcntlInt(uintptr(pipe[1]), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), "lifetime pipe"), nil
}

// RegisterExitMessage asks the witness to write message.Token to socket once this process has ended.
// It needs no network access for that. A witness that restarts forgets the message.
func (c *Client) RegisterExitMessage(ctx context.Context, message *wire.ExitMessage, socket syscall.Conn) error {
	pipe, err := getLifetimePipe()
	if err != nil {
		return err
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	witness, err := dialWitness(ctx, c.socketPath)
	if err != nil {
		return err
	}
	defer witness.closeConnection()
	controlError := rawSocket.Control(func(descriptor uintptr) {
		_, _, err = witness.sendRequest(
			&wire.WitnessRequest{Body: &wire.WitnessRequest_ExitMessage{ExitMessage: message}},
			int(descriptor),
			pipe[0],
		)
	})
	return errors.Join(controlError, err)
}

// registerExitMessage takes over files, unless it fails.
func (s *server) registerExitMessage(ctx context.Context, message *wire.ExitMessage, files []*os.File) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cancelPrevious := s.exitMessages[message.GetNode()]
	switch {
	case len(files) != 2:
		return fmt.Errorf("exit_message has %d file descriptors, expected 2", len(files))
	case cancelPrevious != nil:
		cancelPrevious()
	case len(s.exitMessages) == maxExitMessageCount:
		return fmt.Errorf("the witness already holds the limit of %d exit messages", maxExitMessageCount)
	}
	ctx, cancel := context.WithCancel(ctx)
	s.exitMessages[message.GetNode()] = cancel
	context.AfterFunc(ctx, func() { closeFiles(files) })
	go func() {
		defer cancel()
		socket, pipe := files[0], files[1]
		if _, err := pipe.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
			// If this fails, the voter waits for the lease to expire.
			_, _ = socket.Write(message.GetToken())
		}
	}()
	return nil
}
