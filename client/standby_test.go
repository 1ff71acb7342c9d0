package client_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// socketTable has the address of each open socket of a client.
type socketTable struct{ addressesBySocket sync.Map }

type listedSocket struct {
	net.Conn
	table *socketTable
}

func (s *listedSocket) Close() error {
	s.table.addressesBySocket.Delete(s)
	return s.Conn.Close()
}

func (c *fakeCluster) trackSockets() *socketTable {
	table := &socketTable{}
	c.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := c.network.dialAddress(ctx, address)
		if err != nil {
			return nil, err
		}
		socket := &listedSocket{connection, table}
		table.addressesBySocket.Store(socket, address)
		return socket, nil
	}
	return table
}

// listConnectedReplicas returns sorted addresses.
func (s *socketTable) listConnectedReplicas() (addresses []string) {
	for _, address := range s.addressesBySocket.Range {
		addresses = append(addresses, address.(string))
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// listConnectedSites returns the site of each connected replica, such as "aabc".
func (s *socketTable) listConnectedSites() (sites string) {
	for _, address := range s.listConnectedReplicas() {
		sites += address[:1]
	}
	return sites
}

func TestClientClosesSurplusStandbysAfterATotalOutage(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		local, remote := cluster.addReplicas("a1", "a2"), cluster.addReplicas("b1", "b2", "b3", "b4", "c1", "c2", "c3", "c4")
		sockets := cluster.trackSockets()
		sdk := cluster.newReadyClient()
		testutil.RequireEqual(t, "connected sites at the start", sockets.listConnectedSites(), "aabc")
		for _, r := range slices.Concat(local, remote) {
			r.stopServer()
		}
		time.Sleep(time.Minute)
		for _, r := range slices.Concat(local, remote) {
			r.startServer()
		}
		time.Sleep(5 * time.Second)
		for range 900 {
			getAnsweringReplica(t, sdk)
			time.Sleep(100 * time.Millisecond)
		}
		testutil.RequireEqual(t, "connected sites after the outage", sockets.listConnectedSites(), "aabc")
		for _, r := range local {
			r.stopServer()
		}
		if name := getAnsweringReplica(t, sdk); strings.HasPrefix(name, "a") {
			t.Errorf("%s answered, expected a replica of another site", name)
		}
	})
}

func TestClientStopsDialingASiteThatHasAnswered(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		local, remote := cluster.addReplica("a1"), cluster.addReplicas("b1", "b2", "b3", "b4")
		sdk := cluster.newReadyClient()
		for _, r := range append(remote, local) {
			r.stopServer()
		}
		time.Sleep(time.Minute)
		countStreams := func() int64 { return sumCounters(remote, func(r *fakeReplica) *atomic.Int64 { return &r.streamCount }) }
		earlierCount := countStreams()
		remote[0].startServer()
		time.Sleep(4 * time.Second)
		for _, r := range remote[1:] {
			r.startServer()
		}
		time.Sleep(time.Minute)
		testutil.RequireEqual(t, "streams after the return", countStreams()-earlierCount, 2)
		getAnsweringReplica(t, sdk)
	})
}

func TestStandbyReturnsToItsReplicaAfterARestart(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addReplica("a1")
		remote, sockets := cluster.addReplicas("b1", "b2"), cluster.trackSockets()
		cluster.newReadyClient()
		initialReplicas := sockets.listConnectedReplicas()
		for _, r := range remote {
			r.stopServer()
			time.Sleep(time.Minute)
			testutil.RequireEqual(t, "connected sites while "+r.name+" is down", sockets.listConnectedSites(), "ab")
			r.startServer()
			time.Sleep(2 * time.Minute)
		}
		if connected := sockets.listConnectedReplicas(); !slices.Equal(connected, initialReplicas) {
			t.Errorf("connected to %v, expected %v", connected, initialReplicas)
		}
	})
}
