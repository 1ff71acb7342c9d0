// Package console is the web console: server-rendered pages over the public API.
//
// It has no authority and no state of its own. Every page calls the API as the
// person who signed in, through the method table that serves gRPC, so the two cannot
// differ in authorization, limits or audit. The session is the ID token in a
// cookie, so any replica can serve any request. Pages work without JavaScript,
// which adds only countdowns and live updates.
package console

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"google.golang.org/grpc"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	// Path is the URL path of the first page, and the prefix of all others.
	Path = "/console/"

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
	maxFormBytes = 64 << 10
	pageTimeout  = 15 * time.Second
	csrfField    = "csrf_token"
	authorField  = "form_author"
)

//go:embed templates static/console.css static/*.js static/icon.svg
var files embed.FS

// errSignedOut means that a request has no session. The sign-in page does not display it.
var errSignedOut = apierror.New(apierror.Unauthenticated, "not signed in")

// SignIn is a way to identify the person at a browser: [NewOIDCSignIn], [NewDevSignIn] or [NoSignIn].
type SignIn interface {
	addRoutes(c *console)
	// identifyCaller also returns a secret that only this session's browser has.
	identifyCaller(request *http.Request) (caller *wire.Caller, secret string, failure *apierror.Error)
	// describeChoices returns what the sign-in page offers.
	describeChoices(request *http.Request) signInChoices
	endSession(writer http.ResponseWriter, request *http.Request)
}

// signInChoices has at most one of its groups of fields set.
type signInChoices struct {
	// ProviderHost is the host of the OIDC issuer.
	ProviderHost string
	// IsDev is true on a dev cluster. Personas is set once the browser has presented the key.
	IsDev    bool
	Personas []persona
}

var pagesByPath = map[string]pageHandler{
	"{$}":           showAccess,
	"request":       showRequestable,
	"approvals":     showApprovals,
	"grants":        showGrants,
	"requests/{id}": showRequest,
	"grants/{id}":   showTree,
	"lookup":        showLookup,
	"explain":       showExplanation,
	"audit":         showAudit,
	"audit.csv":     downloadAudit,
	"subject":       showSubject,
	"groups":        showGroups,
	"group":         showGroup,
	"entitlements":  showEntitlements,
	"action-sets":   showActionSets,
	"deny-rules":    showDenyRules,
	"conditions":    showConditions,
	"cluster":       showCluster,
	"":              func(*page) error { return apierror.New(apierror.NotFound, "the console has no such page") },
}

var formsByPath = map[string]formHandler{
	"request":               requestForm,
	"requests/{id}/approve": approvalForm,
	"requests/{id}/deny":    denialForm,
	"requests/{id}/cancel":  cancellationForm,
	"requests/{id}/extend":  extensionForm,
	"requests/{id}/repeat":  repetitionForm,
	"grants/{id}/revoke":    revocationForm,
	"subject/suspend":       suspensionForm,
	"subject/reinstate":     reinstatementForm,
	"subject/link":          linkForm,
	"subject/returning":     returnForm,
	"subject/new-hire":      newHireForm,
	"subject/revoke":        subjectRevocationForm,
	"groups/create":         groupCreationForm,
	"group/delete":          groupDeletionForm,
	"group/add-member":      memberAdditionForm,
	"group/remove-member":   memberRemovalForm,
	"group/add-admin":       groupAdminAdditionForm,
	"group/remove-admin":    groupAdminRemovalForm,
	"entitlements/create":   entitlementCreationForm,
	"entitlements/edit":     entitlementUpdateForm,
	"entitlements/revoke":   entitlementRevocationForm,
	"action-sets/create":    actionSetCreationForm,
	"action-sets/edit":      actionSetUpdateForm,
	"deny-rules/create":     denyRuleCreationForm,
	"deny-rules/delete":     denyRuleDeletionForm,
}

type console struct {
	connect func(*wire.Caller) grpc.ClientConnInterface
	signIn  SignIn
	routes  *http.ServeMux
}

// New returns the handler for "/" and everything under [Path]. connect returns a
// connection to the API on which calls are made as the given caller.
func New(connect func(*wire.Caller) grpc.ClientConnInterface, signIn SignIn) http.Handler {
	c := &console{connect: connect, signIn: signIn, routes: http.NewServeMux()}
	c.routes.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusSeeOther))
	c.routes.HandleFunc("GET "+Path+"static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, files, "static/"+path.Base(request.PathValue("name")))
	})
	for relativePath, handler := range pagesByPath {
		c.routes.HandleFunc("GET "+Path+relativePath, c.requireSession(handler))
	}
	for relativePath, handler := range formsByPath {
		if pagesByPath[relativePath] == nil {
			c.routes.HandleFunc("GET "+Path+relativePath, c.requireSession(handler.showForm))
		}
		c.routes.HandleFunc("POST "+Path+relativePath, c.requireSession(handler.submitForm))
	}
	// It needs no valid session, so that an expired one can be ended.
	c.routes.HandleFunc("POST "+Path+"sign-out", func(writer http.ResponseWriter, request *http.Request) {
		signIn.endSession(writer, request)
		if err := c.revokeSessionToken(request); err != nil {
			c.showSignIn(writer, request, err)
			return
		}
		http.Redirect(writer, request, Path, http.StatusSeeOther)
	})
	signIn.addRoutes(c)
	return addSecurityHeaders(new(http.CrossOriginProtection).Handler(http.MaxBytesHandler(c.routes, maxFormBytes)))
}

func addSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		ctx, cancel := context.WithTimeout(request.Context(), pageTimeout)
		defer cancel()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

// pageHandler writes a response, or returns an error before it has written anything.
type pageHandler func(*page) error

func (c *console) requireSession(handler pageHandler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, isDev := c.signIn.(*devSignIn)
		p := newPage(writer, request)
		p.noticeCookie = cookie{name: noticeCookieName, isPlainHTTP: isDev}
		err := c.openSession(p)
		if author := request.URL.Query().Get(authorField); err == nil && author != "" && author != p.GetAuthorHash() {
			p.redirectWithNotice(Path, notice{"The unsent form was another person's, so it was discarded.", true})
		} else if err == nil {
			err = handler(p)
		}
		if failure := apierror.From(err); failure != nil && failure.Reason == apierror.Unauthenticated {
			c.showSignIn(writer, request, failure)
		} else if failure != nil {
			p.Failure = failure
			p.renderTemplate(failure.GetHTTPStatus(), "error", nil)
		}
	}
}

// openSession authenticates the caller, reads the cluster's time, and checks the CSRF token of a form.
func (c *console) openSession(p *page) error {
	caller, secret, failure := c.signIn.identifyCaller(p.request)
	if failure != nil {
		return failure
	}
	digest := sha256.Sum256([]byte(csrfField + secret))
	p.Caller, p.CSRFToken = caller, hex.EncodeToString(digest[:])
	if err := p.connectAPI(c.connect(caller)); err != nil {
		return err
	}
	// GetStatus compares the expiry with the time floor, which trails in an idle cluster.
	if p.Now.UnixNano() >= caller.GetNotAfterUnixNanos() {
		return apierror.New(apierror.Unauthenticated, "Your session has expired.")
	}
	if err := p.request.ParseForm(); err != nil {
		return apierror.NewInvalid("form", "cannot be read: %v", err)
	}
	if p.request.Method == http.MethodPost {
		if subtle.ConstantTimeCompare([]byte(p.request.PostForm.Get(csrfField)), []byte(p.CSRFToken)) != 1 {
			return apierror.New(apierror.PermissionDenied, "the form belongs to another session, so nothing was sent")
		}
	}
	return nil
}

// GetAuthorHash identifies the caller in a form, so that a sign-in returns an unsent form only to the same subject.
func (p *page) GetAuthorHash() string { return hashValue(p.Caller.GetSubject()) }

// showSignIn renders the sign-in page with the cause. After signing in, the browser returns to its page, or to its form as typed.
func (c *console) showSignIn(writer http.ResponseWriter, request *http.Request, cause error) {
	view := struct {
		signInChoices
		Next, Cause   string
		HasUnsentForm bool
	}{signInChoices: c.signIn.describeChoices(request), Next: Path}
	p := newPage(writer, request)
	if !strings.HasPrefix(request.URL.Path, Path+"sign-") {
		view.Next = sanitizeNext(p.GetRetryURL())
		view.HasUnsentForm = request.Method == http.MethodPost && view.Next != Path
	} else if request.URL.Path == Path+"sign-in" {
		view.Next = sanitizeNext(request.FormValue(nextField))
	}
	if !errors.Is(cause, errSignedOut) {
		view.Cause = timePattern.ReplaceAllStringFunc(apierror.From(cause).Message, rewordTerm)
	}
	p.renderTemplate(apierror.From(cause).GetHTTPStatus(), "sign_in", view)
}

// sanitizeNext returns next if it is a page of the console, and the first page otherwise.
func sanitizeNext(next string) string {
	const maxNextBytes = 6 << 10 // It holds the values of a form, and must fit in a cookie.
	parsed, err := url.Parse(next)
	if err != nil || len(next) > maxNextBytes || !strings.HasPrefix(next, Path) || strings.Contains(parsed.Path, "..") {
		return Path
	}
	return next
}

// NoSignIn is for a node without an identity provider. Its sign-in page says how to configure one.
type NoSignIn struct{}

func (NoSignIn) addRoutes(*console)                            {}
func (NoSignIn) describeChoices(*http.Request) signInChoices   { return signInChoices{} }
func (NoSignIn) endSession(http.ResponseWriter, *http.Request) {}

func (NoSignIn) identifyCaller(*http.Request) (*wire.Caller, string, *apierror.Error) {
	return nil, "", errSignedOut
}
