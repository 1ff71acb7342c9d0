package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/feed"
)

// AgentOptions configures StartAgent.
type AgentOptions struct {
	Name, Site string
	// Scope, if set, is the resource patterns that the agent answers locally. The default of HostClock is the nodes' host_clock.
	Scope     []string
	HostClock string
	// IsDirect leaves out the agent's own proxies, which add latency within its site. No partition then applies to it.
	IsDirect bool
	// The agent may run on CPUs [FirstCore, FirstCore+CoreCount), or on any if CoreCount is 0.
	FirstCore, CoreCount int
}

// GetSubject returns the subject of the agent's certificate.
func (o AgentOptions) GetSubject() string { return "agent:" + o.Name }

// Agent holds the absolute paths of an agent's Unix sockets.
type Agent struct {
	HTTPSocket agent.Address `json:"http_socket"`
	GRPCSocket agent.Address `json:"grpc_socket"`
}

// StartAgent starts an agent with the checker role, in place of any with the same name, and returns once it is ready.
func (c *Cluster) StartAgent(ctx context.Context, options AgentOptions) (Agent, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.validateAgent(options); err != nil {
		return Agent{}, err
	}
	result, err := callSupervisor(ctx, c.Directory, request{Verb: verbAgent, Node: options.Name, Agent: &options})
	if err != nil {
		return Agent{}, err
	}
	if err := c.addAgentRoles(ctx, options); err != nil {
		return Agent{}, err
	}
	return result.Agent, pollUntilDone(ctx, func() (bool, error) {
		if _, err := c.GetReplicaPID(options.Name); err != nil {
			return true, err
		}
		status, err := agent.GetStatus(ctx, result.Agent.HTTPSocket)
		if strings.Contains(status.LocalError, apierror.FailedPrecondition) {
			// The nodes grant no subleases, so the agent forwards every check.
			status.LocalError = ""
		}
		if message := cmp.Or(status.Error, status.LocalError); message != "" {
			err = fmt.Errorf("agent %s is not ready: %s", options.Name, message)
		}
		return err == nil, err
	})
}

func (c *Cluster) validateAgent(options AgentOptions) error {
	switch _, scopeError := feed.ParseScope(options.Scope); {
	case len(options.Scope) > 0 && scopeError != nil:
		return scopeError
	case !slices.Contains(Sites, options.Site):
		return fmt.Errorf("site %q is not one of %s", options.Site, strings.Join(Sites, ", "))
	case slices.Contains(c.ListNodeNames(), options.Name):
		return fmt.Errorf("%q is the name of a node; give the agent another", options.Name)
	default:
		return config.ValidateName("the agent's name", options.Name)
	}
}

func (c *Cluster) addAgentRoles(ctx context.Context, options AgentOptions) error {
	admin, err := c.NewClient(options.Site, c.Admin)
	if err != nil {
		return err
	}
	defer admin.Close()
	_, err = admin.AddRole(ctx, &pb.RoleRequest{Subject: options.GetSubject(), Role: "checker"})
	if err == nil && len(options.Scope) > 0 {
		_, err = admin.AddRole(ctx, &pb.RoleRequest{Subject: options.GetSubject(), Role: "agent", Scopes: options.Scope})
	}
	return err
}
