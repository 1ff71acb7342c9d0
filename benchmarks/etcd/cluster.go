package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/dev/bench"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/pki"
)

const (
	caFile         = "ca.crt"
	serverCertFile = "server.crt"
	serverKeyFile  = "server.key"
	clientCertFile = "client.crt"
	clientKeyFile  = "client.key"

	caller = "user:admin"
	// leaderKillCount gives several samples of the outage, because election timeouts are random.
	leaderKillCount = 3

	startTimeout   = 2 * time.Minute
	attemptTimeout = 2 * time.Second
	retryDelay     = 50 * time.Millisecond
)

// cluster is five etcd processes and one process with their delay proxies. It implements bench.Target.
type cluster struct {
	topology
	cores       bench.CoreLayout
	tlsConfig   *tls.Config
	reservation io.Closer

	mutex sync.Mutex
	// processes is keyed by member name or proxyRole.
	processes map[string]*exec.Cmd
}

// startCluster returns once every member serves and s.Leader leads. It pins this process to the load's cores.
func startCluster(ctx context.Context, s settings, roundTrips [3]time.Duration, cores bench.CoreLayout) (_ *cluster, err error) {
	c := &cluster{topology: topology{settings: s, RoundTrips: roundTrips}, cores: cores, processes: map[string]*exec.Cmd{}}
	if c.FirstPort, c.reservation, err = loopback.ReservePorts(2 * len(devcluster.Voters)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, c.stop())
		}
	}()
	if c.Directory, err = os.MkdirTemp("", "etcd-bench-"); err != nil {
		return nil, err
	}
	err = c.writeCredentials()
	for _, member := range devcluster.Voters {
		err = errors.Join(err, os.Mkdir(c.getPath(member), 0o700))
	}
	if err != nil {
		return nil, err
	}
	err = c.startProcess(proxyRole, proxyRole, cores.Proxy)
	for _, member := range devcluster.Voters {
		err = errors.Join(err, c.startMember(member))
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return c, errors.Join(c.restoreLeader(ctx), cores.Load.PinProcess())
}

func (c *cluster) writeCredentials() error {
	authority, err := pki.NewAuthority("etcd bench")
	if err != nil {
		return err
	}
	serverPair, serverError := authority.IssueServer("127.0.0.1")
	clientPair, clientError := authority.IssueClient(caller, 48*time.Hour)
	if err := errors.Join(serverError, clientError); err != nil {
		return err
	}
	if err := errors.Join(
		pki.WriteCertificate(c.getPath(caFile), authority.Certificate),
		serverPair.Write(c.getPath(serverCertFile), c.getPath(serverKeyFile)),
		clientPair.Write(c.getPath(clientCertFile), c.getPath(clientKeyFile)),
	); err != nil {
		return err
	}
	c.tlsConfig, err = client.NewTLSConfig(c.getPath(caFile), c.getPath(clientCertFile), c.getPath(clientKeyFile))
	return err
}

func (c *cluster) startMember(member string) error {
	count := c.cores.Servers.Count / len(devcluster.Voters)
	return c.startProcess(memberRole, member,
		bench.CoreRange{First: c.cores.Servers.First + count*slices.Index(devcluster.Voters, member), Count: count})
}

// startProcess pins through taskset, because pinning this process for the child to inherit would disturb a running load.
func (c *cluster) startProcess(role, name string, cores bench.CoreRange) error {
	executable, executableError := os.Executable()
	spec, err := json.Marshal(childSpec{c.topology, name})
	arguments := []string{executable, role, string(spec)}
	if cores.Count > 0 {
		arguments = append([]string{"taskset", "--cpu-list", fmt.Sprintf("%d-%d", cores.First, cores.First+cores.Count-1)}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	_, pipeError := command.StdinPipe()
	if err := errors.Join(executableError, err, pipeError); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start the %s %s: %w", role, name, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes[name] = command
	return nil
}

func (c *cluster) killProcess(name string) {
	c.mutex.Lock()
	command := c.processes[name]
	delete(c.processes, name)
	c.mutex.Unlock()
	if command != nil {
		_ = command.Process.Kill() // It may have exited already.
		_ = command.Wait()         // It reports the kill.
	}
}

// stop kills the processes and deletes their data.
func (c *cluster) stop() error {
	for _, name := range append(slices.Clone(devcluster.Voters), proxyRole) {
		c.killProcess(name)
	}
	return errors.Join(os.RemoveAll(c.Directory), c.reservation.Close())
}

// newClient returns a client that takes the members in turn.
func (c *cluster) newClient(members ...string) (*clientv3.Client, error) {
	config := clientv3.Config{TLS: c.tlsConfig, Logger: zap.NewNop()}
	for _, member := range members {
		config.Endpoints = append(config.Endpoints, "https://"+c.getClientAddress(member))
	}
	return clientv3.New(config)
}

// retryUntilDone repeats attempt until it succeeds or ctx ends.
func retryUntilDone(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryDelay):
		}
	}
}

// callMember retries call on a new connection each time, which avoids gRPC's reconnection backoff.
func (c *cluster) callMember(ctx context.Context, member string, call func(context.Context, *clientv3.Client) error) error {
	return retryUntilDone(ctx, attemptTimeout, func(ctx context.Context) error {
		connection, err := c.newClient(member)
		if err == nil {
			defer connection.Close()
			err = call(ctx, connection)
		}
		if err != nil {
			return fmt.Errorf("call member %s: %w", member, err)
		}
		return nil
	})
}

// findLeader waits until every member serves linearizable reads, and returns the leader and the ID of each member.
func (c *cluster) findLeader(ctx context.Context) (leader string, idsByMember map[string]uint64, err error) {
	idsByMember = map[string]uint64{}
	for leader == "" {
		for _, member := range devcluster.Voters {
			if err := c.callMember(ctx, member, func(ctx context.Context, connection *clientv3.Client) error {
				if _, err := connection.Get(ctx, probeKey); err != nil {
					return err
				}
				status, err := connection.Status(ctx, connection.Endpoints()[0])
				if err != nil {
					return err
				}
				if idsByMember[member] = status.Header.GetMemberId(); status.Leader == idsByMember[member] {
					leader = member
				}
				return nil
			}); err != nil {
				return "", nil, err
			}
		}
	}
	return leader, idsByMember, nil
}

// restoreLeader moves the leadership to the configured member, as an operator would. etcd has no such preference.
func (c *cluster) restoreLeader(ctx context.Context) error {
	leader, idsByMember, err := c.findLeader(ctx)
	if err != nil || leader == c.Leader {
		return err
	}
	return c.callMember(ctx, leader, func(ctx context.Context, connection *clientv3.Client) error {
		_, err := connection.MoveLeader(ctx, idsByMember[c.Leader])
		return err
	})
}

// killLeader is a bench.Fault. The repair moves the leadership back, so that reads return to their best latency.
func (c *cluster) killLeader(ctx context.Context) ([]string, func(context.Context) error, error) {
	leader, _, err := c.findLeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	c.killProcess(leader)
	return []string{leader}, func(ctx context.Context) error {
		if err := c.startMember(leader); err != nil {
			return err
		}
		return c.restoreLeader(ctx)
	}, nil
}
