package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/admin"
	"polaris.example/grantd/internal/ops/login"
)

// implicitDirectory is used if it exists and --directory is not given.
const implicitDirectory = ".grantd"

// connectionFlags are the settings that every client command shares.
type connectionFlags struct {
	set                       *pflag.FlagSet
	directory, node, site     string
	endpoints                 []string
	caFile, certFile, keyFile string
	tokenFile                 string
	isPlaintext               bool
	timeout                   durationValue
	// getToken, if set, replaces every other credential.
	getToken func(context.Context) (string, error)
}

func addConnectionFlags(command *cobra.Command) *connectionFlags {
	f := &connectionFlags{set: pflag.NewFlagSet("connection", pflag.ContinueOnError), timeout: durationValue(client.DefaultCallTimeout)}
	f.set.SortFlags = false
	f.set.StringVar(
		&f.directory,
		"directory",
		"",
		"`directory` with the cluster's "+config.DescriptionFileName+"; default ./"+implicitDirectory+" if it exists",
	)
	f.set.StringVar(&f.node, "node", "", "use only the node with this `name`, without failover")
	f.set.StringVar(&f.site, "site", "", "the `name` of the caller's site, whose replicas are preferred")
	f.set.StringSliceVar(&f.endpoints, "endpoint", nil, "gRPC `host:port` to use instead of the directory's nodes; repeatable")
	f.set.StringVar(&f.caFile, "ca-file", "", "PEM `file` with the cluster's CA certificate")
	f.set.StringVar(
		&f.certFile,
		"cert-file",
		"",
		"PEM `file` with the caller's certificate; default the stored sign-in, or else the directory's admin",
	)
	f.set.StringVar(&f.keyFile, "key-file", "", "PEM `file` with the caller's private key")
	f.set.StringVar(&f.tokenFile, "token-file", "", "`file` with a bearer token to send instead of a certificate")
	f.set.BoolVar(&f.isPlaintext, "plaintext", false, "call the loopback --endpoint of a test server or an agent, without TLS")
	f.set.Var(&f.timeout, "timeout", "time limit of each call, retries included")
	f.set.VisitAll(func(flag *pflag.Flag) { flag.Usage += " [$" + getEnvironmentName(flag) + "]" })
	command.Flags().AddFlagSet(f.set)

	registerCompletion(command, "node", f.completeNodeField(func(node config.NodeEndpoints) string { return node.Name }))
	registerCompletion(command, "site", f.completeNodeField(func(node config.NodeEndpoints) string { return node.Site }))
	registerCompletion(command, "directory", cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs))
	return f
}

func getEnvironmentName(flag *pflag.Flag) string {
	return "GRANTD_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

// applyEnvironment fills in the flags that the command line does not set.
func (f *connectionFlags) applyEnvironment() (err error) {
	f.set.VisitAll(func(flag *pflag.Flag) {
		name := getEnvironmentName(flag)
		if value := os.Getenv(name); value != "" && !flag.Changed {
			if setErr := f.set.Set(flag.Name, value); setErr != nil {
				err = fmt.Errorf("%s: %w", name, setErr)
			}
		}
	})
	return err
}

// loadDescription returns an empty description if there is no directory.
func (f *connectionFlags) loadDescription() (*config.Description, error) {
	if err := f.applyEnvironment(); err != nil {
		return nil, err
	}
	description, err := config.LoadDescription(filepath.Join(cmp.Or(f.directory, implicitDirectory), config.DescriptionFileName))
	if f.directory == "" && errors.Is(err, fs.ErrNotExist) {
		return &config.Description{}, nil
	}
	return description, err
}

func (f *connectionFlags) completeNodeField(getField func(config.NodeEndpoints) string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		description, err := f.loadDescription()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return listNodeField(description, getField), cobra.ShellCompDirectiveNoFileComp
	}
}

func listNodeField(description *config.Description, getField func(config.NodeEndpoints) string) []string {
	var values []string
	for _, node := range description.Nodes {
		values = append(values, getField(node))
	}
	slices.Sort(values)
	return slices.Compact(values)
}

func (f *connectionFlags) selectTargets(description *config.Description) ([]admin.Target, error) {
	var targets []admin.Target
	if len(f.endpoints) > 0 {
		if f.node != "" {
			return nil, fmt.Errorf("--node %q and --endpoint exclude each other", f.node)
		}
		for _, address := range f.endpoints {
			targets = append(targets, admin.Target{Endpoint: client.Endpoint{Address: address}})
		}
		return targets, nil
	}
	if len(description.Nodes) == 0 {
		return nil, errors.New(`no cluster is configured: give --directory or --endpoint, or start one with "grantd dev up"`)
	}
	sites := listNodeField(description, func(node config.NodeEndpoints) string { return node.Site })
	if f.site != "" && !slices.Contains(sites, f.site) {
		return nil, fmt.Errorf("--site %q is not one of %s", f.site, strings.Join(sites, ", "))
	}
	for _, node := range description.Nodes {
		if f.node == "" || f.node == node.Name {
			targets = append(
				targets,
				admin.Target{Name: node.Name, Endpoint: client.Endpoint{Address: node.GetGRPCAddress(f.site), Site: node.Site}},
			)
		}
	}
	if len(targets) == 0 {
		names := listNodeField(description, func(node config.NodeEndpoints) string { return node.Name })
		return nil, fmt.Errorf("--node %q is not one of %s", f.node, strings.Join(names, ", "))
	}
	return targets, nil
}

// selectCredentials returns a certificate or a token source. A credential that is
// named or stored, even an incomplete or expired one, never falls back to the admin's.
func (f *connectionFlags) selectCredentials(
	description *config.Description,
	caFile string,
) (config.Credentials, func(context.Context) (string, error), error) {
	credentials := config.Credentials{CertFile: f.certFile, KeyFile: f.keyFile}
	hasCertificate := f.set.Changed("cert-file") || f.set.Changed("key-file")
	switch {
	case f.getToken != nil:
		return config.Credentials{}, f.getToken, nil
	case hasCertificate && f.set.Changed("token-file"):
		return credentials, nil, errors.New("--token-file and --cert-file exclude each other")
	case f.set.Changed("token-file"):
		return credentials, client.UseTokenFile(f.tokenFile), nil
	case !hasCertificate:
		// Without a home directory there is no login, and NewTLSConfig reports an unreadable caFile.
		if store, err := login.OpenStore(caFile); err == nil && store.HasLogin() {
			return credentials, store.NewTokenSource(), nil
		}
		if credentials = description.Admin; credentials == (config.Credentials{}) {
			return credentials, nil, errors.New(`no credentials: run "grantd login", or give both --cert-file and --key-file`)
		}
	}
	if credentials.CertFile == "" || credentials.KeyFile == "" {
		return credentials, nil, fmt.Errorf(
			"both --cert-file and --key-file are required, got %q and %q",
			credentials.CertFile,
			credentials.KeyFile,
		)
	}
	return credentials, nil, nil
}
