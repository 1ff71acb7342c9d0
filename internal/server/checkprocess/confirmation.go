package checkprocess

import (
	"context"
	"encoding/json"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/replica/confirmers"
	"polaris.example/grantd/internal/replica/peer"
)

// startedChild is a check process that reads the files which the replica passes.
type startedChild struct {
	// lifetime ends when the process has exited.
	lifetime    context.Context
	passedFiles *net.UnixConn
}

// PassConfirmationChannel implements peer.ServeConfirmations with the running child. Without one, it returns at once.
func (h *Host) PassConfirmationChannel(ctx context.Context, channel peer.ConfirmationChannel, socket net.Conn) {
	started := h.started.Load()
	encoded, err := json.Marshal(channel)
	if started == nil || err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(started.lifetime, cancel)()
	confirmers.LendSocket(ctx, socket, func(descriptor int) error {
		_, _, err := started.passedFiles.WriteMsgUnix(append([]byte{packetConfirmationChannel}, encoded...), unix.UnixRights(descriptor), nil)
		return err
	})
}

// StartConfirmations prepares the process for the confirmation channels that the replica passes. It must precede ReportStart.
func (p *Process) StartConfirmations(zone string, confirmerCount int, loop confirmers.Loop) (err error) {
	p.confirmers, err = confirmers.Start(confirmers.Options{
		Zone: zone, ConfirmerCount: confirmerCount, Waiters: p.Backend.waiters, ConfirmRequest: p.Backend.confirmRequest, Loop: loop,
	})
	return err
}

// openConfirmationChannel loses the channel if no descriptor is free. Its other end then closes it for its silence.
func (p *Process) openConfirmationChannel(encoded []byte, socket *os.File) {
	defer socket.Close()
	var channel peer.ConfirmationChannel
	_ = json.Unmarshal(encoded, &channel) // The replica has encoded it.
	if descriptor, err := rawsocket.DetachDescriptor(socket); err == nil {
		p.confirmers.AddChannel(channel, descriptor)
	}
}

func (b *Backend) confirmRequest() confirmation.Reply {
	var state replicaState
	b.page.state.Load(&state)
	return state.view.ConfirmRequest(func() clock.Reading { return b.readClocks(&state) })
}
