package agent

import (
	"context"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/session"
)

// ServeSessions passes a local caller's stream to one replica. The agent keeps no session and
// renews no lease, so a confirmation means to the caller what it would mean without the agent.
func (b *backend) ServeSessions(ctx context.Context, _ session.Credentials, transport session.Transport) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.watchLifetime, cancel)()
	err := b.client.ForwardSessionStream(ctx, transport.Recv, transport.Send)
	if err != nil && b.watchLifetime.Err() != nil {
		return apierror.New(apierror.ShuttingDown, "the agent is shutting down; register the sessions on a new stream")
	}
	return err
}
