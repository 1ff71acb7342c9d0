//go:build integration

package test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/integration/scim"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/test/harness"
)

const (
	scimToken      = "0123456789abcdef0123456789abcdef"
	userSchema     = `"schemas": ["urn:ietf:params:scim:schemas:core:2.0:User"]`
	groupSchema    = `"schemas": ["urn:ietf:params:scim:schemas:core:2.0:Group"]`
	enterpriseUser = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"
	oktaUserFormat = `{` + userSchema + `, "userName": %q, "name": {"givenName": "A", "familyName": "B"}, "locale": "en-US", "groups": [],
		"emails": [{"primary": true, "value": %[1]q, "type": "work"}], "password": "unused", "active": %t}`
	entraUserFormat = `{"schemas": ["urn:ietf:params:scim:schemas:core:2.0:User", "` + enterpriseUser + `"], "externalId": "x-%s",
		"userName": %[1]q, "active": true, "meta": {"resourceType": "User"}, "roles": [], "` + enterpriseUser + `": {"department": "SRE"}}`
)

// additionPattern matches a body that can activate a user or add a member.
var additionPattern = regexp.MustCompile(`(?is)true|"add"|"members":|"replace".*"members"`)

// identityProvider sends each SCIM request to the next node.
type identityProvider struct {
	t            *testing.T
	cluster      *devcluster.Cluster
	client       *http.Client
	origins      []string
	token        string
	requestCount int
	admin        commandLine
	checkers     []*harness.Caller
}

// newProviderClient trusts only authority, and like Entra ID uses TLS 1.2.
func newProviderClient(authority *x509.Certificate) *http.Client {
	configuration := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12, MaxVersion: tls.VersionTLS12}
	configuration.RootCAs.AddCert(authority)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: configuration, DisableKeepAlives: true}}
}

func newIdentityProvider(t *testing.T, cluster *devcluster.Cluster) *identityProvider {
	var origins []string
	for _, node := range cluster.Nodes {
		origins = append(origins, node.HTTPURL)
	}
	return &identityProvider{
		t: t, cluster: cluster, client: newProviderClient(requireValue(pki.LoadCertificates(cluster.CAFile))(t)[0]), token: scimToken,
		origins: origins, admin: newCommandLine(t, cluster, ""), checkers: harness.NewCallers(t, harness.GRPC, cluster),
	}
}

// expectResponse retries after a status of 500 or more, or if a node that lags asks for it, and returns the response's id.
func (p *identityProvider) expectResponse(status int, fragment, method, path, body string) string {
	p.t.Helper()
	var actualStatus int
	var text []byte
	harness.WaitUntil(p.t, func() error {
		p.requestCount++
		address := p.origins[p.requestCount%len(p.origins)] + scim.Path + path
		request := requireValue(http.NewRequestWithContext(harness.NewContext(p.t), method, address, strings.NewReader(body)))(p.t)
		request.Header.Set("Authorization", "Bearer "+p.token)
		request.Header.Set("Content-Type", "application/scim+json; charset=utf-8")
		response, err := p.client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		actualStatus = response.StatusCode
		text, err = io.ReadAll(response.Body)
		isOrderUnknown := actualStatus == http.StatusConflict && strings.Contains(string(text), "repeat it if it is still current")
		if isOrderUnknown && method != http.MethodPost && !additionPattern.MatchString(body) {
			p.t.Errorf("%s %s %s only removes access, and returned %s", method, path, body, text)
		}
		if actualStatus >= http.StatusInternalServerError || isOrderUnknown {
			return fmt.Errorf("%s %s: %s", method, path, text)
		}
		return err
	})
	if actualStatus != status || !strings.Contains(string(text), fragment) {
		p.t.Fatalf("%s %s %s returned %d %s, expected %d and %q", method, path, body, actualStatus, text, status, fragment)
	}
	var resource struct{ ID string }
	_ = json.Unmarshal(text, &resource) // A 204 has no body.
	return resource.ID
}

func (p *identityProvider) expectPatch(status int, path, operationsFormat string, arguments ...any) {
	p.t.Helper()
	body := `{"schemas": ["urn:ietf:params:scim:api:messages:2.0:PatchOp"], "Operations": [` + fmt.Sprintf(
		operationsFormat,
		arguments...) + `]}`
	p.expectResponse(status, "", http.MethodPatch, path, body)
}

func (p *identityProvider) createResource(endpoint, format string, arguments ...any) string {
	p.t.Helper()
	return p.expectResponse(http.StatusCreated, "", http.MethodPost, endpoint, fmt.Sprintf(format, arguments...))
}

