package config

import (
	"strings"
	"testing"
)

func TestOIDCValidationNamesTheField(t *testing.T) {
	for _, test := range []struct {
		fragment string
		edit     func(*OIDC)
	}{
		{"", func(o *OIDC) { o.SubjectPrefix, o.ConsoleURL = "oidc-corp:", "https://grantd.example" }},
		{"", func(o *OIDC) { o.Issuer = "http://127.0.0.1:9998/" }},
		{"", func(o *OIDC) { o.SubjectPrefix, o.SharesCertificateSubjects = "user:", true }},
		{"shares_certificate_subjects", func(o *OIDC) { o.SubjectPrefix = "user:" }},
		{"subject_prefix", func(o *OIDC) { o.SubjectPrefix, o.SharesCertificateSubjects = "spiffe:", true }},
		{"subject_prefix", func(o *OIDC) { o.SubjectPrefix, o.SharesCertificateSubjects = "u", true }},
		{"issuer", func(o *OIDC) { o.Issuer = "http://id.example" }},
		{"client_id", func(o *OIDC) { o.ClientID = "" }},
		{"trusted_client_ids", func(o *OIDC) { o.TrustedClientIDs = []string{""} }},
		{"public_client_secret", func(o *OIDC) { o.PublicClientSecret, o.ConsoleClientSecretFile = "s", "secret" }},
		{"", func(o *OIDC) {
			o.PublicClientSecret, o.ConsoleClientSecretFile, o.ConsoleClientID = "s", "secret", "console"
		}},
		{"console_url", func(o *OIDC) { o.ConsoleURL = "https://grantd.example/console" }},
	} {
		settings := &OIDC{Issuer: "https://id.example", ClientID: "grantd"}
		test.edit(settings)
		if err := settings.validateFields(); (err == nil) != (test.fragment == "") ||
			err != nil && !strings.Contains(err.Error(), test.fragment) {
			t.Errorf("%+v: got %v, expected %q", settings, err, test.fragment)
		}
	}
}

func TestDevConsoleNeedsASimulatedLoopbackCluster(t *testing.T) {
	const loopback = "127.0.0.1:1"
	for name, edit := range map[string]func(*Config){
		"":              func(*Config) {},
		"kernel clock":  func(c *Config) { c.WitnessSource = WitnessSourceKernel },
		"open console":  func(c *Config) { c.DevConsole.Listen = ":1" },
		"open API":      func(c *Config) { c.GRPCListen = "0.0.0.0:1" },
		"a remote peer": func(c *Config) { c.Nodes[0].PeerAddress = "node.example:1" },
	} {
		settings := &Config{
			WitnessSource: WitnessSourceSimulated, DevConsole: DevConsole{Listen: loopback},
			PeerListen: loopback, GRPCListen: loopback, HTTPListen: loopback, Nodes: []Node{{PeerAddress: loopback, GRPCAddress: loopback}},
		}
		edit(settings)
		if err := settings.ValidateDevConsole(); (err == nil) != (name == "") {
			t.Errorf("%q: got %v", name, err)
		}
	}
}
