// Package cli defines the commands of the grantd binary. A command parses flags,
// calls another package and prints the result; it holds no logic of the service.
package cli

import "github.com/spf13/cobra"

// NewRootCommand returns the grantd command with all of its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "grantd",
		Short:         "Grant, delegate, revoke and check time-limited access",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newOperationIDCommand(),
		newServeCommand(), newWitnessCommand(),
		newInitCommand(), newDevCommand(), newDemoCommand(),
	)
	return root
}
