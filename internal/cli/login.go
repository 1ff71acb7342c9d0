package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/login"
	"polaris.example/grantd/internal/server/oidc"
)

// signInTimeout is how long a person may take to sign in.
const signInTimeout = 10 * time.Minute

// loginTarget is the cluster that a login command applies to.
type loginTarget struct {
	flags       *connectionFlags
	description *config.Description
	caFile      string
	store       *login.Store
}

// newLoginStoreCommand adds the connection flags to command, and makes it call run for the cluster that they select.
func newLoginStoreCommand(command *cobra.Command, run func(context.Context, loginTarget) error) *cobra.Command {
	command.Args = cobra.NoArgs
	flags := addConnectionFlags(command)
	for _, name := range []string{"cert-file", "key-file", "token-file"} {
		command.Flags().Lookup(name).Hidden = true
	}
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		target := loginTarget{flags: flags}
		if target.description, err = flags.loadDescription(); err != nil {
			return err
		}
		target.caFile = cmp.Or(flags.caFile, target.description.CAFile)
		if target.caFile == "" {
			return errors.New("no cluster is configured: give --directory or --ca-file")
		}
		if target.store, err = login.OpenStore(target.caFile); err != nil {
			return err
		}
		ctx, stop := withStopSignals(command)
		defer stop()
		return run(ctx, target)
	}
	return command
}

func newLoginCommand() *cobra.Command {
	var options login.Options
	var httpURLs []string
	var isBrowserDisabled bool
	command := &cobra.Command{
		Use:   "login",
		Short: "Sign in with the cluster's identity provider",
		Long: `Sign in with the cluster's identity provider, in a browser or by the device flow.

Until "grantd logout", the other commands call this cluster as the person who
signed in, unless they are given --cert-file or --token-file.`,
	}
	flags := command.Flags()
	flags.BoolVar(&options.Reauthenticates, "reauthenticate", false, "enter the credentials again, for a request that needs a recent sign-in")
	flags.BoolVar(&options.UseDeviceFlow, "device", false, "show a code to enter in a browser on any machine")
	flags.BoolVar(&isBrowserDisabled, "no-browser", false, "print the sign-in URL without opening it")
	flags.IntVar(&options.CallbackPort, "callback-port", 0, "the loopback `port` that the browser returns to; default any free one")
	flags.StringSliceVar(&httpURLs, "url", nil, "a node's JSON `URL`, needed with --endpoint; repeatable")
	flags.StringVar(
		&options.ProviderCAFile,
		"provider-ca-file",
		"",
		"PEM `file` with the identity provider's CA certificate; default the system's",
	)
	return newLoginStoreCommand(command, func(ctx context.Context, target loginTarget) (err error) {
		ctx, cancel := context.WithTimeout(ctx, signInTimeout)
		defer cancel()
		if len(httpURLs) == 0 {
			httpURLs = listNodeField(target.description, func(node config.NodeEndpoints) string { return node.HTTPURL })
		}
		if len(httpURLs) == 0 {
			return errors.New("--url is required without --directory")
		}
		if options.ProviderCAFile != "" {
			if options.ProviderCAFile, err = filepath.Abs(options.ProviderCAFile); err != nil {
				return err
			}
		}
		if _, err := target.flags.selectTargets(target.description); err != nil {
			return err
		}
		tlsConfig, err := target.newTLSConfig()
		if err != nil {
			return err
		}
		if options.Settings, err = login.FetchSettings(ctx, tlsConfig, httpURLs); err != nil {
			return err
		}
		options.ShowURL = func(pageURL, userCode string) {
			showSignInURL(command.ErrOrStderr(), pageURL, userCode, isBrowserDisabled)
		}
		var identity string
		options.CheckToken = func(idToken string) (err error) {
			identity, err = target.describeIdentity(ctx, idToken)
			return err
		}
		if err := target.store.SignIn(ctx, options); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Signed in as %s.\n", escapeText(identity))
		return err
	})
}

