package admin

import (
	"context"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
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
		if !slices.ContainsFunc(statuses, hasTrustRecord) {
			return c.sendRetirement(ctx, authority, nil)
		}
		retirement, err := c.Files.SignPreviousAuthorityRetirement()
		if err != nil {
			return err
		}
		return c.sendRetirement(ctx, authority, &pb.ServerKeyChange{Retirements: []*pb.ServerKeyRetirement{retirement}})
	})
}

// RetireOtherAuthority makes the cluster refuse the authority in certificateFile. It skips nodes that do not answer.
func (c *Cluster) RetireOtherAuthority(ctx context.Context, certificateFile string, minIdleDuration time.Duration) error {
	statuses, _ := c.CollectEveryStatus(ctx)
	return c.Files.RetireOtherAuthority(certificateFile, statuses, minIdleDuration, func(authority *x509.Certificate) error {
		return c.sendRetirement(ctx, authority, nil)
	})
}

func (c *Cluster) sendRetirement(ctx context.Context, authority *x509.Certificate, serverKeys *pb.ServerKeyChange) error {
	request := &pb.RetireAuthorityRequest{KeyFingerprint: hex.EncodeToString(pki.GetKeyFingerprint(authority)), ServerKeys: serverKeys}
	if _, err := c.Client.RetireAuthority(ctx, request); err != nil {
		return fmt.Errorf("retire the authority %q: %w", authority.Subject, err)
	}
	return nil
}
