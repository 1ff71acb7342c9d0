package client

import (
	"bytes"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/trust"
)

const (
	// With its jitter and a confirmation, discoveryInterval keeps a change unnoticed for less than 90 s.
	discoveryInterval      = 55 * time.Second
	discoveryRetryInterval = time.Second
	// firstDiscoveryDelay follows the loss of a replica, which may have moved. The interval then doubles up to discoveryInterval.
	firstDiscoveryDelay = 4 * time.Second
	// The answers to the heartbeats that confirm a status are read up to digestPollCount times, digestPollInterval apart.
	digestPollInterval = 500 * time.Millisecond
	digestPollCount    = 4
	// confirmedSender stands for the sender of the retirements that two sites have confirmed. No public key has this value.
	confirmedSender = "confirmed"
)

// discovery keeps the set of replicas equal to the configured endpoints plus the nodes that the cluster lists, check
// replicas included, and follows the retirements of server keys.
//
// A status costs a replica a handshake or a gRPC call, which is too much for each of 50,000 clients every minute. The answer
// to a heartbeat therefore has a digest of the replica's status, and the client fetches a status only if the digests differ from its own.
type discovery struct {
	client      *Client
	retirements *retirementPoller
	// digest and knownRetirements are those of the latest status that listed nodes. digest is zero without one.
	digest           trust.DiscoveryDigest
	knownRetirements []*pb.ServerKeyRetirement
	// retirementsDueAt limits the polls for retirements, which a status without a confirmation needs.
	retirementsDueAt time.Duration
}

func (d *discovery) runDiscovery() {
	c := d.client
	for nextInterval := discoveryInterval; c.lifetime.Err() == nil; {
		interval := discoveryRetryInterval
		if d.refreshStatus() {
			interval, nextInterval = nextInterval, min(2*nextInterval, discoveryInterval)
		}
		select {
		case <-c.replicaLosses:
			nextInterval = firstDiscoveryDelay
			_ = wait.Sleep(c.lifetime, addJitter(min(interval, firstDiscoveryDelay)))
		case <-time.After(addJitter(interval)):
		case <-c.lifetime.Done():
		}
	}
}

// refreshStatus reports whether the client knows the current nodes.
func (d *discovery) refreshStatus() (isKnown bool) {
	if d.confirmStatus() {
		return true
	}
	// A replica that is recovering may know no nodes.
	status, err := d.fetchStatus()
	if isKnown = err == nil && len(status.GetNodes()) > 0; isKnown {
		d.applyStatus(status)
		if d.confirmStatus() {
			return true
		}
	}
	if now := readClock(); now >= d.retirementsDueAt {
		d.retirementsDueAt = now + discoveryInterval/2
		d.retirements.pollReplicas(2) // One of two servers that answer can be a replaced machine.
	}
	return isKnown
}

// fetchStatus asks the nearest working replica once, on a connection that it closes. Client.GetStatus would leave a connection
// open at each replica that it tries, and its hedges would add handshakes just when many clients start at once.
func (d *discovery) fetchStatus() (*pb.GetStatusResponse, error) {
	c := d.client
	var pollBackoff backoff
	for end := readClock() + maxReadyStall; readClock() < end; {
		if best := c.router.selectReplica(readClock(), nil); best.isWorking(readClock()) {
			if status, err := best.fetchStatus(d.retirements.set); err == nil && status.GetReady() {
				return status, nil
			}
			break
		}
		if wait.Sleep(c.lifetime, pollBackoff.getNextDelay(time.Millisecond, 100*time.Millisecond)) != nil {
			break
		}
	}
	return c.GetStatus(c.lifetime)
}

func (d *discovery) applyStatus(status *pb.GetStatusResponse) {
	d.knownRetirements = status.GetTrustRecord().GetRetirements()
	endpoints := slices.Clone(d.client.config.Endpoints)
	var nodes []*pb.Node
	nodeCounts := map[string]int{}
	for _, nodeStatus := range status.GetNodes() {
		node := nodeStatus.GetNode()
		if nodes = append(nodes, node); node.GetGrpcAddress() != "" {
			endpoints = append(endpoints, Endpoint{Address: node.GetGrpcAddress(), Site: node.GetSite()})
			nodeCounts[node.GetGrpcAddress()]++
		}
	}
	d.client.router.nodeCountsByAddress.Store(&nodeCounts)
	d.digest = trust.ComputeDiscoveryDigest(nodes, d.knownRetirements)
	d.client.router.setEndpoints(endpoints)
}

// confirmStatus reports whether ready replicas of two sites answer a heartbeat with the digest of the applied status,
// and none with another. Replaced machines cannot hide a retirement then, unless the client reaches no other.
func (d *discovery) confirmStatus() bool {
	if d.digest == (trust.DiscoveryDigest{}) {
		return false
	}
	sites := d.client.router.probeDigests()
	for range digestPollCount {
		if len(sites) < 2 || wait.Sleep(d.client.lifetime, digestPollInterval) != nil {
			return false
		}
		confirmingSites := map[string]bool{}
		for member, site := range sites {
			if digest := member.discoveryDigest.Load(); digest != nil {
				if !bytes.Equal(*digest, d.digest[:]) {
					return false
				}
				confirmingSites[site] = true
			}
		}
		if len(confirmingSites) >= 2 {
			d.retirements.set.setList([]byte(confirmedSender), d.knownRetirements)
			return true
		}
	}
	return false
}

// probeDigests sends a heartbeat to each connected replica that decides checks, and returns their sites.
func (r *router) probeDigests() map[*replica]string {
	sites := map[*replica]string{}
	r.mutex.Lock()
	for _, member := range *r.replicas.Load() {
		// An endpoint of an unknown site may be another name of any node.
		if member.isDialed() && !member.isRefusing() && member.site != "" {
			sites[member] = member.site
		}
	}
	r.mutex.Unlock()
	for member := range sites {
		member.discoveryDigest.Store(nil)
		member.stream.Load().probeReplica()
	}
	return sites
}
