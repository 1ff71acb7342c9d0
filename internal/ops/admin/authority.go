package admin

import (
	"context"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
)

// ActivateAuthority makes the next authority the issuing one. Every node must answer.
func (c *Cluster) ActivateAuthority(ctx context.Context) error {
	statuses, err := c.CollectEveryStatus(ctx)
	if err != nil {
		return err
	}
	return c.Files.ActivateAuthority(statuses)
}

// RetireAuthority makes the cluster refuse the previous authority. Every node must answer.
func (c *Cluster) RetireAuthority(ctx context.Context, minIdleDuration time.Duration) error {
	statuses, err := c.CollectEveryStatus(ctx)
	if err != nil {
		return err
	}
	return c.Files.RetireAuthority(statuses, minIdleDuration, func(authority *x509.Certificate) error {
		return c.sendRetirement(ctx, authority)
	})
}

// RetireOtherAuthority makes the cluster refuse the authority in certificateFile. It skips nodes that do not answer.
func (c *Cluster) RetireOtherAuthority(ctx context.Context, certificateFile string, minIdleDuration time.Duration) error {
	statuses, _ := c.CollectEveryStatus(ctx)
	return c.Files.RetireOtherAuthority(certificateFile, statuses, minIdleDuration, func(authority *x509.Certificate) error {
		return c.sendRetirement(ctx, authority)
	})
}

func (c *Cluster) sendRetirement(ctx context.Context, authority *x509.Certificate) error {
	request := &pb.RetireAuthorityRequest{KeyFingerprint: hex.EncodeToString(pki.GetKeyFingerprint(authority))}
	if _, err := c.Client.RetireAuthority(ctx, request); err != nil {
		return fmt.Errorf("retire the authority %q: %w", authority.Subject, err)
	}
	return nil
}
