package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/admin"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/ops/login"
)

// session is what a client command works with.
type session struct {
	printer
	cluster *admin.Cluster
	// client is cluster.Client.
	client *client.Client
	// isSingleNode is true with --node.
	isSingleNode bool
	// certFile is empty for a caller with a token.
	certFile string
	// retirements receives what the command learns. It is empty if the deployment directory has a trust record.
	retirements login.RetirementStore
}

func (f *connectionFlags) openSession(output printer) (*session, error) {
	// A process that makes one call gains nothing from discovery or standby connections.
	return f.openConfiguredSession(output, client.Config{DisableDiscovery: true, DisableRemoteStandby: true})
}

// longRunningAnnotation marks a client command that can outlast the addresses of all nodes.
const longRunningAnnotation = "long-running"

func (f *connectionFlags) openDiscoveringSession(output printer) (*session, error) {
	return f.openConfiguredSession(output, client.Config{DisableRemoteStandby: true})
}

// openConfiguredSession adds the settings of the flags to base.
func (f *connectionFlags) openConfiguredSession(output printer, base client.Config) (*session, error) {
	description, err := f.loadDescription()
	if err != nil {
		return nil, err
	}
	targets, err := f.selectTargets(description)
	if err != nil {
		return nil, err
	}
	certFile, err := f.configureSecurity(&base, description)
	if err != nil {
		return nil, err
	}
	timeout := time.Duration(f.timeout)
	base.Site = f.site
	base.CallTimeout = timeout
	if f.set.Changed("timeout") {
		base.CheckTimeout = timeout
	}
	var retirements login.RetirementStore
	base.Retirements, retirements = f.loadRetirements(description)
	cluster, err := admin.OpenCluster(base, targets, deployment.Deployment(cmp.Or(f.directory, implicitDirectory)))
	if err != nil {
		return nil, err
	}
	return &session{
		printer: output, cluster: cluster, client: cluster.Client, isSingleNode: f.node != "", certFile: certFile, retirements: retirements,
	}, nil
}

// loadRetirements returns the known retirements of server keys, and the store for further ones. See session.retirements.
func (f *connectionFlags) loadRetirements(description *config.Description) (known []*pb.ServerKeyRetirement, store login.RetirementStore) {
	if !f.isPlaintext {
		store = login.OpenRetirementStore(cmp.Or(f.caFile, description.CAFile))
	}
	// A damaged template.json must not prevent a revocation. The commands that need the file report it.
	record, _ := deployment.Deployment(cmp.Or(f.directory, implicitDirectory)).LoadTrustRecord()
	// The directory can be a copy from before a retirement.
	known = append(store.LoadRetirements(), record.GetRetirements()...)
	if record != nil {
		store = login.RetirementStore{}
	}
	return known, store
}

// configureSecurity sets the TLS configuration and the token of target, and returns the path of the caller's certificate, if any.
func (f *connectionFlags) configureSecurity(target *client.Config, description *config.Description) (certFile string, err error) {
	if f.isPlaintext {
		if len(f.endpoints) == 0 || cmp.Or(f.caFile, f.certFile, f.keyFile) != "" {
			return "", errors.New("--plaintext requires --endpoint, and excludes --ca-file, --cert-file and --key-file")
		}
		if target.Plaintext = true; f.set.Changed("token-file") {
			target.GetToken = client.UseTokenFile(f.tokenFile)
		}
		return "", nil
	}
	caFile := cmp.Or(f.caFile, description.CAFile)
	if caFile == "" {
		return "", errors.New("--ca-file is required without --directory")
	}
	credentials, getToken, err := f.selectCredentials(description, caFile)
	if err != nil {
		return "", err
	}
	target.GetToken = getToken
	target.TLSConfig, err = client.NewTLSConfig(caFile, credentials.CertFile, credentials.KeyFile)
	return credentials.CertFile, err
}

// newClientCommand adds the connection flags and --json to command, and makes it
// call run with an open session. Call it after defining the command's own flags.
func newClientCommand(command *cobra.Command, run func(context.Context, *session) error) *cobra.Command {
	command.Flags().SortFlags = false
	isJSON := command.Flags().Bool("json", false, "print the API's JSON")
	flags := addConnectionFlags(command)
	disableFileCompletion(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		openSession := flags.openSession
		if command.Annotations[longRunningAnnotation] != "" && flags.node == "" {
			openSession = flags.openDiscoveringSession
		}
		s, err := openSession(printer{output: command.OutOrStdout(), isJSON: *isJSON})
		if err != nil {
			return err
		}
		defer func() {
			_ = s.client.Close()
			s.retirements.SaveRetirements(s.client.ListRetirements())
		}()
		// An interrupted write then reports its operation ID.
		ctx, stop := withStopSignals(command)
		defer stop()
		context.AfterFunc(ctx, stop)
		// The lookups continue, and a long-running command must outlast an outage of DNS.
		if err = s.client.ResolveEndpoints(ctx); err == nil || command.Annotations[longRunningAnnotation] != "" {
			err = run(ctx, s)
		}
		if apiError, found := errors.AsType[*apierror.Error](err); found && s.isJSON {
			return errors.Join(err, s.printJSON(apiError.ToProto()))
		}
		return err
	}
	return command
}
