package witness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

const (
	// network is SOCK_SEQPACKET, which preserves message boundaries and reports the peer's exit.
	network       = "unixpacket"
	maxPacketSize = 4096
	// callTimeout is the time after which an answer would be useless.
	callTimeout = evidence.Lifetime
)

// connection is the client's end of the witness socket. It is not safe for concurrent use.
type connection struct {
	socket *net.UnixConn
	// stopWatching cancels the callback that closes socket when the dial context ends.
	stopWatching func() bool
	lastID       uint64
	buffer       [maxPacketSize]byte
}

// dialWitness returns a connection that lasts until ctx ends.
func dialWitness(ctx context.Context, socketPath string) (*connection, error) {
	socket, err := net.DialUnix(network, nil, &net.UnixAddr{Name: socketPath, Net: network})
	if err != nil {
		return nil, err
	}
	return &connection{socket: socket, stopWatching: context.AfterFunc(ctx, func() { socket.Close() })}, nil
}

func (c *connection) closeConnection() {
	c.stopWatching()
	c.socket.Close()
}

// sendRequest sends request with descriptors, and returns its response, with the files that accompanied it.
// After os.ErrDeadlineExceeded the connection remains usable.
func (c *connection) sendRequest(request *wire.WitnessRequest, descriptors ...int) (*wire.WitnessResponse, []*os.File, error) {
	c.lastID++
	request.Id = c.lastID
	packet, err := request.MarshalVT()
	if err != nil {
		return nil, nil, err
	}
	if err := c.socket.SetDeadline(time.Now().Add(callTimeout)); err != nil {
		return nil, nil, err
	}
	var control []byte
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	if _, _, err := c.socket.WriteMsgUnix(packet, control, nil); err != nil {
		return nil, nil, err
	}
	// The deadline bounds the loop, which skips responses to calls that timed out.
	for {
		packet, files, err := rawsocket.ReceivePacket(c.socket, c.buffer[:])
		if err != nil {
			return nil, nil, err
		}
		response := &wire.WitnessResponse{}
		err = response.UnmarshalVT(packet)
		if err == nil && response.GetError() != "" {
			err = fmt.Errorf("the witness refused the request: %s", response.GetError())
		}
		if err == nil && response.GetId() == request.GetId() {
			return response, files, nil
		}
		closeFiles(files)
		if err != nil {
			return nil, nil, err
		}
	}
}

func closeFiles(files []*os.File) {
	for _, file := range files {
		file.Close()
	}
}

// requestPage returns the file of the witness's page.
func (c *connection) requestPage() (*os.File, error) {
	_, files, err := c.sendRequest(&wire.WitnessRequest{Body: &wire.WitnessRequest_Attach{Attach: true}})
	if len(files) != 1 {
		closeFiles(files)
		return nil, cmp.Or(err, errors.New("the witness's response carries no page"))
	}
	return files[0], nil
}

// SetFault replaces the fault of the witness at socketPath, which must allow faults.
func SetFault(ctx context.Context, socketPath string, fault Fault) error {
	if err := fault.Validate(); err != nil {
		return err
	}
	encoded, err := json.Marshal(fault)
	if err != nil {
		return err
	}
	witness, err := dialWitness(ctx, socketPath)
	if err != nil {
		return err
	}
	defer witness.closeConnection()
	_, _, err = witness.sendRequest(&wire.WitnessRequest{Body: &wire.WitnessRequest_Fault{Fault: encoded}})
	return err
}
