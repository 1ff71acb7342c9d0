//go:build linux

package cli

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/ops/supervisor"
)

// defaultAdmissionTimeout equals the default LoginGraceTime of sshd.
const defaultAdmissionTimeout = 2 * time.Minute

// admissionReply answers the client.Query that admit sends to supervise. The zero value admits.
type admissionReply struct {
	ExitCode int
	Message  string
}

func addSocketDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "socket-directory", "/run/grantd-supervise", "the private `directory` in which admit finds supervise")
}

type superviseFlags struct {
	execFlags
	socketDirectory  string
	admissionTimeout durationValue
}

func newSuperviseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   superviseCommandName + " [flags] -- COMMAND...",
		Short: "Run the server of one connection only while its user has access",
		Long: `Run the server of one connection only while its user has access.

This is exec for a server that must first authenticate its user, and then runs "grantd admit".
Its descendants continue after it exits, and end with the access.`,
		Example: "  grantd supervise -- /usr/sbin/sshd -i",
		Args:    cobra.NoArgs,
	}
	f := &superviseFlags{admissionTimeout: durationValue(defaultAdmissionTimeout)}
	f.execFlags = execFlags{mode: supervisor.ModeConnection, startSessions: f.serveAdmissions}
	addSocketDirectoryFlag(command, &f.socketDirectory)
	command.Flags().Var(&f.admissionTimeout, "admission-timeout", "how long the command may run before a successful admit")
	return f.bindCommand(command)
}

// serveAdmissions returns a child of parent that ends with any admitted session, or if none starts in time.
func (f *superviseFlags) serveAdmissions(parent context.Context) (context.Context, context.CancelFunc, error) {
	listener, err := supervisor.ListenForDescendants(f.socketDirectory)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(parent)
	timeout := time.Duration(f.admissionTimeout)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("nobody was admitted within the --admission-timeout of %s", timeout)) })
	admitQuery := func(query client.Query) error {
		session, closeSession, err := f.startSession(ctx, query)
		if err != nil {
			return err
		}
		timer.Stop()
		context.AfterFunc(session, func() {
			cancel(context.Cause(session))
			closeSession()
		})
		return nil
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				cancel(err)
				return
			}
			answerAdmission(connection, admitQuery)
		}
	}()
	return ctx, func() { _ = listener.Close() }, nil
}

func answerAdmission(connection net.Conn, admitQuery func(client.Query) error) {
	defer connection.Close()
	var query client.Query
	err := gob.NewDecoder(connection).Decode(&query)
	if err == nil {
		err = admitQuery(query)
	}
	var reply admissionReply
	if err != nil {
		reply = admissionReply{ExitCode: getExecExitCode(err), Message: err.Error()}
	}
	_ = gob.NewEncoder(connection).Encode(reply) // Without a reply, admit fails.
}

func newAdmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   admitCommandName + " SUBJECT ACTION RESOURCE",
		Short: "Tell the enclosing supervise whose access its command depends on",
		Long: `Tell the enclosing supervise whose access its command depends on.

The exit code is 0 if the check allows, 77 if it denies, 75 if the cluster cannot decide, and 2 for any other error.`,
		Example: "  grantd admit oidc:alice@example.com login ssh/web1",
	}
	var directory string
	query := addQueryFlags(command)
	addSocketDirectoryFlag(command, &directory)
	disableFileCompletion(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		reply, err := requestAdmission(directory, *query)
		if err != nil {
			return fmt.Errorf(`cannot reach the enclosing "grantd supervise": %w`, err)
		}
		if reply.ExitCode != 0 {
			printError(command.ErrOrStderr(), errors.New(reply.Message))
		}
		return exitError(reply.ExitCode)
	}
	return command
}

func requestAdmission(directory string, query client.Query) (reply admissionReply, err error) {
	connection, err := supervisor.DialSupervisor(directory)
	if err != nil {
		return reply, err
	}
	defer connection.Close()
	if err := gob.NewEncoder(connection).Encode(query); err != nil {
		return reply, err
	}
	err = gob.NewDecoder(connection).Decode(&reply)
	return reply, err
}
