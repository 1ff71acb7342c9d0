//go:build linux

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/ops/supervisor"
)

// The exit codes of exec are those of sysexits.h and of a shell, because most commands use 1 and 2.
const (
	exitUndecided     = 75
	exitDenied        = 77
	exitNotExecutable = 126
	exitNotFound      = 127
)

const defaultKillDelay = 100 * time.Millisecond

// execFlags has what exec and supervise share.
type execFlags struct {
	mode supervisor.Mode
	// startSessions returns a child of ctx that ends with the command's access.
	startSessions func(ctx context.Context) (context.Context, context.CancelFunc, error)

	connection             *connectionFlags
	gracePeriod, killDelay durationValue
	enablesTracing         bool
}

func newExecCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   execCommandName + " [flags] SUBJECT ACTION RESOURCE -- COMMAND...",
		Short: "Run a command only while a check allows",
		Long: `Run a command only while a check allows.

The command and all its descendants end before the access expires, within a second of a revoke,
after --grace-period if the cluster cannot decide, and when this process is killed.

The exit code is the command's, or 77 if access is denied or has ended, 75 if the cluster cannot
decide, 126 or 127 if the command cannot run or is not found, and 2 for any other error.`,
		Example: "  grantd exec user:alice connect db/orders -- psql orders",
	}
	query, f := addQueryFlags(command), &execFlags{mode: supervisor.ModeCommand}
	f.startSessions = func(ctx context.Context) (context.Context, context.CancelFunc, error) {
		return f.startSession(ctx, *query)
	}
	return f.bindCommand(command)
}

// bindCommand adds the flags to command, and makes it run the operands after "--". command.Args validates those before.
func (f *execFlags) bindCommand(command *cobra.Command) *cobra.Command {
	f.gracePeriod, f.killDelay = durationValue(client.DefaultSessionGracePeriod), durationValue(defaultKillDelay)
	command.Flags().SortFlags = false
	command.Flags().Var(&f.gracePeriod, "grace-period", "how long the command runs on while the cluster cannot decide; at least 1s")
	command.Flags().Var(&f.killDelay, "kill-delay", "time between SIGTERM and SIGKILL")
	command.Flags().BoolVar(&f.enablesTracing, "trace", false,
		"end the descendants even if both grantd processes are killed at once; ptrace can shorten the command's writes, and breaks sudo")
	command.Flags().Bool("no-trace", false, "do not trace the command, which is the default")
	command.MarkFlagsMutuallyExclusive("trace", "no-trace")
	f.connection = addConnectionFlags(command)
	disableFileCompletion(command)
	validateOperands := command.Args
	command.Args = func(command *cobra.Command, operands []string) error {
		if index := command.ArgsLenAtDash(); index >= 0 && index < len(operands) {
			return validateOperands(command, operands[:index])
		}
		return addUsageHint(command, errors.New(`a command is required after "--"`))
	}
	command.RunE = func(command *cobra.Command, operands []string) error {
		exitCode, err := f.runProcess(command.Context(), operands[command.ArgsLenAtDash():])
		if err != nil {
			printError(command.ErrOrStderr(), err)
			exitCode = getExecExitCode(err)
		}
		return exitError(exitCode)
	}
	return command
}

// runProcess runs the parent or the supervisor, whichever this process is.
func (f *execFlags) runProcess(ctx context.Context, arguments []string) (exitCode int, err error) {
	gracePeriod, killDelay := time.Duration(f.gracePeriod), time.Duration(f.killDelay)
	if gracePeriod < client.MinSessionGracePeriod {
		return 0, fmt.Errorf("--grace-period %s is below the minimum of %s", gracePeriod, client.MinSessionGracePeriod)
	}
	self, isSupervisor := supervisor.FindSupervisor(f.mode)
	if !isSupervisor {
		return supervisor.RunParent(f.mode)
	}
	parent := self.WatchParent(ctx)
	exitCode, failure := f.runSupervisor(parent, self, arguments, killDelay)
	if failure != nil && errors.Is(context.Cause(parent), supervisor.ErrParentExited) {
		// Only process 1 gets this code. If that is PostgreSQL, it restarts for any above 1.
		fmt.Fprintln(os.Stderr, "grantd:", escapeText(failure.Error()))
		return 1, nil
	}
	return exitCode, failure
}

func (f *execFlags) runSupervisor(
	parent context.Context, self *supervisor.Supervisor, arguments []string, killDelay time.Duration,
) (exitCode int, _ error) {
	defer self.AllowTerminalOutput()
	ctx, cancel, err := f.startSessions(parent)
	if err != nil {
		return 0, cmp.Or(context.Cause(parent), err)
	}
	defer cancel()
	self.EnableTracing = f.enablesTracing
	exitCode, err = self.RunCommand(ctx, arguments, func() time.Duration { return limitKillDelay(killDelay, context.Cause(ctx)) })
	if errors.Is(err, supervisor.ErrTrace) {
		err = fmt.Errorf("%w; if this host forbids ptrace or the command is set-user-ID, omit --trace", err)
	}
	return exitCode, err
}

// startSession connects to the cluster for one session.
func (f *execFlags) startSession(ctx context.Context, query client.Query) (context.Context, context.CancelFunc, error) {
	// Unlike a single call, a session needs the standby connections: it has a second to fail over.
	s, err := f.connection.openConfiguredSession(printer{}, client.Config{
		DisableDiscovery:   f.connection.node != "",
		SessionGracePeriod: time.Duration(f.gracePeriod),
		// The sum overflows for the longest delays.
		SessionExpiryMargin: max(client.DefaultSessionExpiryMargin+time.Duration(f.killDelay), time.Duration(f.killDelay)),
	})
	if err != nil {
		return nil, nil, err
	}
	var session context.Context
	var cancel context.CancelFunc
	err = retryWhileUndecided(ctx, time.Duration(min(f.connection.timeout, f.gracePeriod)), func() (err error) {
		session, cancel, err = s.client.StartSession(ctx, query)
		return err
	})
	if err != nil {
		_ = s.client.Close()
		return nil, nil, err
	}
	return session, func() {
		cancel()
		_ = s.client.Close()
	}, nil
}

// retryWhileUndecided outlasts an election, during which a check fails at once, because it asks each replica only once.
func retryWhileUndecided(ctx context.Context, timeout time.Duration, attempt func() error) error {
	const retryDelay = 250 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; {
		err := attempt()
		if err == nil || !client.AsError(err).IsRetryable() || time.Until(deadline) < retryDelay || wait.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// limitKillDelay keeps SIGKILL before the expiry of a session that began within its margin.
func limitKillDelay(killDelay time.Duration, cause error) time.Duration {
	failure, isClientError := errors.AsType[*client.Error](cause)
	if !isClientError {
		return killDelay
	}
	remaining, err := time.ParseDuration(failure.Metadata[client.MetadataExpiresIn])
	if err != nil {
		return killDelay
	}
	return min(killDelay, remaining-client.DefaultSessionExpiryMargin)
}

func getExecExitCode(err error) int {
	failure, isClientError := errors.AsType[*client.Error](err)
	interruption, isInterrupted := errors.AsType[supervisor.SignalError](err)
	switch {
	case isInterrupted:
		return interruption.GetExitCode()
	case errors.Is(err, client.ErrDenied):
		return exitDenied
	case isClientError && failure.IsRetryable():
		return exitUndecided
	case !errors.Is(err, supervisor.ErrStart):
		return exitFailed
	case errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist):
		return exitNotFound
	default:
		return exitNotExecutable
	}
}
