package client

import (
	"context"
	"crypto/tls"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/trust"
)

// streamSenderPrefix separates the list of a server's check stream, which can lack old retirements, from that of its status.
const streamSenderPrefix = "stream "

// retirementSet holds the retirements of server keys that a client has received. It is safe for concurrent use.
//
// A replaced machine can answer too. It cannot remove a retirement, because each server replaces only
// its own list, and it cannot add one, because only the issuer of a certificate can retire its key.
type retirementSet struct {
	// listsBySender maps the public key of a server to its latest list.
	listsBySender sync.Map
}

func (s *retirementSet) setList(senderKey []byte, retirements []*pb.ServerKeyRetirement) {
	if len(retirements) > 0 {
		s.listsBySender.Store(string(senderKey), retirements)
	}
}

// ListRetirements returns the retirements of server keys that the client was given or has received, for a later
// Config.Retirements. They can repeat, and are not verified yet. They must not be modified.
func (c *Client) ListRetirements() (all []*pb.ServerKeyRetirement) {
	for _, retirements := range c.retirements.listsBySender.Range {
		all = append(all, retirements.([]*pb.ServerKeyRetirement)...)
	}
	return all
}

// refuseRetiredServers returns a copy of config whose handshakes fail for a retired key.
func (s *retirementSet) refuseRetiredServers(config *tls.Config) *tls.Config {
	result := config.Clone()
	result.VerifyConnection = func(state tls.ConnectionState) error {
		for _, retirements := range s.listsBySender.Range {
			if err := trust.CheckServerKey(state.PeerCertificates[0], retirements.([]*pb.ServerKeyRetirement)); err != nil {
				return err
			}
		}
		if config.VerifyConnection == nil {
			return nil
		}
		return config.VerifyConnection(state)
	}
	return result
}

// retirementPoller asks the replicas in turn for their retirements. Check streams deliver them sooner,
// but not from a replica that is unconnected or runs version 0.5.0.
type retirementPoller struct {
	client *Client
	set    *retirementSet
	// nextIndex is taken modulo the number of replicas.
	nextIndex uint
}

// pollReplicas returns once requiredCount replicas have answered, or each has been asked.
func (p *retirementPoller) pollReplicas(requiredCount int) {
	replicas, answerCount := *p.client.router.replicas.Load(), 0
	for askedCount := 0; askedCount < len(replicas) && answerCount < requiredCount; askedCount++ {
		p.nextIndex++
		if _, err := replicas[p.nextIndex%uint(len(replicas))].fetchStatus(p.set); err == nil {
			answerCount++
		}
	}
}

// pollWithoutDiscovery runs until the client closes. Such a client is often short-lived or one
// of many in a load generator, so it asks one replica at a time, and none at its start.
func (p *retirementPoller) pollWithoutDiscovery() {
	for wait.Sleep(p.client.lifetime, addJitter(discoveryInterval)) == nil {
		p.pollReplicas(1)
	}
}

// fetchStatus adds the replica's retirements to retirements. It leaves no further connection open.
func (r *replica) fetchStatus(retirements *retirementSet) (_ *pb.GetStatusResponse, err error) {
	var connection *grpc.ClientConn
	if open := r.connection.Load(); open != nil && open.GetState() == connectivity.Ready {
		connection = open.ClientConn
	} else {
		if connection, err = r.newGRPCConnection(r.client.dialOptions); err != nil {
			return nil, err
		}
		defer connection.Close()
	}
	ctx, cancel := context.WithTimeout(r.lifetime, connectionTimeout)
	defer cancel()
	var status pb.GetStatusResponse
	var sender peer.Peer
	if err := connection.Invoke(
		ctx,
		pb.AdminService_GetStatus_FullMethodName,
		&pb.GetStatusRequest{},
		&status,
		grpc.Peer(&sender),
	); err != nil {
		return nil, err
	}
	retirements.setList(getServerKey(sender.AuthInfo), status.GetTrustRecord().GetRetirements())
	return &status, nil
}
