//go:build integration

package faults

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/integration/scim"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/test/harness"
)

const scimToken = "0123456789abcdef0123456789abcdef"

// scimProvider sends requests to the first node.
type scimProvider struct {
	*scenario
	httpClient *http.Client
}

// newSCIMProvider configures the node, which serves SCIM after its next start.
func newSCIMProvider(s *scenario) scimProvider {
	tokenFile := filepath.Join(s.t.TempDir(), "token")
	harness.RequireNoError(s.t, os.WriteFile(tokenFile, []byte(scimToken), 0o600))
	configPath := deployment.Deployment(s.cluster.Directory).GetConfigPath(voters[0])
	harness.RequireNoError(s.t, config.UpdateFile(configPath, func(c *config.Config) error {
		c.SCIM = &config.SCIM{TokenFile: tokenFile, SubjectPrefix: "scim:"}
		return nil
	}))
	_, err := s.sdksByNode[voters[0]].AddRole(s.t.Context(), &pb.RoleRequest{Subject: scim.Subject, Role: "provisioner"})
	harness.RequireNoError(s.t, err)
	authority, err := os.ReadFile(s.cluster.CAFile)
	harness.RequireNoError(s.t, err)
	configuration := &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}
	configuration.RootCAs.AppendCertsFromPEM(authority)
	return scimProvider{s, &http.Client{Transport: &http.Transport{TLSClientConfig: configuration, DisableKeepAlives: true}}}
}

func (p scimProvider) requireResponse(status int, method, path, body string) (id string) {
	p.t.Helper()
	request, err := http.NewRequestWithContext(p.t.Context(), method, p.cluster.Nodes[0].HTTPURL+scim.Path+path, strings.NewReader(body))
	harness.RequireNoError(p.t, err)
	request.Header.Set("Authorization", "Bearer "+scimToken)
	response, err := p.httpClient.Do(request)
	harness.RequireNoError(p.t, err)
	defer response.Body.Close()
	var resource struct{ ID, Detail string }
	_ = json.NewDecoder(response.Body).Decode(&resource) // A 204 has no body.
	if response.StatusCode != status {
		p.t.Fatalf("%s %s %s returned %d %q, expected %d", method, path, body, response.StatusCode, resource.Detail, status)
	}
	return resource.ID
}

func (p scimProvider) createResource(typeName, attributes string) (id string) {
	p.t.Helper()
	body := fmt.Sprintf(`{"schemas": ["urn:ietf:params:scim:schemas:core:2.0:%s"], %s}`, typeName, attributes)
	return p.requireResponse(http.StatusCreated, http.MethodPost, typeName+"s", body)
}

func (p scimProvider) requirePatch(status int, path, op, attribute, value string) {
	p.t.Helper()
	const format = `{"schemas": ["urn:ietf:params:scim:api:messages:2.0:PatchOp"], "Operations": [{"op": %q, "path": %q, "value": %s}]}`
	p.requireResponse(status, http.MethodPatch, path, fmt.Sprintf(format, op, attribute, value))
}

// requireAccess compares each node's first decision. The client of a restarted node may not have reconnected yet.
func (p scimProvider) requireAccess(expected bool, userNames ...string) {
	p.t.Helper()
	for _, node := range voters {
		for _, name := range userNames {
			var decision client.Decision
			harness.WaitUntil(p.t, func() (err error) {
				decision, err = p.sdksByNode[node].Check(p.t.Context(), client.Query{Subject: "scim:" + name, Action: "read", Resource: "scim"})
				if err != nil && apierror.From(err).Reason != apierror.Unreachable {
					p.t.Fatalf("the check of %s at %s returned %v, expected a decision", name, node, err)
				}
				return err
			})
			if decision.Allowed != expected {
				p.t.Fatalf("the check of %s at %s returned %s, expected allowed = %t", name, node, decision.Reason, expected)
			}
		}
	}
}

func TestMixedVersionsOffboardThroughSCIM(t *testing.T) {
	runFromPreviousReleases(t, devcluster.Options{}, func(s *scenario, previous release) {
		p := newSCIMProvider(s)
		s.restartWithExecutable(previous.executable, voters[0])
		// This node applies the writes of the previous release's handler, and must reach the same audit chain.
		s.restartWithExecutable(harness.GetExecutable(t), voters[1])
		group := "Groups/" + p.createResource("Group", `"displayName": "provisioned"`)
		users, members := map[string]string{}, map[string]string{}
		for _, name := range []string{"deactivated", "deleted", "removed", "renamed"} {
			id := p.createResource("User", fmt.Sprintf(`"userName": %q`, name))
			users[name], members[name] = "Users/"+id, fmt.Sprintf(`[{"value": %q}]`, id)
			p.requirePatch(http.StatusNoContent, group, "add", "members", members[name])
		}
		p.requirePatch(http.StatusOK, users["renamed"], "replace", "userName", `"renamed2"`)
		_, err := s.sdksByNode[voters[0]].Grant(t.Context(), &pb.GrantRequest{
			Group: "provisioned", Resource: "scim", Actions: []string{"read"}, Ttl: durationpb.New(time.Hour),
		})
		harness.RequireNoError(t, err)
		p.requireAccess(true, "deactivated", "deleted", "removed", "renamed2")

		s.restartWithExecutable(harness.GetExecutable(t), voters[0])
		p.requirePatch(http.StatusOK, users["deactivated"], "replace", "active", "false")
		p.requireResponse(http.StatusNoContent, http.MethodDelete, users["deleted"], "")
		p.requirePatch(http.StatusNoContent, group, "remove", "members", members["removed"])
		p.requireAccess(false, "deactivated", "deleted", "removed")
		s.requireSameAuditChain()

		s.restartWithExecutable(harness.GetExecutable(t), voters[2:]...)
		s.requireClusterFormat(migration.LatestFormat, voters...)
		p.requirePatch(http.StatusOK, users["renamed"], "replace", "userName", `"renamed3"`)
		p.requireAccess(true, "renamed3")
		p.requireAccess(false, "deactivated", "deleted", "removed", "renamed2")
		s.requireSameAuditChain()
	})
}
