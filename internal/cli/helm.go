package cli

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/deployment"
)

func newHelmValuesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "helm-values --directory DIRECTORY",
		Short: "Print the nodes' configuration and keys as values for the Helm chart",
		Long: `Print the nodes' configuration and keys as values for the Helm chart.

The nodes must have the names of the release's pods: RELEASE-0, RELEASE-1 and so on.
The output has their private keys, but not the key of the certificate authority.`,
		Example: "  grantd helm-values --directory prod | helm upgrade grantd deploy/helm/grantd --values values.yaml --values -",
		Args:    cobra.NoArgs,
	}
	directory := command.Flags().String("directory", "", "the `directory` that init wrote")
	release := command.Flags().String("release", "grantd", "the `name` of the Helm release")
	isNewCluster := command.Flags().Bool("new-cluster", false, "for the first installation: treat empty volumes as new for one hour")
	requireFlags(command, "directory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var foundingDeadline time.Time
		if *isNewCluster {
			foundingDeadline = time.Now().Add(deployment.FoundingPeriod)
		}
		values, err := deployment.Deployment(*directory).ExportHelmValues(*release, foundingDeadline)
		if err != nil {
			return err
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(map[string]any{"deployment": values})
	}
	return command
}

// newPreparePodCommand is the init container of the Helm chart.
func newPreparePodCommand() *cobra.Command {
	return &cobra.Command{
		Use: "prepare-pod NODE SECRET_DIRECTORY OUTPUT_DIRECTORY", Short: "Write the directory of a pod's node",
		Hidden: true, Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			isDiskCreated, err := deployment.PreparePod(arguments[0], arguments[1], arguments[2], time.Now())
			if err == nil && isDiskCreated {
				_, err = fmt.Fprintln(command.OutOrStdout(), "Created the disk of a new cluster.")
			}
			return err
		},
	}
}
