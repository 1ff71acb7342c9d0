package console

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// minDevKeyLength is the length of crypto/rand.Text.
const minDevKeyLength = 26

var (
	devKeyCookie      = cookie{name: "grantd-dev-key", isPlainHTTP: true}
	devIdentityCookie = cookie{name: "grantd-dev-identity", isPlainHTTP: true}
	// devSignInTimeCookie stands for a token's claim "auth_time".
	devSignInTimeCookie = cookie{name: "grantd-dev-sign-in-time", isPlainHTTP: true}
)

// persona is an identity that the dev sign-in offers.
type persona struct{ Subject, Groups, Description string }

// devSignIn lets a browser that has presented the key be anyone. The key keeps out
// the machine's other users, and web pages that reach loopback through DNS rebinding.
type devSignIn struct{ key, admin string }

// NewDevSignIn returns the sign-in of a dev cluster. It fails unless settings describe one.
func NewDevSignIn(settings *config.Config) (SignIn, error) {
	if err := settings.ValidateDevConsole(); err != nil {
		return nil, err
	}
	content, err := os.ReadFile(settings.DevConsole.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("the dev console's key: %w", err)
	}
	key := strings.TrimSpace(string(content))
	if len(key) < minDevKeyLength {
		return nil, fmt.Errorf(
			"the dev console's key in %s has %d bytes, expected at least %d",
			settings.DevConsole.KeyFile,
			len(key),
			minDevKeyLength,
		)
	}
	return &devSignIn{key: key, admin: settings.Admins[0]}, nil
}

func (s *devSignIn) matchesKey(key string) bool {
	return subtle.ConstantTimeCompare([]byte(key), []byte(s.key)) == 1
}

func (s *devSignIn) addRoutes(c *console) {
	c.routes.HandleFunc("GET "+Path+"sign-in", func(writer http.ResponseWriter, request *http.Request) {
		c.showSignIn(writer, request, errSignedOut)
	})
	for pattern, handler := range map[string]func(*console, http.ResponseWriter, *http.Request) error{
		"GET " + config.DevConsoleKeyPath: s.storeKey, "POST " + Path + "sign-in": s.storeIdentity,
	} {
		c.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := handler(c, writer, request); err != nil {
				c.showSignIn(writer, request, err)
			} else {
				http.Redirect(writer, request, sanitizeNext(request.PostFormValue("next")), http.StatusSeeOther)
			}
		})
	}
}

func (s *devSignIn) storeKey(_ *console, writer http.ResponseWriter, request *http.Request) error {
	if !s.matchesKey(request.FormValue("key")) {
		return apierror.New(apierror.Unauthenticated, "the key in the URL is not this cluster's")
	}
	return devKeyCookie.setValue(writer, request, s.key)
}

func (s *devSignIn) storeIdentity(c *console, writer http.ResponseWriter, request *http.Request) error {
	if !s.matchesKey(devKeyCookie.getValue(request)) {
		return errSignedOut
	}
	identity := url.Values{"subject": {strings.TrimSpace(request.PostFormValue("subject"))}, "groups": {request.PostFormValue("groups")}}
	if _, failure := newDevCaller(identity); failure != nil {
		return failure
	}
	if request.PostFormValue("samples") != "" {
		if err := s.createSamples(c, request); err != nil {
			return err
		}
	}
	return cmp.Or(devSignInTimeCookie.setValue(writer, request, strconv.FormatInt(time.Now().UnixNano(), 10)),
		devIdentityCookie.setValue(writer, request, identity.Encode()))
}

func newDevCaller(identity url.Values) (*wire.Caller, *apierror.Error) {
	caller := &wire.Caller{Subject: identity.Get("subject"), Groups: splitList(identity.Get("groups")), NotAfterUnixNanos: math.MaxInt64}
	for _, group := range caller.Groups {
		if failure := model.ValidateSubject("groups", group); failure != nil {
			return nil, failure
		}
	}
	return caller, model.ValidateSubject("subject", caller.Subject)
}

func (s *devSignIn) identifyCaller(request *http.Request) (*wire.Caller, string, *apierror.Error) {
	encoded := devIdentityCookie.getValue(request)
	identity, _ := url.ParseQuery(encoded) // A damaged cookie has no subject.
	caller, failure := newDevCaller(identity)
	if failure != nil || !s.matchesKey(devKeyCookie.getValue(request)) {
		return nil, "", errSignedOut
	}
	caller.SignedInUnixNanos, _ = strconv.ParseInt(devSignInTimeCookie.getValue(request), 10, 64) // A damaged cookie has no time.
	return caller, s.key + encoded, nil
}

func (s *devSignIn) describeChoices(request *http.Request) signInChoices {
	if !s.matchesKey(devKeyCookie.getValue(request)) {
		return signInChoices{IsDev: true}
	}
	return signInChoices{IsDev: true, Personas: []persona{
		{"user:alice", "engineers", "Requests access"},
		{"user:bob", "engineers, sre", "Approves requests"},
		{s.admin, "", "Sees every grant and the whole audit trail"},
	}}
}

func (*devSignIn) endSession(writer http.ResponseWriter, request *http.Request) {
	devIdentityCookie.deleteChunks(writer, request, 0)
}

// createSamples gives the personas something to request, unless the cluster has an entitlement.
func (s *devSignIn) createSamples(c *console, request *http.Request) error {
	p := newPage(nil, request)
	if err := p.connectAPI(c.connect(&wire.Caller{Subject: s.admin, NotAfterUnixNanos: math.MaxInt64})); err != nil {
		return err
	}
	existing, err := p.elevation.ListEntitlements(request.Context(), &pb.ListEntitlementsRequest{})
	if err != nil || len(existing.GetEntitlements()) > 0 {
		return err
	}
	engineers, sre := &pb.Principals{Groups: []string{"engineers"}}, &pb.Principals{Groups: []string{"sre"}}
	for _, sample := range []*pb.Entitlement{
		{Name: "orders-database", Description: "Query and repair the production orders database.", Requesters: engineers,
			Resource: "prod/db/orders/**", Actions: []string{"read", "write"}, RequiredApprovals: 1, Approvers: sre},
		{Name: "production-logs", Description: "Read the logs of any production service.", Requesters: engineers,
			Resource: "prod/logs/**", Actions: []string{"read"}, MaxTtl: durationpb.New(time.Hour)},
		{Name: "production-break-glass", Description: "Full access during an incident, when no approver is available.", Requesters: engineers,
			Resource: "prod/**", Actions: []string{model.AllActions}, BreakGlass: true},
	} {
		_, err := p.runWrite(func(operationID string) (*pb.WriteResult, error) {
			return p.elevation.CreateEntitlement(
				request.Context(),
				&pb.CreateEntitlementRequest{OperationId: operationID, Entitlement: sample, Reason: "Sample of the dev console", GrantsAtOnce: true},
			)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
