package server

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
)

// newNamedTemplate uses name as the URI name if it is a SPIFFE ID, and otherwise as the Common Name.
func newNamedTemplate(name string, isCA bool, organizations ...string) x509.Certificate {
	template := newTemplate(name, isCA)
	if template.Subject.Organization = organizations; strings.HasPrefix(name, "spiffe://") {
		template.Subject.CommonName, template.URIs = "", []*url.URL{requireValue(url.Parse(name))}
	}
	return template
}

func TestAuthorityNamesOnlyTheSubjectsAndGroupsOfItsScope(t *testing.T) {
	const workload, refused = "spiffe://partner.example/billing", "refused"
	const partnerLines = "grantd-subject: partner:*\r\ngrantd-subject: user:dana\r\ngrantd-group: partner-*\r\n"
	const unrestrictedLines = "grantd-subject: *\ngrantd-group: *\n"
	for _, test := range []struct {
		name, lines string
		// issuers are the root and any intermediate.
		issuers           []string
		subject, expected string
	}{
		{"second authority names an admin", "", []string{"second"}, "user:admin", refused},
		{"second authority names a workload", "", []string{"second"}, workload, refused},
		{"commented line", "# grantd-subject: *\n", []string{"second"}, "user:admin", refused},
		{"prefix", partnerLines, []string{"second"}, "partner:a", "[partner-ops]"},
		{"exact subject", partnerLines, []string{"second"}, "user:dana", "[partner-ops]"},
		{"extension of an exact subject", partnerLines, []string{"second"}, "user:dana2", refused},
		{"unrestricted", unrestrictedLines, []string{"second"}, "user:admin", "[SPIRE partner-ops]"},
		{"SPIFFE workload", "", []string{"spiffe://partner.example"}, workload, "[]"},
		{"SPIFFE authority names an admin", "", []string{"spiffe://partner.example"}, "user:admin", refused},
		{"other trust domain", "", []string{"spiffe://partner.example"}, "spiffe://partner.example.org/billing", refused},
		{"narrowed trust domain", "grantd-subject: spiffe://partner.example/web\n", []string{"spiffe://partner.example"}, workload, refused},
		{"SPIFFE intermediate", unrestrictedLines, []string{"upstream", "spiffe://partner.example"}, workload, "[]"},
		{"SPIFFE intermediate names an admin", unrestrictedLines, []string{"upstream", "spiffe://partner.example"}, "user:admin", refused},
	} {
		t.Run(test.name, func(t *testing.T) {
			var issuer pki.KeyPair
			var chain []pki.KeyPair
			for _, name := range test.issuers {
				issuer = issueCertificate(issuer, newNamedTemplate(name, true, "issuer", name), 2000, 2200)
				chain = append([]pki.KeyPair{issuer}, chain...)
			}
			leaf := issueCertificate(issuer, newNamedTemplate(test.subject, false, "SPIRE", "partner-ops"), 2000, 2200)
			f := newFixture(t)
			f.startServer(f.backend, func(s *Server) {
				// The second authority comes first, because the order of the file must not matter.
				content := test.lines + string(pki.EncodeCertificates(chain[len(chain)-1].Certificate)) +
					testutil.ReadFile(t, f.options.CAFile)
				testutil.RequireNoError(t, os.WriteFile(f.options.CAFile, []byte(content), 0o600))
				requireValue(s.authenticator.Trust.Reload())
			})
			_, err := f.newClientWithChain(append([]pki.KeyPair{leaf}, chain...)...).Check(t.Context(), newCheckRequest("allowed/x"))
			if test.expected == refused {
				requireReason(t, err, apierror.Unauthenticated)
			} else if groups := fmt.Sprint(f.backend.lastCaller.Load().GetGroups()); err != nil || groups != test.expected {
				t.Errorf("groups = %s and error = %v, expected the groups %s", groups, err, test.expected)
			}

			own := f.newClientWithChain(requireValue(f.authority.IssueClient(workload, time.Hour, "ops")))
			requireValue(own.Check(t.Context(), newCheckRequest("allowed/x")))
			if groups := fmt.Sprint(f.backend.lastCaller.Load().GetGroups()); groups != "[ops]" {
				t.Errorf("groups from the issuer of the server certificate = %s, expected [ops]", groups)
			}
		})
	}
}
