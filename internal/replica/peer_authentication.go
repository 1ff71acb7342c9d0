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
	// peerAuthenticationTimeout bounds both the wait for other transfers of statuses, and the wait for a silent peer.
	peerAuthenticationTimeout = time.Second
	// peerVerdictLifetime bounds the rate at which one credential, or all while no voter is ready, can make the replica connect to its peers.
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
		return r.peerStatuses.fetchVerdict(func() *pb.GetStatusResponse { return r.askVoters(caller) })
	}))
	return getVerdict.(func() *apierror.Error)()
}

// fetchVerdict returns the refusal in the result of askVoters. It returns nil without that call if
// no voter was ready within peerVerdictLifetime, or if other transfers take more than peerAuthenticationTimeout.
func (e *peerStatusExchange) fetchVerdict(askVoters func() *pb.GetStatusResponse) *apierror.Error {
	select {
	case e.semaphore <- struct{}{}:
		defer func() { <-e.semaphore }()
	case <-time.After(peerAuthenticationTimeout):
		return nil
	}
	if time.Since(e.noReadyVoterAt) < peerVerdictLifetime {
		return nil
	}
	response := askVoters()
	if response == nil {
		e.noReadyVoterAt = time.Now()
		return nil
	}
	return apierror.FromProto(response.Error)
}

// askVoters returns the first response of a ready voter about caller, or nil.
func (r *Replica) askVoters(caller *wire.Caller) *pb.GetStatusResponse {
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
			return status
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
