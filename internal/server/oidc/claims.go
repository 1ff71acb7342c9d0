package oidc

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

const (
	// notBeforeLeeway admits a token that was issued just now: the lower bound of
	// cluster time trails true time, and the provider's clock can lead it. The expiry has no leeway.
	notBeforeLeeway = time.Minute
	// maxGroupCount bounds what each write of the caller adds to the log.
	maxGroupCount = 256

	// entraBackdating is how far Entra ID sets "iat" before the true time of issue.
	entraBackdating = 5 * time.Minute

	googleIssuer = "https://accounts.google.com"
)

// oktaUserIDPattern matches the claim "sub" of Okta. That of Entra ID is longer.
var oktaUserIDPattern = regexp.MustCompile(`^00u[-0-9A-Za-z]{1,17}$`)

// getRegisteredClaims matches the claims' names exactly. The fields of token come from encoding/json,
// which ignores letter case, so that a custom claim such as "EXP" or "Aud" would replace a registered one.
func getRegisteredClaims(token *gooidc.IDToken) (registered jwt.Claims, err error) {
	var payload json.RawMessage
	if err = token.Claims(&payload); err == nil {
		err = json.Unmarshal(payload, &registered)
	}
	return registered, err
}

// mapClaims returns the caller that a token with a verified signature and issuer identifies.
func mapClaims(settings *config.OIDC, token *gooidc.IDToken) (*wire.Caller, error) {
	var claims map[string]any
	registered, err := getRegisteredClaims(token)
	if err != nil || token.Claims(&claims) != nil || registered.Expiry == nil {
		return nil, fmt.Errorf("it has no numeric %q claim, or a malformed registered claim", "exp")
	}
	if registered.Issuer != token.Issuer {
		return nil, fmt.Errorf(`its claim "iss" is %s, expected %s`, model.Quote(registered.Issuer), model.Quote(token.Issuer))
	}
	if err := checkRecipient(settings, registered.Audience, claims); err != nil {
		return nil, err
	}
	subject, err := mapSubject(settings, claims)
	if err != nil {
		return nil, err
	}
	caller := &wire.Caller{Subject: subject, NotAfterUnixNanos: int64(model.NewTime(registered.Expiry.Time()))}
	if registered.IssuedAt != nil {
		caller.IssuedUnixNanos = int64(model.NewTime(getIssueTime(registered, claims)))
	}
	if seconds, isNumber := claims["auth_time"].(float64); isNumber {
		caller.SignedInUnixNanos = int64(model.NewTime(time.Unix(int64(seconds), 0)))
	}
	for _, claim := range []string{"sub", "oid"} {
		// An ID that equals the name passes to the next user with it.
		if id, _ := claims[claim].(string); id != "" && !strings.EqualFold(settings.SubjectPrefix+id, subject) {
			caller.UserIdDigests = append(caller.UserIdDigests, model.HashUserID(id))
		}
	}
	if registered.NotBefore != nil {
		caller.NotBeforeUnixNanos = int64(model.NewTime(registered.NotBefore.Time()).Add(-notBeforeLeeway))
	}
	if settings.GroupsClaim != "" {
		caller.Groups, err = mapGroups(settings.GroupsClaim, claims)
	}
	for index, group := range caller.Groups {
		caller.Groups[index] = settings.GetGroupPrefix() + group
	}
	return caller, err
}

// getIssueTime returns the claim "iat", corrected for the backdating of Entra ID, whose tokens have the claim "tid".
// Microsoft does not document the backdating, so the token must show it: "exp" then follows "iat" by whole hours plus entraBackdating.
func getIssueTime(registered jwt.Claims, claims map[string]any) time.Time {
	issuedAt := registered.IssuedAt.Time()
	lifetime := registered.Expiry.Time().Sub(issuedAt)
	if claims["tid"] != nil && lifetime > time.Hour && lifetime%time.Hour == entraBackdating {
		return issuedAt.Add(entraBackdating)
	}
	return issuedAt
}

func mapSubject(settings *config.OIDC, claims map[string]any) (string, error) {
	name, _ := claims[settings.SubjectClaim].(string)
	if name == "" {
		return "", fmt.Errorf("its claim %q is missing or not a string", settings.SubjectClaim)
	}
	if settings.SubjectClaim == "email" {
		if err := checkEmailOwnership(settings.Issuer, name, claims); err != nil {
			return "", fmt.Errorf("the identity provider has not verified the e-mail address %s: %w", model.Quote(name), err)
		}
	}
	subject := settings.SubjectPrefix + name
	if failure := model.ValidateSubject("its subject", subject); failure != nil {
		return "", fmt.Errorf("%s", failure.Message)
	}
	return subject, nil
}

// checkEmailOwnership requires that the provider asserts that address belongs to the user.
func checkEmailOwnership(issuer, address string, claims map[string]any) error {
	flag := claims["email_verified"]
	if flag == nil {
		flag = claims["xms_edov"] // Entra ID has only this claim: the domain's owner is verified.
	}
	hostedDomain, _ := claims["hd"].(string)
	userID, _ := claims["sub"].(string)
	switch {
	case flag == nil && oktaUserIDPattern.MatchString(userID):
		return checkOktaLogin(address, claims)
	case flag == nil:
		return errors.New(`the claim "email_verified" is missing; ` +
			`with Entra ID, add the optional claim "xms_edov" or set oidc.subject_claim to "oid"`)
	case flag != true && flag != "true": // Some providers send the flag as a string.
		return errors.New(`the claim "email_verified" or "xms_edov" is not true`)
	case issuer == googleIssuer && hostedDomain == "" && !strings.HasSuffix(address, "@gmail.com"):
		// A personal account keeps its verified address after its owner has lost the mailbox.
		return errors.New(`the claim "hd" is missing, so the account belongs to neither Gmail nor a Google Workspace`)
	}
	return nil
}

// checkOktaLogin replaces the claim "email_verified", which Okta omits from the ID tokens of the code flow. A user may be able to edit
// the e-mail address, but the login in "preferred_username" is unique in the organization, and is the userName that Okta sends to SCIM.
func checkOktaLogin(address string, claims map[string]any) error {
	if login, _ := claims["preferred_username"].(string); model.LowercaseASCII(login) != model.LowercaseASCII(address) {
		return fmt.Errorf(`the claim "email_verified" is missing, and the Okta login in "preferred_username" is %s; `+
			`request the scope "profile", and if logins differ from addresses, set oidc.subject_claim to "preferred_username"`, model.Quote(login))
	}
	return nil
}

// hasGroupOverage reports whether the provider replaced the claim with a reference to it.
// Entra ID does that for a member of more than 200 groups.
func hasGroupOverage(claimName string, claims map[string]any) bool {
	distributedClaims, _ := claims["_claim_names"].(map[string]any)
	return claims[claimName] == nil && (distributedClaims[claimName] != nil || claimName == "groups" && claims["hasgroups"] == true)
}

// mapGroups accepts no claim, one name or a list of names, and returns them sorted.
func mapGroups(claimName string, claims map[string]any) ([]string, error) {
	if hasGroupOverage(claimName, claims) {
		return nil, fmt.Errorf("the identity provider left out the claim %q because of a group overage; "+
			"make it send only the groups that are assigned to this application", claimName)
	}
	claim := claims[claimName]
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
		if failure := model.ValidateSubject(fmt.Sprintf("element %d of its claim %q", index, claimName), groups[index]); failure != nil {
			return nil, fmt.Errorf("%s", failure.Message)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups), nil
}
