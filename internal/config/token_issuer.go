package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// TokenIssuer accepts the tokens of an OpenID Connect issuer other than that of sign-in, such as a CI system.
type TokenIssuer struct {
	// Issuer equals the iss claim, and has the provider's discovery document below it.
	Issuer string `json:"issuer"`
	// Audience must be in a token's aud claim. It defaults to "grantd".
	Audience string `json:"audience,omitempty"`
	// SubjectPrefix precedes the claim's value in the subject. It starts with "oidc", such as "oidc-ci:".
	SubjectPrefix string `json:"subject_prefix"`
	// SubjectClaim defaults to "sub".
	SubjectClaim string `json:"subject_claim,omitempty"`
	// GroupsClaim names the claim that lists the caller's groups. SubjectPrefix precedes each.
	GroupsClaim string `json:"groups_claim,omitempty"`
	// RequiredClaims maps the name of a claim to the string that it must be. A public issuer signs tokens for anyone, and this selects yours.
	RequiredClaims map[string]string `json:"required_claims,omitempty"`
	// CAFile and MaxKeyAge have the meaning that they have in OIDC.
	CAFile    string   `json:"ca_file,omitempty"`
	MaxKeyAge Duration `json:"max_key_age,omitzero"`
}

func (i *TokenIssuer) resolveFields(directory string) {
	i.Audience, i.SubjectClaim = cmp.Or(i.Audience, "grantd"), cmp.Or(i.SubjectClaim, "sub")
	resolvePath(directory, &i.CAFile)
}

func validateTokenIssuers(issuers []TokenIssuer) error {
	var problems []error
	for index, issuer := range issuers {
		field := fmt.Sprintf("token_issuers[%d]", index)
		problems = append(problems, ValidateSecureURL(field+".issuer", issuer.Issuer))
		if issuer.MaxKeyAge != 0 && issuer.MaxKeyAge < Duration(DefaultMaxKeyAge) {
			problems = append(problems, fmt.Errorf("%s.max_key_age is %s, expected at least %s", field, issuer.MaxKeyAge, DefaultMaxKeyAge))
		}
		if prefix := issuer.SubjectPrefix; !strings.HasPrefix(prefix, tokenNamespace) || !strings.HasSuffix(prefix, ":") {
			problems = append(
				problems,
				fmt.Errorf(
					`%s.subject_prefix is %q, expected one that starts with %q and ends in ":", such as "oidc-ci:"`,
					field,
					prefix,
					tokenNamespace,
				),
			)
		}
		for name, value := range issuer.RequiredClaims {
			if value == "" {
				problems = append(problems, fmt.Errorf("%s.required_claims has an empty value for %q", field, name))
			}
		}
	}
	return errors.Join(problems...)
}

// validateSubjectPrefixes requires that no issuer's prefix starts with another's, so that a token never names a subject of another issuer.
func (c *Config) validateSubjectPrefixes() error {
	var fields, prefixes []string
	if c.OIDC != nil {
		fields, prefixes = append(fields, "oidc"), append(prefixes, cmp.Or(c.OIDC.SubjectPrefix, tokenNamespace+":"))
	}
	for index, issuer := range c.ServiceAccountIssuers {
		// Entries with the same keys are one Kubernetes cluster, which has two issuers during a change of its issuer.
		if slices.ContainsFunc(c.ServiceAccountIssuers[:index], issuer.hasSameKeysAndPrefix) {
			continue
		}
		fields = append(fields, fmt.Sprintf("service_account_issuers[%d]", index))
		prefixes = append(prefixes, cmp.Or(issuer.SubjectPrefix, ServiceAccountNamespace+":"))
	}
	for index, issuer := range c.TokenIssuers {
		fields, prefixes = append(fields, fmt.Sprintf("token_issuers[%d]", index)), append(prefixes, issuer.SubjectPrefix)
	}
	for index, prefix := range prefixes {
		for otherIndex, other := range prefixes {
			// A suspension can ignore letter case.
			if index != otherIndex && other != "" && strings.HasPrefix(strings.ToLower(prefix), strings.ToLower(other)) {
				return fmt.Errorf("%s.subject_prefix %q starts with %s.subject_prefix %q, so a token of the second could name a subject of the first",
					fields[index], prefix, fields[otherIndex], other)
			}
		}
	}
	return nil
}
