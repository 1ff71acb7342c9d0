package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/ops/deployment"
)

func newHelmValuesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "helm-values --directory DIRECTORY",
		Short: "Print the nodes' configuration and certificates as values for the Helm chart",
		Long: `Print the nodes' configuration and certificates as values for the Helm chart.

The nodes must have the names of the release's pods: RELEASE-0, RELEASE-1 and so on.
The values have no private key. deploy/helm/send-keys gives each pod those of its own node.`,
		Example: "  grantd helm-values --directory prod | helm upgrade grantd deploy/helm/grantd --values values.yaml --values -",
		Args:    cobra.NoArgs,
	}
	directory := command.Flags().String("directory", "", "the `directory` that init wrote")
	release := command.Flags().String("release", "grantd", "the `name` of the Helm release")
	isNewCluster := command.Flags().Bool("new-cluster", false, "for the first installation: treat empty volumes as new for one hour")
	keysNode := command.Flags().String("private-keys", "", "print the private keys of the node `name` instead, for deploy/helm/send-keys")
	requireFlags(command, "directory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("private-keys") {
			keys, err := deployment.Deployment(*directory).ExportPodKeys(*keysNode)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s\n", keys)
			}
			return err
		}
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
			if errors.Is(err, deployment.ErrPodKeysMissing) {
				command.PrintErrf("Waiting, because %v. Run deploy/helm/send-keys.\n", err)
			}
			// Each attempt reads the Secret again, because an update of the release can change it meanwhile.
			for errors.Is(err, deployment.ErrPodKeysMissing) && wait.Sleep(command.Context(), time.Second) == nil {
				isDiskCreated, err = deployment.PreparePod(arguments[0], arguments[1], arguments[2], time.Now())
			}
			if err == nil && isDiskCreated {
				_, err = fmt.Fprintln(command.OutOrStdout(), "Created the disk of a new cluster.")
			}
			return err
		},
	}
}

// newStorePodKeysCommand is what deploy/helm/send-keys runs in a pod.
func newStorePodKeysCommand() *cobra.Command {
	return &cobra.Command{
		Use: "store-pod-keys VOLUME_DIRECTORY", Short: "Write the private keys on standard input to a pod's volume",
		Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return deployment.StorePodKeys(command.InOrStdin(), arguments[0])
		},
	}
}

// newWaitForSpareVoterCommand is the Helm chart's hook before an update.
func newWaitForSpareVoterCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "wait-for-spare-voter RELEASE", Short: "Fail unless a rolling update would keep the quorum", Hidden: true, Args: cobra.ExactArgs(1),
	}
	authorities := command.Flags().String("authorities", "", "the `content` of ca.crt")
	voters := command.Flags().StringSlice("voters", nil, "the voters of all releases, as `NAME=URL,...`")
	checkReplicas := command.Flags().StringSlice("check-replicas", nil, "the check replicas of all releases, as `NAME=URL,...`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		urlsByVoter, voterErr := parseNodeURLs("--voters", *voters)
		urlsByCheckReplica, checkReplicaErr := parseNodeURLs("--check-replicas", *checkReplicas)
		if err := errors.Join(voterErr, checkReplicaErr); err != nil {
			return err
		}
		return deployment.WaitForSpareVoter(command.Context(), arguments[0], *authorities, urlsByVoter, urlsByCheckReplica)
	}
	return command
}

func parseNodeURLs(flagName string, pairs []string) (map[string]string, error) {
	urlsByNode := map[string]string{}
	for _, pair := range pairs {
		node, url, hasSeparator := strings.Cut(pair, "=")
		if !hasSeparator {
			return nil, fmt.Errorf("%s has %q, which is not NAME=URL", flagName, pair)
		}
		urlsByNode[node] = url
	}
	return urlsByNode, nil
}
