package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Values of SCIM.SubjectAttribute.
const (
	SubjectFromUserName   = "userName"
	SubjectFromExternalID = "externalId"
)

// Webhook configures the endpoint that is told of access requests.
type Webhook struct {
	// URLFile holds the URL. That of a chat service is a secret, and auditors can read the settings.
	URLFile string `json:"url_file"`
	// SecretFile holds the signing key in base64, with or without the prefix "whsec_".
	SecretFile string `json:"secret_file"`
}

// validateFields accepts nil.
func (w *Webhook) validateFields() error {
	if w != nil && (w.URLFile == "" || w.SecretFile == "") {
		return errors.New("webhook.url_file and webhook.secret_file are both required")
	}
	return nil
}

// SCIM configures provisioning by an identity provider.
type SCIM struct {
	// TokenFile holds the provider's bearer tokens, one on each line.
	TokenFile string `json:"token_file"`
	// A user's subject is SubjectPrefix followed by the value of SubjectAttribute. They default to OIDC.SubjectPrefix and "userName".
	SubjectPrefix    string `json:"subject_prefix,omitempty"`
	SubjectAttribute string `json:"subject_attribute,omitempty"`
	// Listen is an optional address that serves only SCIM, with the certificate in CertFile and KeyFile.
	Listen   string `json:"listen,omitempty"`
	CertFile string `json:"cert_file,omitempty"`
	KeyFile  string `json:"key_file,omitempty"`
}

// validateFields accepts nil.
func (s *SCIM) validateFields(signIn *OIDC) error {
	switch {
	case s == nil:
		return nil
	case s.TokenFile == "":
		return errors.New("scim.token_file is required")
	case (s.SubjectPrefix != "" || signIn == nil) && !strings.HasSuffix(s.SubjectPrefix, ":"):
		return fmt.Errorf(`scim.subject_prefix is %q, expected the prefix of people's subjects, such as "user:"`, s.SubjectPrefix)
	case !slices.Contains([]string{"", SubjectFromUserName, SubjectFromExternalID}, s.SubjectAttribute):
		return fmt.Errorf("scim.subject_attribute is %q, expected %q or %q", s.SubjectAttribute, SubjectFromUserName, SubjectFromExternalID)
	case (s.CertFile == "") != (s.Listen == "") || (s.KeyFile == "") != (s.Listen == ""):
		return errors.New("scim.listen, scim.cert_file and scim.key_file must be set together")
	case s.Listen != "":
		return validateAddress("scim.listen", s.Listen)
	}
	return nil
}

// resolveWorkflowSettings must follow OIDC.SetDefaults.
func (c *Config) resolveWorkflowSettings(directory string) {
	if c.Webhook != nil {
		resolvePath(directory, &c.Webhook.URLFile)
		resolvePath(directory, &c.Webhook.SecretFile)
	}
	if c.SCIM != nil {
		resolvePath(directory, &c.SCIM.TokenFile)
		resolvePath(directory, &c.SCIM.CertFile)
		resolvePath(directory, &c.SCIM.KeyFile)
		if c.OIDC != nil {
			c.SCIM.SubjectPrefix = cmp.Or(c.SCIM.SubjectPrefix, c.OIDC.SubjectPrefix)
		}
	}
}
