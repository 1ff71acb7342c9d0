package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newWhoAmICommand() *cobra.Command {
	command := &cobra.Command{Use: "whoami", Short: "Show the caller's subject, groups and roles"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		identity, err := s.client.WhoAmI(ctx)
		if err != nil {
			return err
		}
		return s.printResult(identity, func(t *table) {
			t.addField("Subject", identity.GetSubject())
			t.addRow("Groups", strings.Join(identity.GetGroups(), ", "))
			t.addRow("Roles", strings.Join(identity.GetRoles(), ", "))
			t.addField("Certificate serial", identity.GetCertificateSerial())
			t.addField("Credential expires at", formatTimestamp(identity.GetCredentialExpiresAt()))
		})
	})
}

func newSuspendSubjectCommand() *cobra.Command {
	command := newSuspensionCommand(
		"suspend-subject",
		"End a subject's grants and requests, and refuse its credentials",
		&pb.SuspensionRequest{},
		(*client.Client).SuspendSubject,
	)
	addUnknownSubjectFlag(command)
	return command
}

func newReinstateSubjectCommand() *cobra.Command {
	request := &pb.SuspensionRequest{}
	command := newSuspensionCommand(
		"reinstate-subject", "End a suspension; no grant or request returns", request, (*client.Client).ReinstateSubject)
	command.Flags().BoolVar(&request.OverridesOffboarding, "override-offboarding", false,
		"also end the suspension of a subject that SCIM has deactivated, deleted or renamed")
	return command
}

func newSuspensionCommand(
	name, summary string,
	request *pb.SuspensionRequest,
	change func(*client.Client, context.Context, *pb.SuspensionRequest) (*pb.WriteResult, error),
) *cobra.Command {
	command := &cobra.Command{Use: name + " SUBJECT", Short: summary}
	command.Flags().StringVar(&request.Subject, "subject", "", "the `subject`")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "subject")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return change(c, ctx, request)
	})
}

func newListSuspendedCommand() *cobra.Command {
	command := &cobra.Command{Use: "list-suspended", Short: "List suspended subjects"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.ListSuspendedSubjects(ctx, &pb.ListSuspendedSubjectsRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) {
			t.addRow("SUBJECT")
			for _, subject := range response.GetSubjects() {
				t.addRow(subject)
			}
		})
	})
}
