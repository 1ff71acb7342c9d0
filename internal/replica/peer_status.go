package replica

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

const (
	// peerStatusTimeout covers the three round trips of a status transfer and that of ConfirmReadiness, of up to 500 ms each.
	peerStatusTimeout = 2 * time.Second
	// maxPeerStatusAge bounds the rate at which callers can make the replica connect to its peers.
	maxPeerStatusAge   = 500 * time.Millisecond
	maxPeerStatusBytes = 256 << 10
	// maxPeerStatusesBytes keeps a response with all statuses below gRPC's default message limit.
	maxPeerStatusesBytes = 3 << 20
)

// peerStatusExchange is the state of the transfers of statuses in both directions.
type peerStatusExchange struct {
	getOwnStatus atomic.Pointer[func() *pb.GetStatusResponse]

	// semaphore has the capacity 1, and guards the remaining fields. It is held during transfers, so that concurrent
	// callers share one collection, and because a peer ends its transfer of a status when this node requests another.
	semaphore       chan struct{}
	encodedStatuses [][]byte
	collectedAt     time.Time
	// noReadyVoterAt is the end of the last authentication that no ready voter has answered.
	noReadyVoterAt time.Time
}

// ServeStatus makes the replica answer the CollectPeerStatuses of its peers with the result of getStatus.
func (r *Replica) ServeStatus(getStatus func() *pb.GetStatusResponse) {
	r.peerStatuses.getOwnStatus.Store(&getStatus)
}

func (r *Replica) writeStatus(writer io.Writer) error {
	getStatus := r.peerStatuses.getOwnStatus.Load()
	if getStatus == nil {
		return errors.New("the replica is starting")
	}
	encoded, err := (*getStatus)().MarshalVT()
	if err == nil {
		_, err = writer.Write(encoded)
	}
	return err
}

// CollectPeerStatuses returns the statuses of the reachable peers that answer within peerStatusTimeout.
func (r *Replica) CollectPeerStatuses() (statuses []*pb.GetStatusResponse) {
	exchange := &r.peerStatuses
	exchange.semaphore <- struct{}{}
	defer func() { <-exchange.semaphore }()
	if time.Since(exchange.collectedAt) > maxPeerStatusAge {
		own := r.GetStatus()
		exchange.encodedStatuses = make([][]byte, len(own.GetNodes()))
		var transfers sync.WaitGroup
		for index, peer := range own.GetNodes() {
			if name := peer.GetNode().GetName(); name != own.GetNode() && peer.GetReachable() {
				transfers.Go(func() { exchange.encodedStatuses[index] = r.fetchPeerStatus(r.ctx, name, nil) })
			}
		}
		transfers.Wait()
		exchange.collectedAt = time.Now()
	}
	byteCount := 0
	for _, encoded := range exchange.encodedStatuses {
		byteCount += len(encoded)
		if status := (&pb.GetStatusResponse{}); encoded != nil && byteCount <= maxPeerStatusesBytes && status.UnmarshalVT(encoded) == nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// fetchPeerStatus returns nil after any failure, because a missing status is itself the result to report.
// caller, which may be nil, is that of TransferRequest.
func (r *Replica) fetchPeerStatus(ctx context.Context, node string, caller *wire.Caller) []byte {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	stream, err := r.transport.OpenTransfer(ctx, node, &wire.TransferRequest{IsStatus: true, Caller: caller})
	if err != nil {
		return nil
	}
	defer stream.Close()
	encoded, err := io.ReadAll(io.LimitReader(stream, maxPeerStatusBytes))
	if err != nil || len(encoded) == maxPeerStatusBytes {
		return nil
	}
	return encoded
}
