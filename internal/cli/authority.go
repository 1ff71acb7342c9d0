package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
)

func newAuthorityCommand() *cobra.Command {
	return newGroupCommand("authority", "Rotate the certificate authority",
		newAuthorityListCommand(), newAuthorityRotateCommand(), newAuthorityActivateCommand(), newAuthorityRetireCommand())
}

func newAuthorityListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the authorities that each node trusts, and their last use"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) (err error) {
		var states map[string]string
		if s.cluster.Files.HasTemplate() {
			if states, err = s.cluster.Files.GetAuthorityStates(); err != nil {
				return err
			}
		}
		statuses, unanswered := s.cluster.CollectEveryStatus(ctx)
		t := s.newTable()
		if !s.isJSON {
			t.addRow("NODE", "AUTHORITY", "STATE", "EXPIRES", "SERVER CERTIFICATE", "SUBJECTS", "GROUPS", "IDLE", "LAST CALLER")
		}
		for _, status := range statuses {
			if s.isJSON {
				err = errors.Join(err, s.printJSON(&pb.GetStatusResponse{Node: status.GetNode(), Authorities: status.GetAuthorities()}))
				continue
			}
			for _, authority := range status.GetAuthorities() {
				state := states[authority.GetFingerprint()]
				if authority.GetRetired() {
					state = "retired"
				}
				t.addRow(status.GetNode(), fmt.Sprintf("%.16s", authority.GetFingerprint()), state,
					authority.GetExpiresAt().AsTime().Format(time.DateOnly), formatBool(authority.GetIssuedServerCertificate()),
					strings.Join(authority.GetSubjects(), ","), strings.Join(authority.GetGroups(), ","),
					authority.GetIdleDuration().AsDuration().Truncate(time.Second).String(), authority.GetLastCaller())
			}
		}
		return errors.Join(err, t.flushRows(), unanswered)
	})
}

func newAuthorityRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Create the next authority, and add it to ca.crt",
		Long: `Create the next authority, and add it to ca.crt.

The present authority issues until "authority activate", and is trusted until
"authority retire". docs/membership.md has the whole procedure.`,
	}
	return newAuthorityStepCommand(command, func(_ context.Context, s *session) error { return s.cluster.Files.BeginAuthorityRotation() },
		"Copy %[2]s over ca.crt on every node, and run `grantd authority activate`.")
}

func newAuthorityActivateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "activate",
		Short: "Issue with the next authority from now on",
		Long: `Issue with the next authority from now on, and renew the directory's admin certificate.

It changes nothing unless every node answers and trusts that authority.`,
	}
	return newAuthorityStepCommand(command, func(ctx context.Context, s *session) error {
		return s.cluster.ActivateAuthority(ctx)
	}, "Give every client %[1]s and a new certificate. Then run `grantd node rotate NAME --keys tls` for each node, and "+
		"`grantd authority retire`.")
}

// newAuthorityStepCommand makes command call run, and then print instructions, whose verbs take the CA files of clients and of nodes.
func newAuthorityStepCommand(command *cobra.Command, run func(context.Context, *session) error, instructions string) *cobra.Command {
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if err := run(ctx, s); err != nil {
			return err
		}
		files := s.cluster.Files
		var notes []string
		if _, err := files.GetAuthorityStates(); err == nil {
			statuses, _ := s.cluster.CollectEveryStatus(ctx) // AdoptAuthorities has a note for the case that no node answers.
			if notes, err = files.AdoptAuthorities(statuses); err != nil {
				return err
			}
		}
		result := map[string]any{"ca_file": files.GetCAPath(), "node_ca_file": files.GetNodeCAPath(), "notes": notes}
		return s.printValue(result, func(t *table) {
			t.addRow(fmt.Sprintf(instructions, files.GetCAPath(), files.GetNodeCAPath()))
			for _, note := range notes {
				t.addRow(note)
			}
		})
	})
}

// defaultMinIdleDuration covers a caller that runs every hour.
const defaultMinIdleDuration = 2 * time.Hour

func newAuthorityRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire",
		Short: "Make the cluster refuse the previous authority permanently",
		Long: `Make the cluster refuse the previous authority permanently, whatever a node's ca.crt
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
		if flags.Changed("certificate") {
			return s.cluster.RetireOtherAuthority(ctx, *certificateFile, *minIdleDuration)
		}
		return s.cluster.RetireAuthority(ctx, *minIdleDuration)
	}, "The cluster refuses the authority. Copy %[2]s over ca.crt on every node, and %[1]s on every client.")
}
