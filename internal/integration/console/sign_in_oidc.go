package console

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/oauth2"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/oidc"
	"polaris.example/grantd/internal/wire"
)

// CallbackPath is the path of the redirect URI to register with the identity provider.
const CallbackPath = Path + "sign-in/callback"

var (
	sessionCookie = cookie{name: "grantd-session"}
	flowCookie    = cookie{name: "grantd-sign-in"}
)

// oidcSignIn keeps the ID token as the session. It keeps no refresh token, so the
// session ends when the ID token expires.
type oidcSignIn struct {
	settings     *config.OIDC
	verifier     *oidc.Verifier
	clientSecret string
}

// NewOIDCSignIn returns the sign-in by authorization code flow with PKCE.
func NewOIDCSignIn(settings *config.OIDC, verifier *oidc.Verifier) (SignIn, error) {
	signIn := &oidcSignIn{settings: settings, verifier: verifier}
	if settings.ConsoleClientSecretFile != "" {
		secret, err := os.ReadFile(settings.ConsoleClientSecretFile)
		if err != nil {
			return nil, fmt.Errorf("oidc.console_client_secret_file: %w", err)
		}
		signIn.clientSecret = strings.TrimSpace(string(secret))
	}
	return signIn, nil
}

func (s *oidcSignIn) addRoutes(c *console) {
	for path, handler := range map[string]func(http.ResponseWriter, *http.Request) error{
		Path + "sign-in": s.startFlow,
		CallbackPath:     func(writer http.ResponseWriter, request *http.Request) error { return s.finishFlow(c, writer, request) },
	} {
		c.routes.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			if err := handler(writer, request); err != nil {
				c.showSignIn(writer, request, err)
			}
		})
	}
}

func (s *oidcSignIn) describeChoices(*http.Request) signInChoices {
	issuer, _ := url.Parse(s.settings.Issuer) // config.Load has validated it.
	return signInChoices{ProviderHost: issuer.Host}
}

func (s *oidcSignIn) identifyCaller(request *http.Request) (*wire.Caller, string, *apierror.Error) {
	token := sessionCookie.getValue(request)
	if token == "" {
		return nil, "", errSignedOut
	}
	caller, failure := s.verifier.VerifyToken(request.Context(), token)
	return caller, token, failure
}

func (s *oidcSignIn) endSession(writer http.ResponseWriter, request *http.Request) {
	sessionCookie.deleteChunks(writer, request, 0)
}

func (s *oidcSignIn) newClient(request *http.Request) (*oauth2.Config, error) {
	provider, failure := s.verifier.GetProvider(request.Context())
	if failure != nil {
		return nil, failure
	}
	client := &oauth2.Config{
		ClientID: s.settings.ConsoleClientID, ClientSecret: s.clientSecret,
		Endpoint: provider.Endpoint, RedirectURL: s.settings.ConsoleURL + CallbackPath,
	}
	if s.clientSecret == "" {
		client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	for _, scope := range s.settings.Scopes {
		if scope != "offline_access" {
			client.Scopes = append(client.Scopes, scope)
		}
	}
	return client, nil
}

func (s *oidcSignIn) startFlow(writer http.ResponseWriter, request *http.Request) error {
	client, err := s.newClient(request)
	if err != nil {
		return err
	}
	flow := oidc.NewCodeFlow()
	saved := url.Values{
		"state":    {flow.State},
		"nonce":    {flow.Nonce},
		"verifier": {flow.CodeVerifier},
		"next":     {sanitizeNext(request.FormValue("next"))},
	}
	if err := flowCookie.setValue(writer, request, saved.Encode()); err != nil {
		return err
	}
	options := oidc.ListSignInOptions(request.URL.Query().Has("reauthenticate"))
	http.Redirect(writer, request, flow.GetAuthorizationURL(client, options...), http.StatusSeeOther)
	return nil
}

func (s *oidcSignIn) finishFlow(c *console, writer http.ResponseWriter, request *http.Request) error {
	saved, _ := url.ParseQuery(flowCookie.getValue(request)) // A damaged cookie matches no callback.
	flow := oidc.CodeFlow{State: saved.Get("state"), Nonce: saved.Get("nonce"), CodeVerifier: saved.Get("verifier")}
	if !flow.MatchesCallback(request.URL.Query()) {
		return apierror.New(apierror.Unauthenticated, "this browser did not start the sign-in at %s; sign in again", s.settings.ConsoleURL)
	}
	flowCookie.deleteChunks(writer, request, 0)
	client, err := s.newClient(request)
	if err != nil {
		return err
	}
	tokens, err := flow.RedeemCode(s.verifier.WithHTTPClient(request.Context()), client, request.URL.Query())
	if err != nil {
		return apierror.New(apierror.Unauthenticated, "%s", describeRedemptionFailure(err))
	}
	idToken, _, err := oidc.GetIDToken(tokens)
	if err != nil {
		return err
	}
	caller, failure := s.verifier.VerifyToken(request.Context(), idToken)
	if failure != nil {
		return failure
	}
	warning := c.revokeReplacedToken(request, caller.GetTokenId())
	if err := sessionCookie.setValue(writer, request, idToken); err != nil {
		return err
	}
	p := &page{writer: writer, request: request, noticeCookie: cookie{name: noticeCookieName}}
	p.redirectWithNotice(sanitizeNext(saved.Get("next")), warning)
	return nil
}

// describeRedemptionFailure replaces the errors of the OAuth and HTTP libraries with a cause and a next step.
func describeRedemptionFailure(err error) string {
	const nextStep = "Sign in again, and tell an admin if this repeats."
	var refusal *oauth2.RetrieveError
	var transportError *url.Error
	switch {
	case errors.As(err, &refusal) && refusal.ErrorCode != "":
		return fmt.Sprintf("The identity provider refused the sign-in with the code %.64q. %s", refusal.ErrorCode, nextStep)
	case refusal != nil:
		return fmt.Sprintf("The identity provider failed with HTTP status %d. %s", refusal.Response.StatusCode, nextStep)
	case errors.As(err, &transportError):
		return "This node got no answer from the identity provider. " + nextStep
	default:
		return capitalizeText(err.Error()) + ". " + nextStep
	}
}
