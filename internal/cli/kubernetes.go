package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/server/adapter/kubernetes"
)

func newKubernetesConfigCommand() *cobra.Command {
	var configuration kubernetes.Configuration
	var outputDirectory string
	command := &cobra.Command{
		Use:   "kubernetes-config",
		Short: "Write the files that make kube-apiserver ask grantd, without caching",
		Long: "Write an authorization configuration and its kubeconfig files, and print the path to give to\n" +
			"kube-apiserver --authorization-config. The files hold absolute paths, so use the paths that the API server sees.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := configuration.WriteFiles(outputDirectory)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&configuration.Cluster, "cluster", "", "the cluster's `name`; its resources are below kubernetes/NAME")
	flags.StringSliceVar(&configuration.URLs, "url", nil, "HTTPS `URL` of a replica; repeat it for failover, nearest first")
	flags.StringVar(&configuration.CAFile, "ca-file", "", "PEM `file` with grantd's CA certificate")
	flags.StringVar(&configuration.CertFile, "cert-file", "", "PEM `file` with the certificate of a subject that has the checker role")
	flags.StringVar(&configuration.KeyFile, "key-file", "", "PEM `file` with that certificate's private key")
	flags.StringVar(&outputDirectory, "output-directory", "", "the `directory` to write into")
	flags.BoolVar(&configuration.IsReportOnly, "report-only", false, "only log what grantd would answer; it then allows nothing")
	requireFlags(command, "cluster", "url", "ca-file", "cert-file", "key-file", "output-directory")
	return command
}
