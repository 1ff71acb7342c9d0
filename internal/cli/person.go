package cli

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newPersonCommand() *cobra.Command {
	return newGroupCommand("person", "Link the subjects of one person, and confirm who has returned",
		newPersonListCommand(), newPersonGetCommand(), newPersonLinkCommand(), newPersonUnlinkCommand(), newPersonConfirmCommand())
}

func newPersonListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List people and their subjects"}
	request := &pb.ListPeopleRequest{PageSize: listPageSize}
	command.Flags().BoolVar(&request.UnconfirmedOnly, "unconfirmed", false, "only the people whose rights are dormant")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		all := &pb.ListPeopleResponse{}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := s.client.ListPeople(ctx, request)
			if err != nil {
				return err
			}
			all.People, request.PageToken = append(all.People, page.GetPeople()...), page.GetNextPageToken()
		}
		return s.printResult(all, func(t *table) {
			t.addRow("ID", "SUBJECTS", "UNCONFIRMED", "DORMANT ROLES")
			for _, person := range all.People {
				var roles []*pb.RoleBinding
				for _, rights := range person.DormantRights {
					roles = append(roles, rights.Roles...)
				}
				subjects := strings.Join(slices.Concat(person.DirectorySubjects, person.LinkedSubjects), ", ")
				t.addRow(person.PersonId, subjects, formatBool(len(person.DormantRights) > 0), formatRoles(roles))
			}
		})
	})
}

func formatRoles(bindings []*pb.RoleBinding) string {
	texts := make([]string, len(bindings))
	for index, binding := range bindings {
		if texts[index] = binding.Role; len(binding.Scopes) > 0 {
			texts[index] += " (" + formatScopes(binding.Scopes) + ")"
		}
	}
	return strings.Join(texts, ", ")
}

func newPersonGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get SUBJECT", Short: "Show the subjects and the dormant rights of one person"}
	request := &pb.ListPeopleRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "any `subject` of the person")
	bindOperands(command, "subject")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.ListPeople(ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) {
			for _, person := range response.GetPeople() {
				t.addPersonFields(person)
			}
		})
	})
}

func (t *table) addPersonFields(person *pb.Person) {
	t.addField("Person ID", person.PersonId)
	t.addField("SCIM subjects", strings.Join(person.DirectorySubjects, ", "))
	t.addField("Other subjects", strings.Join(person.LinkedSubjects, ", "))
	for _, rights := range person.DormantRights {
		t.addField("Unconfirmed", rights.Subject+" since "+formatTimestamp(rights.Time))
		t.addField("Dormant roles", formatRoles(rights.Roles))
		t.addField("Dormant entitlements", strings.Join(rights.EntitlementIds, ", "))
		t.addField("Dormant groups", strings.Join(rights.AssignedGroups, ", "))
		if rights.RefusesEarlierCredentials {
			t.addField("Earlier credentials", "refused")
		}
	}
}

func newPersonLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "link SUBJECT (OTHER_SUBJECT | --no-sign-in)", Short: "Record that two subjects name one person",
		Long: "Record that two subjects name one person. Neither can then approve a request of the other, and a suspension\n" +
			"or an offboarding covers both. They share no grant, group or role.\n" +
			"A certificate and a sign-in can take part in one request only once the certificate is linked, or marked with --no-sign-in.",
		Example: "  grantd person link oidc:alice@example.com user:alice\n  grantd person link bot:deploy --no-sign-in",
	}
	request := &pb.LinkSubjectRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "a `subject` of the person")
	command.Flags().StringVar(&request.OtherSubject, "other-subject", "", "another `subject` of the same person")
	addReasonFlag(command, &request.Reason)
	command.Flags().BoolVar(&request.HasNoSignIn, "no-sign-in", false, "the holder of this certificate signs in under no other subject")
	bindOperands(command, "subject", "other-subject|no-sign-in")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.LinkSubject(ctx, request)
	})
}

func newPersonUnlinkCommand() *cobra.Command {
	command := &cobra.Command{Use: "unlink SUBJECT", Short: "Make a subject a person of its own; no suspension ends"}
	request := &pb.UnlinkSubjectRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "the `subject`")
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "subject")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.UnlinkSubject(ctx, request)
	})
}

func newPersonConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "confirm SUBJECT (--returning | --new-hire)", Short: "Restore or delete the dormant rights of a user that SCIM has activated",
		Example: "  grantd person confirm oidc:alice@example.com --returning --reason 'back from leave'",
	}
	request := &pb.ConfirmPersonRequest{}
	command.Flags().StringVar(&request.Subject, "subject", "", "any `subject` of the person")
	isReturning := command.Flags().Bool("returning", false, "the earlier holder is back: restore its rights")
	isNewHire := command.Flags().Bool(
		"new-hire",
		false,
		"another person has the subject: delete the rights, and refuse the earlier credentials",
	)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "subject")
	command.MarkFlagsOneRequired("returning", "new-hire")
	command.MarkFlagsMutuallyExclusive("returning", "new-hire")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		switch {
		case *isReturning:
			request.Identity = pb.ConfirmPersonRequest_RETURNING
		case *isNewHire:
			request.Identity = pb.ConfirmPersonRequest_NEW_HIRE
		default:
			return nil, errors.New("one of --returning and --new-hire must be true")
		}
		return c.ConfirmPerson(ctx, request)
	})
}
