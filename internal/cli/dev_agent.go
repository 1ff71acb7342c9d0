//go:build linux

package cli

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/dev/devcluster"
)

func newDevAgentCommand() *cobra.Command {
	var options devcluster.AgentOptions
	command := &cobra.Command{
		Use:   "agent NAME --site SITE",
		Short: "Start an agent with the checker role, and print its sockets as JSON",
		Long: `Start an agent whose subject is agent:NAME, with the checker role, and print its sockets as JSON once it is ready.
With --scope it also gets a witness and the role for that scope, and is ready once it answers locally.

"dev fault" accepts its name, and "dev down" stops it.`,
		Args: cobra.ExactArgs(1),
		RunE: runOnDevCluster(func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			options.Name = arguments[0]
			started, err := cluster.StartAgent(command.Context(), options)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(started)
		}),
	}
	command.Flags().StringVar(&options.Site, "site", "", "the agent's `site`: a, b or c")
	command.Flags().StringArrayVar(&options.Scope, "scope", nil, "answer the checks of resources in `PATTERN` locally; repeatable")
	command.Flags().StringVar(&options.HostClock, "host-clock", "", `"continuous" or "may-freeze"; the default is that of the nodes`)
	requireFlags(command, "site")
	return command
}
