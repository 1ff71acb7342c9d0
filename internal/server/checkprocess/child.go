package checkprocess

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/metrics"
)

const (
	pollInterval = 250 * time.Millisecond
	// A child is killed once a poll is unanswered after maxMissedPollCount intervals. They are
	// counted and not timed, so that a pause of both processes kills nothing.
	maxMissedPollCount = 12
	// stopTimeout covers the draining of a child's connections.
	stopTimeout   = 2 * time.Second
	gatherTimeout = 500 * time.Millisecond
)

var errStalled = fmt.Errorf("it did not answer for %s", maxMissedPollCount*pollInterval)

// child is the replica's handle on one check process.
type child struct {
	host        *Host
	passedFiles *net.UnixConn
	calls       *rpc.Client
	// sentIndex is the latest one that the process may have opened.
	sentIndex *numberedIndex

	// The Host's metricsMutex guards the remaining fields. gathering is nil unless a call is in progress.
	metrics   metrics.Families
	gathering *rpc.Call
}

// runChild starts a process, and returns why it has exited.
func (h *Host) runChild(ctx context.Context, options RunOptions) error {
	files := make([]*os.File, inheritedFileCount)
	sockets := make([]*net.UnixConn, inheritedFileCount)
	for position, socketType := range map[int]int{
		passedFilesSocket: unix.SOCK_SEQPACKET, hostCallsSocket: unix.SOCK_STREAM, childCallsSocket: unix.SOCK_STREAM,
		signalSocket: unix.SOCK_STREAM,
	} {
		hostEnd, childEnd, err := newSocketPair(socketType)
		if err != nil {
			return err
		}
		defer hostEnd.Close()
		defer childEnd.Close()
		sockets[position], files[position] = hostEnd, childEnd
	}
	files[pageFile] = h.pageMemory.GetFile()
	h.signals.Store(sockets[signalSocket])
	go h.serveRoundRequests(sockets[signalSocket])

	lifetime, endLifetime := context.WithCancel(context.Background())
	defer endLifetime()
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, hostService{lifetime, h, options.Checks, &runningRequests{}}); err != nil {
		return err
	}
	command := options.NewCommand()
	files[lifetimePipe] = options.LifetimePipe
	command.ExtraFiles = files
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// The signal follows the end of the thread that starts the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return err
	}
	h.logger.Info("started the check process", "pid", command.Process.Pid)

	c := &child{host: h, passedFiles: sockets[passedFilesSocket], calls: rpc.NewClient(sockets[childCallsSocket])}
	h.setRunningChild(c)
	defer h.setRunningChild(nil)
	go server.ServeConn(sockets[hostCallsSocket])
	var workers sync.WaitGroup
	var failures [3]error
	for position, work := range []func() error{
		func() error { return c.passFiles(lifetime) },
		func() error { return c.pollProcess(lifetime, options.Trust) },
		func() error { return stopProcess(ctx, lifetime, command.Process) },
	} {
		workers.Go(func() {
			failures[position] = work()
			_ = command.Process.Kill() // It may have exited.
		})
	}
	exitError := command.Wait()
	endLifetime()
	_ = c.passedFiles.Close() // That interrupts a write.
	workers.Wait()
	if sent := c.sentIndex.index; sent != nil {
		sent.ResetExternalReaders()
	}
	return errors.Join(append(failures[:], exitError)...)
}

// stopProcess asks the process to stop once ctx ends, and returns when it should have.
func stopProcess(ctx, lifetime context.Context, process *os.Process) error {
	select {
	case <-ctx.Done():
		err := errors.Join(process.Signal(syscall.SIGTERM), process.Signal(syscall.SIGCONT))
		_ = wait.Sleep(lifetime, stopTimeout) // The end of lifetime is the expected result.
		return err
	case <-lifetime.Done():
		return nil
	}
}

// passFiles sends the indexes and the connections until ctx ends. It takes no connection before the process has started.
func (c *child) passFiles(ctx context.Context) error {
	if err := c.sendIndex(); err != nil {
		return err
	}
	if _, err := c.passedFiles.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("wait for its start: %w", err)
	}
	c.host.started.Store(&startedChild{lifetime: ctx, passedFiles: c.passedFiles})
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.host.indexChanges:
			if err := c.sendIndex(); err != nil {
				return err
			}
		case passed := <-c.host.connections:
			passed.errors <- c.sendFile(append([]byte{packetConnection}, passed.received...), passed.socket)
		}
	}
}

func (c *child) sendIndex() error {
	latest := c.host.currentIndex.Load()
	if latest == c.sentIndex {
		return nil
	}
	c.sentIndex = latest
	packet := binary.NativeEndian.AppendUint64([]byte{packetIndex}, latest.number)
	if latest.index != nil {
		if memory, isShared := latest.index.GetSharedMemory().(*sharedmemory.Memory); isShared {
			return c.sendFile(packet, memory.GetFile())
		}
	}
	_, err := c.passedFiles.Write(packet)
	return err
}

func (c *child) sendFile(packet []byte, file syscall.Conn) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		_, _, err = c.passedFiles.WriteMsgUnix(packet, unix.UnixRights(int(descriptor)), nil)
	})
	return errors.Join(controlError, err)
}

// pollProcess copies the process's use of authorities to trust, until ctx ends or the process stops answering.
func (c *child) pollProcess(ctx context.Context, trust *authn.TrustStore) error {
	for {
		var usages []authn.AuthorityUsage
		call := c.calls.Go(serviceName+".ListAuthorityUsages", true, &usages, nil)
		for missedCount := 0; missedCount == 0 || len(call.Done) == 0; missedCount++ {
			if missedCount == maxMissedPollCount {
				return errStalled
			}
			if wait.Sleep(ctx, pollInterval) != nil {
				return nil
			}
		}
		if err := (<-call.Done).Error; err != nil {
			return err
		}
		trust.MergeAuthorityUsages(usages)
	}
}

// refreshMetrics keeps the earlier values if the process does not answer in time.
func (c *child) refreshMetrics() {
	if c.gathering == nil || len(c.gathering.Done) > 0 {
		c.gathering = c.calls.Go(serviceName+".GatherMetrics", true, new([][]byte), nil)
	}
	select {
	case call := <-c.gathering.Done:
		c.gathering = nil
		if families, err := decodeFamilies(*call.Reply.(*[][]byte)); call.Error == nil && err == nil {
			c.metrics = families
		}
	case <-time.After(gatherTimeout):
	}
}

func decodeFamilies(encoded [][]byte) (families metrics.Families, err error) {
	for _, data := range encoded {
		family := &dto.MetricFamily{}
		if err := proto.Unmarshal(data, family); err != nil {
			return nil, err
		}
		families = append(families, family)
	}
	return families, nil
}