func (p *identityProvider) expectCheck(userName, resource string, expected pb.Reason) {
	p.t.Helper()
	for _, checker := range p.checkers {
		checker.RequireCheck(&pb.CheckRequest{Subject: "user:" + userName, Action: "read", Resource: resource}, expected)
	}
}

// runReturnFromLeave follows one person with a second subject through a request, a leave and a return with a new nickname.
func runReturnFromLeave(p *identityProvider) {
	const subject, secondSubject = "user:ann@example.com", "laptop:ann"
	path := "Users/" + p.createResource("Users", `{"userName": "ann@example.com", "externalId": "ann"}`)
	ann, laptop := newCommandLine(p.t, p.cluster, subject), newCommandLine(p.t, p.cluster, secondSubject)
	p.admin.requireOutput("role", "add", subject, "auditor")
	p.admin.requireOutput("person", "link", subject, secondSubject)
	p.admin.requireOutput("entitlement", "create", "leave", "read", "leave", "--requester", subject, "--approver", secondSubject)
	laptop.expectExit(2, "its own request", "approve", ann.requireRequest("request", "leave", "test").GetRequestId())

	p.expectPatch(http.StatusOK, path, `{"op": "Replace", "path": "active", "value": "False"}`)
	p.expectPatch(http.StatusOK, path, `{"op": "Replace", "value": {"active": true, "externalId": "ann.lee"}}`)
	laptop.expectExit(2, "suspended", "whoami")
	p.admin.expectExit(0, "auditor (dormant)", "role", "list")
	p.admin.expectExit(0, secondSubject, "person", "list", "--unconfirmed")
	p.admin.expectExit(0, "Dormant roles", "person", "get", secondSubject)

	p.admin.requireOutput("person", "confirm", subject, "--returning")
	ann.expectExit(0, "confirm_person", "audit", "list", "--subject", subject)
	laptop.requireOutput("whoami")
	p.admin.expectExit(2, "no dormant rights", "person", "confirm", subject, "--new-hire")
	p.admin.requireOutput("person", "unlink", secondSubject)
	laptop.requireOutput("approve", ann.requireRequest("request", "leave", "test").GetRequestId())
}

func TestSCIM(t *testing.T) {
	settings := &config.SCIM{TokenFile: writeSecretFile(t, scimToken+"\r\n"+strings.Repeat("n", 32)), SubjectPrefix: "user:"}
	cluster := startConfiguredCluster(t, func(c *config.Config) { c.SCIM = settings })
	p := newIdentityProvider(t, cluster)
	p.expectResponse(http.StatusForbidden, "provisioner", http.MethodGet, "Users", "")
	p.admin.requireOutput("role", "add", scim.Subject, "provisioner")
	t.Run("Okta", func(t *testing.T) { runOktaRequests(newIdentityProvider(t, cluster)) })
	t.Run("Entra ID", func(t *testing.T) { runEntraRequests(newIdentityProvider(t, cluster)) })
	t.Run("people", func(t *testing.T) { runReturnFromLeave(newIdentityProvider(t, cluster)) })
	t.Run("refusals", func(t *testing.T) { runRefusedSCIMRequests(newIdentityProvider(t, cluster)) })
}

func TestSCIMListenerServesARenewedCertificateOfAnotherAuthority(t *testing.T) {
	certFile, keyFile := filepath.Join(t.TempDir(), "scim.crt"), filepath.Join(t.TempDir(), "scim.key")
	installCertificate := func() *http.Client {
		authority, directory := requireValue(pki.NewAuthority("public"))(t), t.TempDir()
		pair := requireValue(authority.IssueServer("127.0.0.1"))(t)
		harness.RequireNoError(t, pair.Write(filepath.Join(directory, "crt"), filepath.Join(directory, "key")))
		harness.RequireNoError(t, os.Rename(filepath.Join(directory, "crt"), certFile))
		harness.RequireNoError(t, os.Rename(filepath.Join(directory, "key"), keyFile))
		return newProviderClient(authority.Certificate)
	}
	firstClient := installCertificate()
	firstPort, reservation, err := loopback.ReservePorts(5)
	harness.RequireNoError(t, err)
	defer reservation.Close()
	var origins []string
	p := newIdentityProvider(t, startConfiguredCluster(t, func(c *config.Config) {
		address := "127.0.0.1:" + strconv.Itoa(firstPort+len(origins))
		origins = append(origins, "https://"+address)
		c.SCIM = &config.SCIM{
			TokenFile:     writeSecretFile(t, scimToken),
			SubjectPrefix: "user:",
			Listen:        address,
			CertFile:      certFile,
			KeyFile:       keyFile,
		}
	}))
	p.admin.requireOutput("role", "add", scim.Subject, "provisioner")
	p.client, p.origins = firstClient, origins
	id := p.createResource("Users", entraUserFormat, "carol")
	p.client = installCertificate()
	p.expectResponse(http.StatusOK, "carol", http.MethodGet, "Users/"+id, "")

	request := requireValue(
		http.NewRequestWithContext(harness.NewContext(t), http.MethodGet, p.origins[p.requestCount%5]+"/v1/status", nil),
	)(
		t,
	)
	request.Header.Set("Authorization", "Bearer "+scimToken)
	response, err := p.client.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusNotFound {
		t.Fatalf("the SCIM listener returned %d for /v1/status, expected 404", response.StatusCode)
	}
}

