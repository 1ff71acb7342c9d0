package config

import (
	"errors"
	"testing"
)

func TestNoSubjectPrefixStartsWithThatOfAnotherIssuer(t *testing.T) {
	for prefix, isValid := range map[string]bool{
		"oidc-ci:": true, "oidc:": false, "oidc:ci:": false, "oidc-build:x:": false, "oidc-BUILD:": false,
		"user:": false, "oidc-ci": false, "": false,
	} {
		config := Config{OIDC: &OIDC{}, TokenIssuers: []TokenIssuer{
			{Issuer: "https://a.example", SubjectPrefix: "oidc-build:"}, {Issuer: "https://b.example", SubjectPrefix: prefix},
		}}
		if err := errors.Join(validateTokenIssuers(config.TokenIssuers), config.validateSubjectPrefixes()); (err == nil) != isValid {
			t.Errorf("the prefix %q has the error %v, expected validity %t", prefix, err, isValid)
		}
	}
}

func TestOnlyIssuersOfOneKubernetesClusterShareAPrefix(t *testing.T) {
	for keysURL, isValid := range map[string]bool{"https://one/keys": true, "https://two/keys": false, "": false} {
		settings := Config{ServiceAccountIssuers: []ServiceAccountIssuer{
			{Issuer: "https://old", KeysURL: "https://one/keys"}, {Issuer: "https://new", KeysURL: keysURL},
		}}
		if err := settings.validateSubjectPrefixes(); (err == nil) != isValid {
			t.Errorf("keys_url %q: got %v, expected the validity %t", keysURL, err, isValid)
		}
	}
}
