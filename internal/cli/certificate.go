package cli

import "github.com/spf13/cobra"

func newCertificateCommand() *cobra.Command {
	command := &cobra.Command{Use: "certificate", Short: "Issue and revoke client certificates"}
	return command
}
