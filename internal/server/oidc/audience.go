package oidc

import (
	"fmt"
	"slices"

	"polaris.example/grantd/internal/config"
)

// clientClaimNames are the claims that name the client to which a token was issued:
// in OpenID Connect, in RFC 9068, at Okta, and in version 1 tokens of Entra ID.
var clientClaimNames = []string{"azp", "client_id", "cid", "appid"}

// checkRecipient requires that a token is meant for grantd, and was issued to a trusted client.
// The audience alone does not show that: Keycloak adds to it every client in which the user
// has a role, so any application that the user signs in to would hold a token for grantd.
func checkRecipient(settings *config.OIDC, audience []string, claims map[string]any) error {
	isOwnClient := func(clientID string) bool {
		return clientID == settings.ClientID || clientID == settings.ConsoleClientID
	}
	isUntrusted := func(clientID string) bool {
		return !isOwnClient(clientID) && !slices.Contains(settings.TrustedClientIDs, clientID)
	}
	if !slices.ContainsFunc(audience, isOwnClient) {
		return fmt.Errorf("its audience is %q, expected %q", audience, settings.ClientID)
	}
	namesClient := false
	for _, name := range clientClaimNames {
		if claim := claims[name]; claim != nil {
			if clientID, isString := claim.(string); !isString || isUntrusted(clientID) {
				return fmt.Errorf("its claim %q is %q, so it was issued to a client other than %q that is not in oidc.trusted_client_ids "+
					"or, for one of token_issuers, in its required_claims",
					name, fmt.Sprint(claim), settings.ClientID)
			}
			namesClient = true
		}
	}
	if index := slices.IndexFunc(audience, isUntrusted); !namesClient && index >= 0 {
		return fmt.Errorf(`it has no "azp" claim, and its audience includes %q, which is not in oidc.trusted_client_ids`, audience[index])
	}
	return nil
}
