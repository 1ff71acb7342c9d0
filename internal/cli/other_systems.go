//go:build !linux

package cli

import (
	"context"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
)

// These replace the commands whose files have the build constraint "linux".

const testServerHint = `; "grantd test-server" serves the API on this system`

func newAgentCommand() *cobra.Command   { return newLinuxCommand("agent", testServerHint) }
func newBenchCommand() *cobra.Command   { return newLinuxCommand("bench", "") }
func newDemoCommand() *cobra.Command    { return newLinuxCommand("demo", testServerHint) }
func newDevCommand() *cobra.Command     { return newLinuxCommand("dev", testServerHint) }
func newExecCommand() *cobra.Command    { return newLinuxCommand(execCommandName, "") }
func newServeCommand() *cobra.Command   { return newLinuxCommand("serve", testServerHint) }
func newWitnessCommand() *cobra.Command { return newLinuxCommand("witness", "") }
func newAdmitCommand() *cobra.Command   { return newLinuxCommand(admitCommandName, "") }
func newSuperviseCommand() *cobra.Command {
	return hideCommand(newLinuxCommand(superviseCommandName, ""))
}
func newCheckProcessCommand() *cobra.Command {
	return hideCommand(newLinuxCommand("check-process", ""))
}

func diagnoseAgent(context.Context, printer, string) error {
	return newLinuxError("doctor --agent", "")
}

// newLinuxCommand returns a command that fails with any flags and arguments.
func newLinuxCommand(name, hint string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: "Requires Linux", Args: cobra.ArbitraryArgs, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return newLinuxError(name, hint) },
	}
}

func hideCommand(command *cobra.Command) *cobra.Command {
	command.Hidden = true
	return command
}

func newLinuxError(name, hint string) error {
	return fmt.Errorf(`"grantd %s" requires Linux, and this program is built for %s%s`, name, runtime.GOOS, hint)
}