func showSignInURL(output io.Writer, pageURL, userCode string, isBrowserDisabled bool) {
	if userCode != "" {
		fmt.Fprintf(output, "Open %s and enter the code %s\n", escapeText(pageURL), escapeText(userCode))
		return
	}
	fmt.Fprintf(output, "Sign in at %s\nIf the browser is on another machine, use \"grantd login --device\".\n", escapeText(pageURL))
	if !isBrowserDisabled {
		browser.Stdout, browser.Stderr = nil, nil
		// Some launchers return only when the browser exits. After a failure, the printed URL remains.
		go func() { _ = browser.OpenURL(pageURL) }()
	}
}

// newTLSConfig returns a configuration that refuses the retired server keys that the other commands refuse.
func (t loginTarget) newTLSConfig() (*tls.Config, error) {
	tlsConfig, err := client.NewTLSConfig(t.caFile, "", "")
	if err != nil {
		return nil, err
	}
	retirements, _ := t.flags.loadRetirements(t.description)
	verifyChain := tlsConfig.VerifyConnection
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		return cmp.Or(trust.CheckServerKey(state.PeerCertificates[0], retirements), verifyChain(state))
	}
	return tlsConfig, nil
}

func (t loginTarget) openSession(idToken string) (*session, error) {
	t.flags.getToken = func(context.Context) (string, error) { return idToken, nil }
	return t.flags.openSession(printer{})
}

// revokeIDToken makes the cluster refuse every copy of idToken.
func (t loginTarget) revokeIDToken(ctx context.Context, idToken string) error {
	tokenID, err := oidc.GetTokenID(idToken)
	if err != nil {
		return err
	}
	s, err := t.openSession(idToken)
	if err != nil {
		return err
	}
	defer s.client.Close()
	if _, err = s.client.RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: tokenID, Reason: "logout"}); err == nil {
		return nil
	}
	if reason := client.AsError(err).Reason; reason == client.ReasonUnauthenticated || reason == client.ReasonOutcomeUnknown {
		// If one attempt has succeeded, the next cannot authenticate.
		if _, refusal := s.client.WhoAmI(ctx); refusal != nil && client.AsError(refusal).Metadata[apierror.MetadataRevokedTokenID] == tokenID {
			return nil
		}
	}
	return err
}

// describeIdentity returns the subject and groups to which the cluster maps idToken.
func (t loginTarget) describeIdentity(ctx context.Context, idToken string) (string, error) {
	s, err := t.openSession(idToken)
	if err != nil {
		return "", err
	}
	defer s.client.Close()
	identity, err := s.client.WhoAmI(ctx)
	if len(identity.GetGroups()) == 0 {
		return identity.GetSubject(), err
	}
	return fmt.Sprintf("%s (groups: %s)", identity.GetSubject(), strings.Join(identity.GetGroups(), ", ")), nil
}

func newLogoutCommand() *cobra.Command {
	command := &cobra.Command{Use: "logout", Short: "Delete the stored sign-in and revoke its tokens"}
	return newLoginStoreCommand(command, func(ctx context.Context, target loginTarget) error {
		if !target.store.HasLogin() {
			_, err := fmt.Fprintln(command.OutOrStdout(), "Not signed in.")
			return err
		}
		warning, err := target.store.SignOut(ctx, target.revokeIDToken)
		if err != nil {
			return err
		}
		if warning != nil {
			for line := range strings.SplitSeq(warning.Error(), "\n") {
				fmt.Fprintln(command.ErrOrStderr(), "grantd:", escapeText(line))
			}
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "Signed out.")
		return err
	})
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "token",
		Short:   "Print the bearer token of the stored sign-in, refreshed if needed",
		Example: `  curl --cacert ca.crt --oauth2-bearer "$(grantd token)" https://HOST:PORT/v1/status`,
	}
	return newLoginStoreCommand(command, func(ctx context.Context, target loginTarget) error {
		token, err := target.store.NewTokenSource()(ctx)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
		}
		return err
	})
}
