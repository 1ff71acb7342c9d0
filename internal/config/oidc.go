package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"polaris.example/grantd/internal/model"
)

// tokenNamespace starts the subjects of bearer tokens, unless the operator opts out.
const tokenNamespace = model.TokenNamespace

// DefaultMaxKeyAge is the default and the minimum of OIDC.MaxKeyAge.
const DefaultMaxKeyAge = 5 * time.Minute

// OIDC configures sign-in through one OpenID Connect provider.
type OIDC struct {
	// Issuer equals the iss claim, and has the provider's discovery document below it.
	Issuer string `json:"issuer"`
	// CAFile, if set, replaces the system's authorities for connections to the provider.
	CAFile string `json:"ca_file,omitempty"`
	// MaxKeyAge is how long the provider's keys stay in use after they were last fetched. It defaults to DefaultMaxKeyAge.
	// A higher value keeps tokens working through a longer outage of the provider, including those of a key that it has withdrawn.
	MaxKeyAge Duration `json:"max_key_age,omitzero"`
	// ClientID is the public client of `grantd login`.
	ClientID string `json:"client_id"`
	// PublicClientSecret is for a provider that demands a secret from public clients, as
	// Google does. It is served to anonymous callers.
	PublicClientSecret string `json:"public_client_secret,omitempty"`
	// TrustedClientIDs are other clients whose tokens are accepted if their audience names grantd.
	// Each of them can act as any user who signs in to it.
	TrustedClientIDs []string `json:"trusted_client_ids,omitempty"`
	// ConsoleClientID defaults to ClientID. Both are accepted as a token's audience.
	ConsoleClientID         string `json:"console_client_id,omitempty"`
	ConsoleClientSecretFile string `json:"console_client_secret_file,omitempty"`
	// ConsoleURL is the origin at which browsers reach this node. It defaults to the node's http_url.
	ConsoleURL string `json:"console_url,omitempty"`
	// Scopes default to openid, email, profile and offline_access.
	Scopes []string `json:"scopes,omitempty"`

	// SubjectClaim defaults to "email", which the provider must then have verified.
	SubjectClaim string `json:"subject_claim,omitempty"`
	// SubjectPrefix precedes the claim's value in the subject. It defaults to "oidc:".
	SubjectPrefix string `json:"subject_prefix,omitempty"`
	// SharesCertificateSubjects permits a SubjectPrefix that does not start with
	// "oidc". It lets a person be one subject by token and by certificate. It is off
	// by default because whoever controls the claim can then be any subject with that
	// prefix, an admin included. See journal/decisions/sign-in.md.
	SharesCertificateSubjects bool `json:"shares_certificate_subjects,omitempty"`
	// GroupsClaim names the claim that lists the caller's groups. Without it, a token has none.
	GroupsClaim string `json:"groups_claim,omitempty"`
	// SharesCertificateGroups omits SubjectPrefix from a token's groups, so that one name serves tokens and certificates. It is off
	// by default because whoever can name a group at the provider then has the roles of the certificates' group of that name.
	// See journal/bugs/token-group-has-certificate-roles.md.
	SharesCertificateGroups bool `json:"shares_certificate_groups,omitempty"`
}

// GetGroupPrefix returns the text that precedes each group of a token.
func (o *OIDC) GetGroupPrefix() string {
	if o.SharesCertificateGroups {
		return ""
	}
	return o.SubjectPrefix
}

// SetDefaults fills in the optional fields that do not depend on the node.
func (o *OIDC) SetDefaults() {
	for field, value := range map[*string]string{
		&o.ConsoleClientID: o.ClientID, &o.SubjectClaim: "email", &o.SubjectPrefix: tokenNamespace + ":",
	} {
		if *field == "" {
			*field = value
		}
	}
	if len(o.Scopes) == 0 {
		o.Scopes = []string{"openid", "email", "profile", "offline_access"}
	}
}

// validateFields accepts nil, and empty optional fields.
func (o *OIDC) validateFields() error {
	if o == nil {
		return nil
	}
	problems := []error{ValidateSecureURL("oidc.issuer", o.Issuer)}
	if o.ClientID == "" {
		problems = append(problems, errors.New("oidc.client_id is required"))
	}
	if o.MaxKeyAge != 0 && o.MaxKeyAge < Duration(DefaultMaxKeyAge) {
		problems = append(problems, fmt.Errorf("oidc.max_key_age is %s, expected at least %s", o.MaxKeyAge, DefaultMaxKeyAge))
	}
	if slices.Contains(o.TrustedClientIDs, "") {
		problems = append(problems, errors.New("oidc.trusted_client_ids has an empty element"))
	}
	if o.PublicClientSecret != "" && o.ConsoleClientSecretFile != "" && cmp.Or(o.ConsoleClientID, o.ClientID) == o.ClientID {
		problems = append(problems, errors.New(
			"oidc.public_client_secret would publish a secret of the console's client; register a second client as oidc.console_client_id"))
	}
	if parsed, err := url.Parse(
		o.ConsoleURL,
	); o.ConsoleURL != "" &&
		(err != nil || parsed.Host == "" || o.ConsoleURL != "https://"+parsed.Host) {
		problems = append(problems, fmt.Errorf("oidc.console_url is %q, expected https://HOST or https://HOST:PORT", o.ConsoleURL))
	}
	switch prefix := o.SubjectPrefix; {
	case prefix == "":
	case !strings.HasSuffix(prefix, ":") || prefix == "spiffe:" || prefix == "group:":
		problems = append(
			problems,
			fmt.Errorf(`oidc.subject_prefix is %q, expected a prefix that ends in ":" other than "spiffe:" and "group:"`, prefix),
		)
	case !strings.HasPrefix(prefix, tokenNamespace) && !o.SharesCertificateSubjects:
		problems = append(problems, fmt.Errorf(
			"oidc.subject_prefix is %q, so a token could name the subject of a certificate; start it with %q, or set "+
				"oidc.shares_certificate_subjects",
			prefix,
			tokenNamespace,
		))
	}
	return errors.Join(problems...)
}

// ValidateSecureURL accepts an https URL, or an http URL of a loopback host.
func ValidateSecureURL(field, value string) error {
	parsed, err := url.Parse(value)
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname())) {
		return fmt.Errorf("%s is %q, expected an https URL, or an http URL of a loopback address", field, value)
	}
	return nil
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}
