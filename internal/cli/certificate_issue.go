package cli

import (
	"encoding/json"
	"io"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/deployment"
)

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
