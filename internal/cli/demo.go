//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/dev/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary cluster and show grants, checks, revokes and failures",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := withStopSignals(command)
			defer stop()
			return demo.Run(ctx, command.OutOrStdout())
		},
	}
}
