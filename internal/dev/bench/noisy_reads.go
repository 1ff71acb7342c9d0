package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

const (
	// slowAgentBytesPerSecond is just above the rate at which a replica disconnects an agent.
	slowAgentBytesPerSecond = 7 << 19
	maxFeedUpdateBytes      = 64 << 20
	feedHeartbeatInterval   = 100 * time.Millisecond
	neighborReadInterval    = 20 * time.Millisecond
)

// repeatReads measures read, as the neighbor of a noisy caller, until isDone is closed.
func (c *noisyCaller) repeatReads(ctx context.Context, read noisyAction, isDone <-chan struct{}) Latency {
	var latencies histogram
	for {
		select {
		case <-isDone:
			return latencies.summarizeLatency()
		case <-time.After(neighborReadInterval):
			start := time.Now()
			err := read(c, ctx)
			latencies.addCall(time.Since(start), err != nil)
		}
	}
}

func (c *noisyCaller) explainOwnCheck(ctx context.Context) error {
	_, err := c.grpcClient.selectService().Explain(ctx, c.newCheck("noisy/neighbor"))
	return err
}

// floodOwnHistories makes each of the task's people read their own audit events.
func (c *noisyCaller) floodOwnHistories(ctx context.Context) error {
	var people errgroup.Group
	for _, credentials := range c.PeopleCredentials {
		task := c.noisyTask
		task.Credentials = credentials
		people.Go(func() error {
			person, err := connectNoisyCaller(ctx, task)
			if err != nil {
				return err
			}
			return c.repeatCall(ctx, 1, func() error {
				_, err := pb.NewAuditServiceClient(person.selectConnection()).QueryAudit(ctx, &pb.QueryAuditRequest{})
				return err
			})
		})
	}
	return people.Wait()
}

func (c *noisyCaller) floodSnapshots(ctx context.Context) error {
	return c.repeatCall(ctx, 200, func() error { return c.readSnapshot(ctx, model.AllResources, 0) })
}

func (c *noisyCaller) readSnapshotSlowly(ctx context.Context) error {
	return c.repeatCall(ctx, 1, func() error { return c.readSnapshot(ctx, model.AllResources, time.Second/slowAgentBytesPerSecond) })
}

func (c *noisyCaller) readSmallSnapshot(ctx context.Context) error {
	return c.readSnapshot(ctx, "neighbor/**", 0)
}

// readSnapshot connects as an agent, and discards its snapshot at the rate that durationPerByte permits.
func (c *noisyCaller) readSnapshot(ctx context.Context, scope string, durationPerByte time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := tls.Dialer{Config: c.tlsConfig.Clone()}
	dialer.Config.NextProtos = []string{directstream.FeedProtocol}
	connection, err := dialer.DialContext(ctx, "tcp", c.Node.GRPCAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	stream := directstream.New(connection)
	request, err := (&wire.FeedRequest{Scope: []string{scope}}).MarshalVT()
	if err = errors.Join(err, stream.SendMessage(nil), stream.SendMessage(request)); err != nil {
		return err
	}
	go sendFeedHeartbeats(ctx, stream)
	for nextReadAt := time.Now(); ; time.Sleep(time.Until(nextReadAt)) {
		message, err := stream.ReceiveMessage(maxFeedUpdateBytes)
		update := &wire.FeedUpdate{}
		if err = errors.Join(err, update.UnmarshalVT(message)); err != nil || update.Cursor.GetIndex() != 0 {
			return err
		}
		nextReadAt = nextReadAt.Add(time.Duration(len(message)) * durationPerByte)
	}
}

func sendFeedHeartbeats(ctx context.Context, stream *directstream.Stream) {
	heartbeat, err := (&wire.FeedHeartbeat{Anchor: &wire.FeedAnchor{}}).MarshalVT()
	for err == nil {
		err = errors.Join(stream.SendMessage(heartbeat), wait.Sleep(ctx, feedHeartbeatInterval))
	}
}
