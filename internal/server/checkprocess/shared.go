// Package checkprocess answers the SDK's checks in a child process of the replica, so that they share no heap
// and no Go scheduler with storage, queries and writes. journal/decisions/check-process.md has the reasons and the measurements.
//
// The Host, in the replica, passes the child each socket whose ClientHello offers the direct stream. The Backend, in
// the child, reads the replica's view and check index from shared memory. It decides checks under leases, confirmations
// and quorum rounds, and does all of their waiting. It forwards an attempt to the Host only if the check is expensive, or
// the child lacks the caller's rights or the index. It talks to other nodes only on the confirmation channels
// that the replica passes, and has no state that must survive it.
//
// These rules keep its answers linearizable, and spec/checkprocess.pml shows that each is needed:
//
//   - The replica stores a view in the page before it sends any message that follows from it, such as a report or the return of a lease.
//   - It does the same before it counts its own report toward a release, which its own checks would show at once.
//   - The child loads the view after it has read a check, and reads the clocks after that.
//   - A check counts only a round that had not been sent as of the first view that the child loaded for it.
//   - The child holds the replica's lifetime pipe, so the witness sends an exit notice only once both processes have ended.
//   - A view names its index and its generation of the access policy. The child uses no other index and no other rights.
//   - The replica forgets the readers of a child only after it has reaped that child.
package checkprocess

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/replica/witness"
)

// The files that a child inherits, in the order of their descriptors.
const (
	pageFile = iota
	// passedFilesSocket carries a packet for each index and each connection.
	passedFilesSocket
	// hostCallsSocket carries the child's calls to a hostService, and childCallsSocket the replica's to a childService.
	hostCallsSocket
	childCallsSocket
	// The child only keeps lifetimePipe open.
	lifetimePipe
	signalSocket
	inheritedFileCount

	firstInheritedDescriptor = 3
)

// The first byte of a packet on passedFilesSocket.
const (
	// packetIndex is followed by the number of an index, and has its memory unless the replica has no index.
	packetIndex byte = iota
	// packetConnection is followed by the bytes that were read from its socket.
	packetConnection
	// packetConfirmationChannel is followed by a peer.ConfirmationChannel as JSON.
	packetConfirmationChannel
)

// serviceName is that of the one service on each socket for calls.
const serviceName = "Service"

// page is the shared memory. Both processes run the same executable, so its layout has no version.
type page struct {
	state sharedmemory.Value[replicaState]
	// failure is stored before a state whose view is not usable.
	failure     sharedmemory.Value[encodedError]
	retirements sharedmemory.Value[encodedRetirements]

	// The child writes the remaining fields.
	checkCounts   freshness.Counts
	roundRequests check.RoundRequests
	// needsSignal asks for a signal at the next change of the check.WaitState. The replica clears it.
	needsSignal atomic.Bool
}

const pageBytes = int64(unsafe.Sizeof(page{}))

func getPage(memory *sharedmemory.Memory) *page {
	return (*page)(unsafe.Pointer(&memory.GetBytes()[:pageBytes][0]))
}

type replicaState struct {
	view   check.SharedView
	clocks witness.ClockMapping
	// indexNumber counts the indexes that the replica has had.
	indexNumber uint64
}

type encodedError struct {
	length uint64
	data   [1024]byte
}

func encodeError(failure *apierror.Error) *encodedError {
	encoded, message := &encodedError{}, failure.ToProto()
	if message.SizeVT() > len(encoded.data) {
		message = &pb.Error{Code: message.GetCode(), Reason: message.GetReason()}
	}
	length, _ := message.MarshalToVT(encoded.data[:]) // A message of strings always encodes.
	encoded.length = uint64(length)
	return encoded
}

func (p *page) loadFailure() *apierror.Error {
	var encoded encodedError
	p.failure.Load(&encoded)
	message := &pb.Error{}
	_ = message.UnmarshalVT(encoded.data[:encoded.length]) // The replica has encoded it.
	return apierror.FromProto(message)
}

// newSocketPair returns the replica's end of a connection, and the file of the child's.
func newSocketPair(socketType int) (*net.UnixConn, *os.File, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, socketType|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("socketpair: %w", err)
	}
	childEnd := os.NewFile(uintptr(descriptors[1]), "socket of the check process")
	hostEnd, err := openConnection(os.NewFile(uintptr(descriptors[0]), "socket of the replica"))
	if err != nil {
		return nil, nil, errors.Join(err, childEnd.Close())
	}
	return hostEnd.(*net.UnixConn), childEnd, nil
}

// openConnection takes over file.
func openConnection(file *os.File) (net.Conn, error) {
	defer file.Close()
	return net.FileConn(file)
}