func runOktaRequests(p *identityProvider) {
	byName := "Users?startIndex=1&count=100&filter=" + url.QueryEscape(`userName eq "ALICE"`)
	p.expectResponse(http.StatusOK, `"Resources":[]`, http.MethodGet, byName, "")
	alice, bob := p.createResource("Users", oktaUserFormat, "alice", true), p.createResource("Users", oktaUserFormat, "bob", true)
	p.expectResponse(http.StatusOK, alice, http.MethodGet, byName, "")
	p.expectResponse(http.StatusOK, `"totalResults":2`, http.MethodGet, "Users?startIndex=2&count=1", "")
	id := p.createResource("Groups", `{%s, "displayName": "Site Reliability", "members": []}`, groupSchema)
	group := "Groups/" + id
	p.expectPatch(http.StatusNoContent, group, `{"op": "add", "path": "members", "value": [{"value": %q, "display": "alice"}]}`, alice)
	p.admin.requireOutput("entitlement", "create", "okta", "read", "okta", "--requester-stored-group", "Site Reliability", "--approvals", "0")
	asAlice := newCommandLine(p.t, p.cluster, "user:alice")
	asAlice.requireOutput("request", "okta", "incident")

	p.expectPatch(http.StatusNoContent, group, `{"op": "replace", "value": {"id": %q, "displayName": "SRE"}}`, id)
	p.expectResponse(http.StatusOK, bob, http.MethodPut, group,
		fmt.Sprintf(`{%s, "displayName": "SRE", "members": [{"value": %q}, {"value": %q}]}`, groupSchema, alice, bob))
	p.expectCheck("alice", "okta", pb.Reason_ALLOWED)
	newCommandLine(p.t, p.cluster, "user:bob").requireOutput("request", "okta", "incident")
	p.expectPatch(http.StatusNoContent, group, `{"op": "remove", "path": "members[value eq \"%s\"]"}`, bob)
	p.expectCheck("bob", "okta", pb.Reason_REVOKED)
	p.expectCheck("alice", "okta", pb.Reason_ALLOWED)

	p.expectPatch(http.StatusOK, "Users/"+alice, `{"op": "replace", "value": {"active": false}}`)
	p.expectCheck("alice", "okta", pb.Reason_REVOKED)
	asAlice.expectExit(2, "suspended", "whoami")
	p.expectPatch(http.StatusNoContent, group, `{"op": "replace", "path": "members", "value": [{"value": %q}, {"value": %q}]}`, alice, bob)
	p.expectResponse(http.StatusOK, `"active":true`, http.MethodPut, "Users/"+alice, fmt.Sprintf(oktaUserFormat, "alice", true))
	p.admin.requireOutput("person", "confirm", "user:alice", "--returning")
	asAlice.requireOutput("whoami")
	p.expectCheck("alice", "okta", pb.Reason_REVOKED)
	p.expectPatch(http.StatusNoContent, group, `{"op": "replace", "path": "members", "value": []}`)
	p.expectResponse(http.StatusOK, `"members":[]`, http.MethodGet, group, "")
	p.admin.expectExit(0, "user:alice", "directory", "users")
	asAlice.expectExit(2, "role", "directory", "groups")
}

