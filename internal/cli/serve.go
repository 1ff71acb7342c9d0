//go:build linux

package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/daemon"
)

func newServeCommand() *cobra.Command {
	var options daemon.ReplicaOptions
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run a node's replica and its gRPC and JSON API",
		Long: "Run a node's replica and its gRPC and JSON API. Logs go to standard error as JSON lines.\n" +
			"On SIGTERM or SIGINT the replica hands over leadership, returns its leases and exits with status 0.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.FaultFile != "" && options.FaultSocket == "" {
				return errors.New("--fault-file requires --fault-socket")
			}
			options.LogOutput = command.ErrOrStderr()
			return daemon.RunReplica(command.Context(), options)
		},
	}
	addConfigFlag(command, &options.ConfigFile)
	flags := command.Flags()
	flags.StringVar(&options.FaultSocket, "fault-socket", "", "accept host clock faults on the Unix socket at `PATH` (for tests only)")
	flags.StringVar(&options.FaultFile, "fault-file", "", "start with the host clock fault in `FILE`, if it exists")
	flags.StringVar(&options.ProfileSocket, "pprof-socket", "", "serve /debug/pprof/ on the Unix socket at `PATH`")
	flags.StringVar(&options.DevConsole.Listen, "dev-console", "", "serve the dev console at this loopback `ADDRESS`")
	flags.StringVar(&options.DevConsole.KeyFile, "dev-console-key-file", "", "the `FILE` with the dev console's key")
	flags.Lookup("dev-console").Hidden, flags.Lookup("dev-console-key-file").Hidden = true, true
	return command
}

// newCheckProcessCommand takes the node's name only to show it in process listings.
func newCheckProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use: daemon.CheckProcessCommand + " NODE", Short: "Answer the checks of the parent process", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, _ []string) error {
			return daemon.RunCheckProcess(command.Context(), command.InOrStdin(), command.ErrOrStderr())
		},
	}
}
