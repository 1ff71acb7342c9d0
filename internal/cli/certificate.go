package cli

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/pki"
)

func newCertificateCommand() *cobra.Command {
	return newGroupCommand("certificate", "Issue and revoke client certificates",
		newCertificateIssueCommand(),
		newCertificateRevokeCommand(),
		newCertificateListRevokedCommand(),
	)
}

func newCertificateRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke SERIAL_NUMBER", Short: "Refuse a client certificate from now on"}
	request := &pb.RevokeCertificateRequest{}
	command.Flags().StringVar(&request.SerialNumber, "serial-number", "", "the certificate's serial number in `hexadecimal`")
	issuerFile := command.Flags().String(
		"issuer",
		"",
		"PEM `file` with the certificate's authority; by default, the number is refused for all",
	)
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "serial-number")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		if command.Flags().Changed("issuer") {
			issuers, err := pki.LoadCertificates(*issuerFile)
			if err != nil {
				return nil, err
			}
			if len(issuers) != 1 || !issuers[0].IsCA {
				return nil, fmt.Errorf("%s has %d certificates, expected exactly one, of a certificate authority", *issuerFile, len(issuers))
			}
			request.IssuerKeyFingerprint = hex.EncodeToString(pki.GetKeyFingerprint(issuers[0]))
		}
		return c.RevokeCertificate(ctx, request)
	})
}

func newCertificateListRevokedCommand() *cobra.Command {
	command := &cobra.Command{Use: "list-revoked", Short: "List the serial numbers of revoked client certificates"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		response, err := s.client.ListRevokedCertificates(ctx, &pb.ListRevokedCertificatesRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(t *table) {
			t.addRow("SERIAL NUMBER")
			for _, serialNumber := range response.GetSerialNumbers() {
				t.addRow(serialNumber)
			}
		})
	})
}

func newCertificateIssueCommand() *cobra.Command {
	var (
		directory, subject, pathPrefix string
		groups                         []string
		lifetime                       = durationValue(deployment.DefaultCertificateLifetime)
	)
	command := &cobra.Command{
		Use:     "issue --directory DIRECTORY --subject SUBJECT --output PREFIX",
		Short:   "Issue a client certificate with the cluster's CA key",
		Example: "  grantd certificate issue --directory prod --subject service:billing --output billing",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			credentials, err := deployment.Deployment(directory).IssueCredentials(subject, time.Duration(lifetime), pathPrefix, groups...)
			if err != nil {
				return err
			}
			return printCredentials(command.OutOrStdout(), credentials)
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "directory", "", "the `directory` that holds ca.crt and ca.key")
	flags.StringVar(&subject, "subject", "", "the `subject` that the certificate authenticates")
	flags.StringVar(&pathPrefix, "output", "", "write `PREFIX`.crt and PREFIX.key")
	flags.Var(&lifetime, "ttl", "the lifetime of the certificate, such as 12h or 30d")
	addGroupFlag(command, &groups)
	requireFlags(command, "directory", "subject", "output")
	return command
}

func addGroupFlag(command *cobra.Command, groups *[]string) {
	command.Flags().StringArrayVar(groups, "group", nil, "a `group` of the subject, written as an Organization; repeatable")
}

func printCredentials(output io.Writer, credentials config.Credentials) error {
	return json.NewEncoder(output).Encode(credentials)
}