func runEntraRequests(p *identityProvider) {
	carol, dave := p.createResource("Users", entraUserFormat, "carol"), p.createResource("Users", entraUserFormat, "dave")
	p.expectResponse(http.StatusOK, dave, http.MethodGet, "Users?filter="+url.QueryEscape(`externalId eq "x-dave"`), "")
	id := p.createResource("Groups", `{"schemas": ["urn:ietf:params:scim:schemas:core:2.0:Group",
		"http://schemas.microsoft.com/2006/11/ResourceManagement/ADSCIM/2.0/Group"], "externalId": "x", "displayName": "dba"}`)
	parent := p.createResource("Groups", `{%s, "displayName": "data", "members": [{"value": %q}]}`, groupSchema, id)
	p.admin.requireOutput("grant", "--group", "data", "--action", "read", "--resource", "entra", "--ttl", "1h")
	const editMember = `{"op": %q, "path": "members", "value": [{"$ref": null, "value": %q}]}`
	p.expectPatch(http.StatusNoContent, "Groups/"+id, editMember+","+editMember, "Add", carol, "Add", dave)
	p.expectResponse(
		http.StatusOK,
		id,
		http.MethodGet,
		"Groups?excludedAttributes=members&filter="+url.QueryEscape(`displayName eq "dba"`),
		"",
	)
	p.expectCheck("dave", "entra", pb.Reason_ALLOWED)
	p.expectPatch(http.StatusNoContent, "Groups/"+id, editMember, "Remove", dave)
	p.expectPatch(http.StatusNoContent, "Groups/"+id, `{"op": "Remove", "path": "members", "value": []}`)
	p.expectPatch(http.StatusNoContent, "Groups/"+id, `{"op": "Remove", "path": "members.display"}`)
	p.expectCheck("dave", "entra", pb.Reason_REVOKED)
	p.expectCheck("carol", "entra", pb.Reason_ALLOWED)

	p.expectPatch(http.StatusOK, "Users/"+carol, `{"op": "Replace", "path": "userName", "value": "caroline"}`)
	p.expectCheck("carol", "entra", pb.Reason_REVOKED)
	p.expectCheck("caroline", "entra", pb.Reason_ALLOWED)
	p.expectPatch(http.StatusOK, "Users/"+carol, `{"op": "Replace", "path": "emails[type eq \"work\"].value", "value": "c@example.com"},
		{"op": "Replace", "path": "name.familyName", "value": "C"}, {"op": "Add", "path": "%s:manager", "value": %q},
		{"op": "Add", "path": "urn:example:custom:2.0:User:badge", "value": 7},
		{"op": "Replace", "path": "active", "value": "False"}`, enterpriseUser, dave)
	p.expectCheck("caroline", "entra", pb.Reason_REVOKED)

	p.expectPatch(http.StatusNoContent, "Groups/"+id, editMember, "Add", dave)
	p.expectCheck("dave", "entra", pb.Reason_ALLOWED)
	p.expectResponse(http.StatusNoContent, "", http.MethodDelete, "Groups/"+parent, "")
	p.expectCheck("dave", "entra", pb.Reason_REVOKED)
	p.expectResponse(http.StatusNoContent, "", http.MethodDelete, "Users/"+dave, "")
	p.expectResponse(http.StatusNotFound, "", http.MethodGet, "Users/"+dave, "")
	p.admin.expectExit(0, "user:dave", "list-suspended")
}

func runRefusedSCIMRequests(p *identityProvider) {
	p.admin.requireOutput("group", "create", "operators")
	p.expectResponse(http.StatusConflict, "already exists", http.MethodPost, "Groups", `{`+groupSchema+`, "displayName": "operators"}`)
	p.createResource("Users", oktaUserFormat, "erin", false)
	p.expectResponse(http.StatusConflict, "uniqueness", http.MethodPost, "Users", fmt.Sprintf(oktaUserFormat, "erin", true))
	p.admin.expectExit(0, "user:erin", "list-suspended")
	frank, asFrank := "Users/"+p.createResource("Users", oktaUserFormat, "frank", true), newCommandLine(p.t, p.cluster, "user:frank")
	p.expectPatch(http.StatusConflict, frank, `{"op": "replace", "value": {"active": false, "userName": "erin"}}`)
	asFrank.expectExit(2, "suspended", "whoami")
	p.expectPatch(http.StatusOK, frank, `{"op": "replace", "value": {"active": true}}`)
	p.admin.requireOutput("person", "confirm", "user:frank", "--returning")
	asFrank.requireOutput("whoami")
	for _, body := range []string{
		"{", `{` + userSchema + `}`, fmt.Sprintf(oktaUserFormat, "a\nb", true), fmt.Sprintf(oktaUserFormat, "", true),
	} {
		p.expectResponse(http.StatusBadRequest, "detail", http.MethodPost, "Users", body)
	}
	nested := strings.Repeat("(", 200) + `title pr` + strings.Repeat(")", 200)
	for _, filter := range []string{`userName co "e"`, `title eq "x"`, nested} {
		p.expectResponse(http.StatusBadRequest, "invalidFilter", http.MethodGet, "Users?filter="+url.QueryEscape(filter), "")
	}
	for _, p.token = range []string{"", scimToken[1:]} {
		p.expectResponse(http.StatusUnauthorized, "bearer token", http.MethodGet, "Users", "")
	}
}
