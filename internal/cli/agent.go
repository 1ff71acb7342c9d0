//go:build linux

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os/user"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/daemon"
	"polaris.example/grantd/internal/state/feed"
)

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Serve the API to programs on this machine, with the SDK's failover and retries",
		Long: `Serve the API and the adapters to programs on this machine, with the SDK's failover and retries.

With --scope, the agent keeps those grants in memory and answers their checks itself, as linearizably
as a replica. That needs --site, --host-clock, --witness-socket, and the role "agent" for the scope.

Every caller acts with the agent's credential. Only root, the agent's own user and
those of --allow-user may connect. Logs go to standard error as JSON lines.`,
		Args: cobra.NoArgs,
	}
	var options daemon.AgentOptions
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar((*string)(&options.HTTPListen), "http-listen", "/run/grantd-agent/http.sock", "Unix socket or loopback `ADDRESS` for HTTP")
	flags.StringVar((*string)(&options.GRPCListen), "grpc-listen", "/run/grantd-agent/grpc.sock", "Unix socket or loopback `ADDRESS` for gRPC")
	flags.StringVar(&options.TakeoverLink, "takeover-link", "",
		"once ready, take over the sockets of a running agent, and then link `PATH` to this agent's own HTTP socket")
	flags.StringVar(&options.MetricsListen, "metrics-listen", "", "serve only GET /metrics, without TLS or credentials, at `HOST:PORT`")
	allowedUsers := flags.StringSlice("allow-user", nil, "admit the local `USER` with this name or ID; repeatable")
	flags.StringArrayVar(&options.Scope, "scope", nil, "answer the checks of resources in `PATTERN` locally; repeatable")
	flags.StringVar(&options.HostClock, "host-clock", "", `with --scope: "continuous", or "may-freeze" to forward all checks`)
	flags.StringVar(&options.WitnessSocket, "witness-socket", "", "with --scope: the `PATH` given to \"grantd witness --socket\"")
	flags.StringVar(&options.FaultSocket, "fault-socket", "", "accept host clock faults on the Unix socket at `PATH` (for tests only)")
	flags.StringVar(&options.FaultFile, "fault-file", "", "with --fault-socket: start with the host clock fault in `FILE`, if it exists")
	flags.StringVar(&options.DecisionLogFile, "decision-log-file", "", "append every check to `FILE` as a JSON line")
	flags.StringVar(&options.ProfileSocket, "pprof-socket", "", "serve /debug/pprof/ on the Unix socket at `PATH`")
	flags.BoolVar(&options.Client.DisableDiscovery, "disable-discovery", false, "use only the given endpoints, not those that replicas list")
	connection := addConnectionFlags(command)
	flags.Lookup("cert-file").Usage = "PEM `file` with the agent's certificate [$GRANTD_CERT_FILE]"

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.AllowedUserIDs, err = resolveUserIDs(*allowedUsers); err != nil {
			return err
		}
		if err := connection.fillAgentConfig(&options.Client); err != nil {
			return err
		}
		if err := validateScopeFlags(&options); err != nil {
			return err
		}
		options.LogOutput = command.ErrOrStderr()
		return daemon.RunAgent(command.Context(), options)
	}
	return command
}

func validateScopeFlags(options *daemon.AgentOptions) error {
	switch {
	case len(options.Scope) == 0:
		return nil
	case options.Client.Site == "":
		return errors.New("--scope requires --site, because only a replica of the same site can feed the agent in time")
	case options.HostClock != config.HostClockContinuous && options.HostClock != config.HostClockMayFreeze:
		return fmt.Errorf("--host-clock is %q; --scope requires %q, if this machine's clocks run through every pause, or %q",
			options.HostClock, config.HostClockContinuous, config.HostClockMayFreeze)
	case options.HostClock == config.HostClockContinuous && options.WitnessSocket == "":
		return errors.New(`--scope requires --witness-socket; run "grantd witness --socket PATH" on this machine`)
	}
	if _, failure := feed.ParseScope(options.Scope); failure != nil {
		return failure
	}
	return nil
}

// fillAgentConfig never selects the directory's admin or a stored sign-in, because an agent lends its credential to its callers.
func (f *connectionFlags) fillAgentConfig(config *client.Config) error {
	description, err := f.loadDescription()
	if err != nil {
		return err
	}
	targets, err := f.selectTargets(description)
	if err != nil {
		return err
	}
	for _, selected := range targets {
		config.Endpoints = append(config.Endpoints, selected.Endpoint)
	}
	config.CAFile = cmp.Or(f.caFile, description.CAFile)
	if config.CAFile == "" {
		return errors.New("--ca-file is required without --directory")
	}
	if f.certFile == "" && f.tokenFile == "" {
		return errors.New("an agent needs a credential of its own: give --cert-file and --key-file, or --token-file")
	}
	credentials, getToken, err := f.selectCredentials(description, config.CAFile)
	config.CertFile = credentials.CertFile
	config.KeyFile = credentials.KeyFile
	config.GetToken = getToken
	config.Site, config.DisableDiscovery = f.site, config.DisableDiscovery || f.node != ""
	if f.set.Changed("timeout") {
		config.CallTimeout, config.CheckTimeout = time.Duration(f.timeout), time.Duration(f.timeout)
	}
	return err
}

func resolveUserIDs(namesOrIDs []string) (userIDs []uint32, _ error) {
	for _, text := range namesOrIDs {
		if account, err := user.Lookup(text); err == nil {
			text = account.Uid
		}
		userID, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("--allow-user %q is neither a user of this machine nor a numeric ID", text)
		}
		userIDs = append(userIDs, uint32(userID))
	}
	return userIDs, nil
}
