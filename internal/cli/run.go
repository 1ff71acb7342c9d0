package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"polaris.example/grantd/internal/ops/login"
)

const (
	// exitRefused is a check that denies, a batch with a failed write, or the removal of a role that is not held.
	exitRefused = 1
	// exitFailed is any error. Usage errors share it, so that a mistyped check is
	// taken for neither an allow nor a denial.
	exitFailed = 2
)

const execCommandName, superviseCommandName, admitCommandName = "exec", "supervise", "admit"

// exitError ends a command that has printed its result with an exit code.
type exitError int

func (e exitError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// Run executes a command line and returns the process exit code.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	defer login.WaitForRefreshes()
	root := newRootCommand()
	enforceStrictInput(root, arguments)
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.SetFlagErrorFunc(addUsageHint)
	command, err := root.ExecuteC()
	if err == nil {
		// A subject such as "-h" must not turn a check into a successful call for help.
		isCheck := command.Name() == "check" || command.Name() == execCommandName || command.Name() == admitCommandName
		if isHelp, _ := command.Flags().GetBool("help"); isHelp && isCheck && len(arguments) > 2 {
			return exitFailed
		}
		return 0
	}
	if code, isExit := errors.AsType[exitError](err); isExit {
		return int(code)
	}
	printError(stderr, err)
	return exitFailed
}

func printError(stderr io.Writer, err error) {
	for line := range strings.SplitSeq("grantd: "+strings.TrimSpace(err.Error()), "\n") {
		fmt.Fprintln(stderr, escapeText(strings.ReplaceAll(line, "\t", "  ")))
	}
}

// withStopSignals returns a child of the command's context that SIGINT or SIGTERM ends.
func withStopSignals(command *cobra.Command) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
}

func addUsageHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w; see %q", err, command.CommandPath()+" --help")
}

// newGroupCommand returns a command that only holds subcommands. Unlike cobra's
// default, it fails if the subcommand is missing or unknown.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return addUsageHint(command, errors.New("a subcommand is required"))
		},
	}
	command.AddCommand(subcommands...)
	return command
}

// newLocalCommand adds --json to a command that needs no cluster.
func newLocalCommand(command *cobra.Command, run func(output printer, arguments []string) error) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return run(printer{output: command.OutOrStdout(), isJSON: *isJSON}, arguments)
	}
	return command
}

func addConfigFlag(command *cobra.Command, target *string) {
	command.Flags().StringVar(target, "config", "", "the node's configuration `FILE`, as written by init (required)")
	requireFlags(command, "config")
	cobra.CheckErr(command.MarkFlagFilename("config", "json"))
}
