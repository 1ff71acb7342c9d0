package cli

import (
	"context"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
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
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "serial-number")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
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
