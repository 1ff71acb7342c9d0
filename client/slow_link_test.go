package client_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// slowConnection sends 2 Mbit/s.
type slowConnection struct {
	net.Conn
	sentByteCount *atomic.Int64
}

func (c slowConnection) Write(data []byte) (int, error) {
	c.sentByteCount.Add(int64(len(data)))
	time.Sleep(time.Duration(len(data)) * 4 * time.Microsecond)
	return c.Conn.Write(data)
}

// A probe waits behind the call's own bytes, whereas a new connection answers at once.
func TestLargeCallCompletesOnASlowLink(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		const requestBytes = 1 << 20
		replica := cluster.addReplica("a1")
		replica.onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) { return acceptGrants(request), nil }
		var sentByteCount atomic.Int64
		cluster.config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := cluster.network.dialAddress(ctx, address)
			return slowConnection{connection, &sentByteCount}, err
		}
		cluster.config.CheckTimeout, cluster.config.CallTimeout = time.Second, time.Second // The call's own deadline is later.
		sdk := cluster.newReadyClient()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		write := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{Reason: strings.Repeat("x", requestBytes)}}}
		_, err := sdk.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
		testutil.RequireNoError(t, err)
		if count := sentByteCount.Load(); count > 3*requestBytes/2 {
			t.Errorf("the client sent %d bytes for a request of %d", count, requestBytes)
		}
		time.Sleep(time.Second) // The last writes of the connections end.
	})
}
