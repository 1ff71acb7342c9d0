package cli

import (
	"context"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/pki"
)

// defaultMinIdleDuration covers a caller that runs every hour.
const defaultMinIdleDuration = 2 * time.Hour

func newAuthorityRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire",
		Short: "Make the cluster refuse the previous authority for good",
		Long: `Make the cluster refuse the previous authority for good, whatever a node's ca.crt
holds. Then remove it from the directory's ca.crt, and delete its key.

It changes nothing unless every node answers, has a server certificate of another
authority, and has seen no certificate of the previous one for --min-idle.
With --certificate, it retires that authority instead, and skips nodes that do not answer.`,
	}
	flags := command.Flags()
	minIdleDuration := flags.Duration("min-idle", defaultMinIdleDuration,
		"how long the authority must have been unused; 0s if its key was stolen")
	certificateFile := flags.String("certificate", "", "PEM `file` with the certificate of an authority that this directory does not manage")
	return newAuthorityStepCommand(command, func(ctx context.Context, s *session) error {
		statuses, unanswered := s.collectEveryStatus(ctx)
		retire := func(authority *x509.Certificate) error { return s.retireAuthority(ctx, authority) }
		if flags.Changed("certificate") {
			return s.files.RetireOtherAuthority(*certificateFile, statuses, *minIdleDuration, retire)
		}
		if unanswered != nil {
			return unanswered
		}
		return s.files.RetireAuthority(statuses, *minIdleDuration, retire)
	}, "The cluster refuses the authority. Copy %s, without it, over ca.crt on every node and client.")
}

func (s *session) retireAuthority(ctx context.Context, authority *x509.Certificate) error {
	request := &pb.RetireAuthorityRequest{KeyFingerprint: hex.EncodeToString(pki.GetKeyFingerprint(authority))}
	if _, err := s.client.RetireAuthority(ctx, request); err != nil {
		return fmt.Errorf("retire the authority %q: %w", authority.Subject, err)
	}
	return nil
}

// repeatRetirements retires the authorities that the directory lists as retired, because a data loss may have lost those writes.
func (s *session) repeatRetirements(ctx context.Context) error {
	retired, err := s.files.ListRetiredAuthorities()
	for _, authority := range retired {
		if err == nil {
			err = s.retireAuthority(ctx, authority)
		}
	}
	return err
}
