package agent

import (
	"context"

	"polaris.example/grantd/internal/server/session"
)

// ServeSessions passes a local caller's stream to one replica. The agent keeps no session and
// renews no lease, so a confirmation means to the caller what it would mean without the agent.
func (b *backend) ServeSessions(ctx context.Context, _ session.Credentials, transport session.Transport) error {
	return b.client.ForwardSessionStream(ctx, transport.Recv, transport.Send)
}
