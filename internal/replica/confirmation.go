package replica

import (
	"context"
	"net"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/replica/confirmers"
	"polaris.example/grantd/internal/replica/peer"
)

// StartConfirmations makes the replica and its check process exchange confirmations with the other replicas of the site. It may
// be called once. Each process has channels of its own for its requests. The check process, if there is one, answers all requests.
func (r *Replica) StartConfirmations(loop confirmers.Loop) error {
	endpoint, err := confirmers.Start(confirmers.Options{
		Zone: r.config.Zone, ConfirmerCount: r.config.ConfirmerCount, Waiters: r.waiters, ConfirmRequest: r.confirmRequest, Loop: loop,
	})
	if err != nil {
		return err
	}
	r.confirmers.Store(endpoint)
	if r.config.HasConfirmers() {
		go r.transport.RunConfirmationChannels(r.ctx, endpoint.ServeChannel)
		if r.checkProcess != nil {
			go r.transport.RunConfirmationChannels(r.ctx, r.checkProcess.PassConfirmationChannel)
		}
	}
	return nil
}

func (r *Replica) confirmRequest() confirmation.Reply {
	if r.ctx.Err() != nil {
		return confirmation.Reply{}
	}
	return r.node.ConfirmRequest()
}

// serveConfirmations takes a channel that another replica has opened. Before StartConfirmations it ends it, and that replica dials again.
func (r *Replica) serveConfirmations(ctx context.Context, channel peer.ConfirmationChannel, socket net.Conn) {
	switch endpoint := r.confirmers.Load(); {
	case endpoint == nil:
	case r.checkProcess != nil:
		r.checkProcess.PassConfirmationChannel(ctx, channel, socket)
	default:
		endpoint.ServeChannel(ctx, channel, socket)
	}
}

func (e processEnvironment) DescribeConfirmers(status *pb.ProofStatus) {
	if endpoint := e.confirmers.Load(); endpoint != nil {
		endpoint.DescribeConfirmers(status)
	}
}

func (e processEnvironment) GetConfirmation() confirmation.Result {
	if endpoint := e.confirmers.Load(); endpoint != nil {
		return endpoint.GetResult()
	}
	return confirmation.Result{}
}

func (e processEnvironment) JoinConfirmation() uint64 {
	return e.confirmers.Load().JoinRoundAndNotify(e.flushNode)
}
