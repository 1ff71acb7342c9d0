package client

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/signature"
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
		leaf := state.PeerCertificates[0]
		fingerprint := sha256.Sum256(leaf.RawSubjectPublicKeyInfo)
		retiresLeaf := func(retirement *pb.ServerKeyRetirement) bool { return isRetiredBy(leaf, fingerprint[:], retirement) }
		for _, retirements := range s.listsBySender.Range {
			if slices.ContainsFunc(retirements.([]*pb.ServerKeyRetirement), retiresLeaf) {
				return fmt.Errorf("the server key %.8x is retired: its machine, its certificate or its authority was replaced", fingerprint)
			}
		}
		if config.VerifyConnection == nil {
			return nil
		}
		return config.VerifyConnection(state)
	}
	return result
}

// isRetiredBy reports whether the issuer of leaf has signed retirement, and has listed keyFingerprint or its own key.
func isRetiredBy(leaf *x509.Certificate, keyFingerprint []byte, retirement *pb.ServerKeyRetirement) bool {
	keys, authorityFingerprint := retirement.GetKeyFingerprints(), sha256.Sum256(retirement.GetAuthorityPublicKey())
	if !trust.ContainsKey(keys, keyFingerprint) && !trust.ContainsKey(keys, authorityFingerprint[:]) {
		return false
	}
	publicKey, err := x509.ParsePKIXPublicKey(retirement.GetAuthorityPublicKey())
	authority := x509.Certificate{PublicKey: publicKey}
	return err == nil && authority.CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature) == nil &&
		signature.Verify(publicKey, trust.FormatRetirementStatement(retirement), retirement.GetSignature())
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
