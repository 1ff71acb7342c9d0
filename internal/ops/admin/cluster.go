// Package admin has the procedures that change a running cluster: node changes, recovery and the retirement
// of authorities. Each applies its safety rules before it sends a write.
package admin

import (
	"sync"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/ops/deployment"
)

// Target is a replica that the operator has selected. Name is empty if only its address is known.
type Target struct {
	Name string
	client.Endpoint
}

// Cluster is an operator's access to a running cluster and to its deployment directory.
type Cluster struct {
	// Client fails over between the Targets.
	Client  *client.Client
	Targets []Target
	// Config is the configuration of Client, without endpoints.
	Config client.Config
	// Files need not be the output of deployment.Create.
	Files deployment.Deployment
}

// OpenCluster creates a client for targets. The caller closes Client.
func OpenCluster(config client.Config, targets []Target, files deployment.Deployment) (cluster *Cluster, err error) {
	cluster = &Cluster{Targets: targets, Config: config, Files: files}
	cluster.Client, err = newClient(config, targets...)
	return cluster, err
}

func newClient(config client.Config, targets ...Target) (*client.Client, error) {
	for _, target := range targets {
		config.Endpoints = append(config.Endpoints, target.Endpoint)
	}
	return client.New(config)
}

// callEachNode runs call concurrently with a client for each target alone.
func callEachNode(config client.Config, targets []Target, call func(index int, node *client.Client) error) []error {
	config.DisableDiscovery = true
	failures := make([]error, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() {
			node, err := newClient(config, target)
			if err == nil {
				defer node.Close()
				err = call(index, node)
			}
			failures[index] = err
		})
	}
	calls.Wait()
	return failures
}
