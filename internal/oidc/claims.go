package oidc

import (
	"fmt"
	"slices"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"

	"polaris.example/grantd/internal/clock"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/wire"
)

const (
	// notBeforeLeeway admits a token that was issued just now: the lower bound of
	// cluster time trails true time, and the provider's clock can lead it. The expiry has no leeway.
	notBeforeLeeway = time.Minute
	// maxGroupCount bounds what each write of the caller adds to the log.
	maxGroupCount = 256
)

// mapClaims returns the caller that a token with a verified signature and issuer identifies.
func mapClaims(settings *config.OIDC, token *gooidc.IDToken) (*wire.Caller, error) {
	if !slices.Contains(token.Audience, settings.ClientID) && !slices.Contains(token.Audience, settings.ConsoleClientID) {
		return nil, fmt.Errorf("its audience is %q, expected %q", token.Audience, settings.ClientID)
	}
	var registered jwt.Claims
	var claims map[string]any
	if token.Claims(&registered) != nil || token.Claims(&claims) != nil || registered.Expiry == nil {
		return nil, fmt.Errorf("it has no numeric %q claim, or a malformed registered claim", "exp")
	}
	subject, err := mapSubject(settings, claims)
	if err != nil {
		return nil, err
	}
	caller := &wire.Caller{Subject: subject, NotAfterUnixNanos: int64(clock.FromTime(registered.Expiry.Time()))}
	if registered.NotBefore != nil {
		caller.NotBeforeUnixNanos = int64(clock.FromTime(registered.NotBefore.Time()).Add(-notBeforeLeeway))
	}
	if settings.GroupsClaim != "" {
		caller.Groups, err = mapGroups(settings.GroupsClaim, claims[settings.GroupsClaim])
	}
	return caller, err
}

func mapSubject(settings *config.OIDC, claims map[string]any) (string, error) {
	name, _ := claims[settings.SubjectClaim].(string)
	if name == "" {
		return "", fmt.Errorf("its claim %q is missing or not a string", settings.SubjectClaim)
	}
	// Some providers send the flag as a string.
	if flag := claims["email_verified"]; settings.SubjectClaim == "email" && flag != true && flag != "true" {
		return "", fmt.Errorf("the identity provider has not verified the e-mail address %s", grant.Quote(name))
	}
	subject := settings.SubjectPrefix + name
	if failure := grant.ValidateSubject("its subject", subject); failure != nil {
		return "", fmt.Errorf("%s", failure.Message)
	}
	return subject, nil
}

// mapGroups accepts no claim, one name or a list of names, and returns them sorted.
func mapGroups(claimName string, claim any) ([]string, error) {
	values, isList := claim.([]any)
	if !isList && claim != nil {
		values = []any{claim}
	}
	if len(values) > maxGroupCount {
		return nil, fmt.Errorf("its claim %q has %d groups, and the limit is %d", claimName, len(values), maxGroupCount)
	}
	groups := make([]string, len(values))
	for index, value := range values {
		groups[index], _ = value.(string)
		if failure := grant.ValidateSubject(fmt.Sprintf("element %d of its claim %q", index, claimName), groups[index]); failure != nil {
			return nil, fmt.Errorf("%s", failure.Message)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups), nil
}
