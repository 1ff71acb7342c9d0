//go:build integration

package adapters

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/test/harness"
)

// putDenyRule returns a function that deletes the rule, which would affect the later tests of a shared cluster.
func (f *fixture) putDenyRule(resource string, actions ...string) (deleteRule func()) {
	f.t.Helper()
	name := f.user + "-" + strings.NewReplacer("/", "-", "*", "", ":", "-").Replace(resource)
	name = name[max(0, len(name)-60):]
	request := &pb.PutDenyRuleRequest{Name: "r" + name, Resource: resource, Actions: actions, Ttl: durationpb.New(time.Hour)}
	_, err := f.admin.PutDenyRule(harness.NewContext(f.t), request)
	harness.RequireNoError(f.t, err)
	return func() {
		_, err := f.admin.DeleteDenyRule(harness.NewContext(f.t), &pb.DeleteDenyRuleRequest{Name: request.Name})
		harness.RequireNoError(f.t, err)
	}
}

func TestNoSpellingOfARequestEvadesADenyRule(t *testing.T) {
	for _, proxy := range []reverseProxy{nginx, caddy, traefik} {
		t.Run(proxy.program, func(t *testing.T) {
			f := newSharedFixture(t)
			f.grantAccess("wiki/**", "*")
			defer f.putDenyRule("wiki/Payroll/**", "*")()
			defer f.putDenyRule("wiki/frozen", http.MethodDelete)()
			baseURL := f.startReverseProxy(t, proxy, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t))
			for requestLine, expected := range map[string]int{
				"GET /Payrolls;x/A": http.StatusOK, "GET /frozen": http.StatusOK,
				"GET /Payroll;x/a": http.StatusForbidden, "GET /payroll/a": http.StatusForbidden, "GET /Payroll.%20/a": http.StatusForbidden,
				"DELETE /FROZEN;v=1": http.StatusForbidden,
			} {
				requireStatus(t, requestLine, expected, func() httpResult { return sendRequestLine(t, baseURL, f.user, requestLine) })
			}
			if result := sendRequestLine(t, baseURL, f.user, "delete /frozen"); result.statusCode < http.StatusBadRequest {
				t.Errorf("a lowercase method: got %+v, expected a refusal", result)
			}
		})
	}
}

// requireDenyRulesReachObjects expects the objects that requireSeparateSensitiveActions has created.
func (f *fixture) requireDenyRulesReachObjects(s *apiServer) {
	const shop, proxyCommand = "kubernetes/prod/namespaces/shop", "get --raw /api/v1/namespaces/shop/"
	// An authorized proxy request fails later, because the API server has no kubelet.
	requireAuthorized := func(commandLine string) {
		if output, _ := s.runKubectl(userToken, commandLine); strings.Contains(output, "grantd:") {
			f.t.Errorf("kubectl %s: %s", commandLine, output)
		}
	}
	proxyGrantID := f.grantAccess(shop+"/services/web/**", "proxy")
	requireAuthorized(proxyCommand + "services/https:web:443/proxy/")
	f.revokeGrant(proxyGrantID)
	collectionGrantID := f.grantAccess(shop+"/secrets", "list:secrets")
	deleteRule := f.putDenyRule(shop+"/secrets/database", "get:secrets")
	s.requireFailure("get secrets --namespace shop --field-selector metadata.name=database", "DENIED_BY_RULE")
	s.requireSuccess(userToken, "get secrets --namespace shop --field-selector metadata.name=other")
	deleteRule()
	f.revokeGrant(collectionGrantID)

	defer f.revokeGrant(f.grantAccess("kubernetes/prod/**", "*"))
	for name, manifest := range map[string]string{
		"namespace.json": `{"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": "new"}}`,
		"configmap.json": `{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "new", "namespace": "shop"}}`,
	} {
		harness.RequireNoError(f.t, os.WriteFile(filepath.Join(s.Directory, name), []byte(manifest), 0o600))
	}
	listCreations := func(manifest string) []string {
		return []string{"create --validate=false --filename " + manifest, "apply --server-side --validate=false --filename " + manifest}
	}
	for _, test := range []struct {
		resource, action string
		denied, allowed  []string
	}{
		{
			shop + "/secrets/database", "get:secrets",
			[]string{"get secrets --namespace shop", "get secrets --all-namespaces", "get --raw /api/v1/watch/secrets?timeoutSeconds=1",
				"delete --raw /api/v1/namespaces/shop/secrets?dryRun=All", "delete --raw /api/v1/namespaces/shop/secrets/database?dryRun=All"},
			[]string{"get secrets --namespace default", "get pods --all-namespaces"},
		},
		{
			shop + "/secrets/database", "delete:secrets",
			[]string{"delete --raw /api/v1/namespaces/shop/secrets", "delete namespace shop --wait=false"},
			[]string{"get secrets --namespace shop"},
		},
		{
			shop + "/pods/web", "*",
			[]string{proxyCommand + "pods/web/status", "run other --image web --namespace shop"},
			[]string{proxyCommand + "pods/web/log", "create configmap other --namespace shop"},
		},
		{
			shop + "/pods/web/**", "delete",
			[]string{"create --filename kubeconfig --raw /api/v1/namespaces/shop/pods/web/eviction"}, []string{proxyCommand + "pods/web/status"},
		},
		{"kubernetes/prod/cluster/namespaces", "create", listCreations("namespace.json"), nil},
		{"kubernetes/prod/cluster/namespaces/new", "create", listCreations("namespace.json"), nil},
		{"kubernetes/prod/namespaces/new/**", "*", listCreations("namespace.json"), []string{"create configmap a --namespace shop"}},
		{shop + "/configmaps", "create", listCreations("configmap.json"), []string{"create namespace other"}},
		{shop + "/namespaces/shop", "get", []string{"delete --raw /api/v1/namespaces/shop?dryRun=All"}, []string{"get pods --namespace shop"}},
		{shop + "/events/**", "get", []string{"get events.events.k8s.io --namespace shop"}, []string{"get events --namespace default"}},
		{
			shop + "/widgets.example.com/**", "delete",
			[]string{
				"delete --raw /apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.example.com",
				"delete --raw /apis/apiextensions.k8s.io/v1/customresourcedefinitions?fieldSelector=metadata.name=widgets.example.com",
				"delete --raw /apis/apiextensions.k8s.io/v1/customresourcedefinitions?labelSelector=a=b",
			},
			[]string{"delete --raw /apis/apiextensions.k8s.io/v1/customresourcedefinitions/gadgets.example.com"},
		},
		{shop + "/**", "*", []string{"get pods --all-namespaces"}, []string{"get nodes,clusterroles", "get pods --namespace default"}},
		{
			shop + "/*/web/**", "proxy",
			[]string{proxyCommand + "services/web:80/proxy/", proxyCommand + "pods/https:web:443/proxy/", proxyCommand + "services/web:/proxy/"},
			[]string{proxyCommand + "services/other:80/proxy/"},
		},
	} {
		deleteRule := f.putDenyRule(test.resource, test.action)
		for _, commandLine := range test.denied {
			s.requireFailure(commandLine, "DENIED_BY_RULE")
		}
		for _, commandLine := range test.allowed {
			requireAuthorized(commandLine)
		}
		deleteRule()
	}
}
