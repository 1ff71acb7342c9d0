//go:build linux

package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/daemon"
)

func newWitnessCommand() *cobra.Command {
	var options daemon.WitnessOptions
	command := &cobra.Command{
		Use:   "witness {--config FILE | --socket PATH}",
		Short: "Run the clock witness of a node or of agents",
		Long: "Run a node's clock witness, which signs time observations for the replica and holds its disk mark.\n" +
			"With --socket, run one that only gives the agents on this machine their second timebase.\n" +
			"Logs go to standard error as JSON lines. On SIGTERM or SIGINT the witness exits with status 0.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.FaultFile != "" && !options.AllowFaults {
				return errors.New("--fault-file requires --allow-faults")
			}
			options.LogOutput = command.ErrOrStderr()
			return daemon.RunWitness(command.Context(), options)
		},
	}
	command.Flags().StringVar(&options.ConfigFile, "config", "", "the node's configuration `FILE`, as written by init")
	cobra.CheckErr(command.MarkFlagFilename("config", "json"))
	command.Flags().StringVar(&options.Socket, "socket", "", "serve agents on the Unix socket at `PATH`")
	command.MarkFlagsOneRequired("config", "socket")
	command.MarkFlagsMutuallyExclusive("config", "socket")
	command.Flags().BoolVar(&options.AllowFaults, "allow-faults", false, "accept injected faults on the witness socket (for tests only)")
	command.Flags().StringVar(&options.FaultFile, "fault-file", "", "start with the witness fault in `FILE`, if it exists")
	return command
}
