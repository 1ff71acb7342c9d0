package replica

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	// peerAuthenticationTimeout bounds the delay that a silent peer adds to a status during an outage.
	peerAuthenticationTimeout = time.Second
	// peerVerdictLifetime bounds the rate at which one credential can make the replica connect to its peers.
	peerVerdictLifetime = time.Second
)

// AuthenticateByPeers returns the refusal of caller by the first ready voter that answers. It returns nil if none does.
func (r *Replica) AuthenticateByPeers(caller *wire.Caller) *apierror.Error {
	// No revocation depends on the groups, which could exceed the size of a peer's handshake.
	caller = proto.CloneOf(caller)
	caller.Groups = nil
	encoded, _ := caller.MarshalVT() // The generated encoder has no failing case for this message.
	getVerdict, _ := r.peerVerdicts.LoadOrStore(string(encoded), sync.OnceValue(func() *apierror.Error {
		defer time.AfterFunc(peerVerdictLifetime, func() { r.peerVerdicts.Delete(string(encoded)) })
		return r.fetchVerdict(caller)
	}))
	return getVerdict.(func() *apierror.Error)()
}

func (r *Replica) fetchVerdict(caller *wire.Caller) *apierror.Error {
	// A peer ends its transfer of a status when this node requests another.
	r.peerStatuses.mutex.Lock()
	defer r.peerStatuses.mutex.Unlock()
	var transfers sync.WaitGroup
	defer transfers.Wait()
	ctx, cancel := context.WithTimeout(r.ctx, peerAuthenticationTimeout)
	defer cancel()
	own, requestCount := r.GetStatus(), 0
	responses := make(chan []byte, len(own.GetNodes()))
	for _, peer := range own.GetNodes() {
		if name := peer.GetNode().GetName(); name != own.GetNode() && peer.GetReachable() && peer.GetNode().GetVoter() {
			requestCount++
			transfers.Go(func() { responses <- r.fetchPeerStatus(ctx, name, caller) })
		}
	}
	for range requestCount {
		if status := (&pb.GetStatusResponse{}); status.UnmarshalVT(<-responses) == nil && status.Ready {
			return apierror.FromProto(status.Error)
		}
	}
	return nil
}

// writeAuthentication answers the AuthenticateByPeers of another node.
func (r *Replica) writeAuthentication(writer io.Writer, caller *wire.Caller) error {
	response, summary := &pb.GetStatusResponse{Ready: r.GetStatus().GetReady()}, r.GetSummary()
	if refusal := summary.Access.AuthenticateByFloor(caller, summary.Floor); refusal != nil && refusal.Reason == apierror.Unauthenticated {
		response.Error = refusal.ToProto()
	}
	encoded, err := response.MarshalVT()
	if err == nil {
		_, err = writer.Write(encoded)
	}
	return err
}
