package client

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/base/wait"
)

const (
	discoveryInterval      = time.Minute
	discoveryRetryInterval = time.Second
	// firstDiscoveryDelay follows the loss of a replica, which may have moved. The interval then doubles up to discoveryInterval.
	firstDiscoveryDelay = 4 * time.Second
)

// runDiscovery keeps the set of replicas equal to the configured endpoints plus
// the nodes that the cluster lists, check replicas included.
func (c *Client) runDiscovery() {
	for nextInterval := discoveryInterval; ; {
		interval := discoveryRetryInterval
		// A replica that is recovering may know no nodes.
		if status, err := c.GetStatus(c.lifetime); err == nil && len(status.GetNodes()) > 0 {
			endpoints := slices.Clone(c.config.Endpoints)
			for _, nodeStatus := range status.GetNodes() {
				if node := nodeStatus.GetNode(); node.GetGrpcAddress() != "" {
					endpoints = append(endpoints, Endpoint{Address: node.GetGrpcAddress(), Site: node.GetSite()})
				}
			}
			c.router.setEndpoints(endpoints)
			interval, nextInterval = nextInterval, min(2*nextInterval, discoveryInterval)
		}
		select {
		case <-c.replicaLosses:
			nextInterval = firstDiscoveryDelay
			_ = wait.Sleep(c.lifetime, addJitter(min(interval, firstDiscoveryDelay)))
		case <-time.After(addJitter(interval)):
		case <-c.lifetime.Done():
		}
		if c.lifetime.Err() != nil {
			return
		}
	}
}
