package config

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"polaris.example/grantd/internal/model"
)

// ServiceAccountNamespace starts the subjects of Kubernetes service accounts.
const ServiceAccountNamespace = model.ServiceAccountNamespace

// ServiceAccountIssuer lets the pods of one Kubernetes cluster authenticate with their service account tokens.
type ServiceAccountIssuer struct {
	// Issuer equals the iss claim. It defaults to that of the token in TokenFile.
	Issuer string `json:"issuer,omitempty"`
	// Audience must be in a token's aud claim. It defaults to "grantd".
	Audience string `json:"audience,omitempty"`
	// SubjectPrefix precedes NAMESPACE:NAME in the subject. It defaults to "serviceaccount:".
	SubjectPrefix string `json:"subject_prefix,omitempty"`
	// KeysURL, if set, has the signing keys, so that Issuer needs no discovery document.
	KeysURL string `json:"keys_url,omitempty"`
	// TokenFile, if set, has the bearer token for KeysURL. It is read for each request.
	TokenFile string `json:"token_file,omitempty"`
	// CAFile and MaxKeyAge have the meaning that they have in OIDC.
	CAFile    string   `json:"ca_file,omitempty"`
	MaxKeyAge Duration `json:"max_key_age,omitzero"`
}

func (i *ServiceAccountIssuer) resolveFields(directory string) {
	i.Audience, i.SubjectPrefix = cmp.Or(i.Audience, "grantd"), cmp.Or(i.SubjectPrefix, ServiceAccountNamespace+":")
	resolvePath(directory, &i.CAFile)
	resolvePath(directory, &i.TokenFile)
}

func (i *ServiceAccountIssuer) hasSameKeysAndPrefix(other ServiceAccountIssuer) bool {
	const defaultPrefix = ServiceAccountNamespace + ":"
	return i.KeysURL != "" && i.KeysURL == other.KeysURL && i.Issuer != other.Issuer &&
		cmp.Or(i.SubjectPrefix, defaultPrefix) == cmp.Or(other.SubjectPrefix, defaultPrefix)
}

func validateServiceAccountIssuers(issuers []ServiceAccountIssuer) error {
	var problems []error
	for index, issuer := range issuers {
		field := fmt.Sprintf("service_account_issuers[%d]", index)
		if issuer.TokenFile == "" {
			problems = append(problems, ValidateSecureURL(field+".issuer", issuer.Issuer))
		}
		if issuer.KeysURL != "" || issuer.TokenFile != "" {
			problems = append(problems, ValidateSecureURL(field+".keys_url", issuer.KeysURL))
		}
		if issuer.MaxKeyAge != 0 && issuer.MaxKeyAge < Duration(DefaultMaxKeyAge) {
			problems = append(problems, fmt.Errorf("%s.max_key_age is %s, expected at least %s", field, issuer.MaxKeyAge, DefaultMaxKeyAge))
		}
		if prefix := issuer.SubjectPrefix; prefix != "" &&
			(!strings.HasPrefix(prefix, ServiceAccountNamespace) || !strings.HasSuffix(prefix, ":")) {
			problems = append(problems,
				fmt.Errorf(`%s.subject_prefix is %q, expected one that starts with %q and ends in ":"`, field, prefix, ServiceAccountNamespace))
		}
	}
	return errors.Join(problems...)
}
