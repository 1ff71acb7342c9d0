package adapters

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

const (
	webhookPath = "/v1/kubernetes/prod"
	getPodSpec  = `"resourceAttributes":{"verb":"get","namespace":"shop","version":"v1","resource":"pods","name":"web"}`
)

func (f *fixture) formatReview(attributes string) string {
	return fmt.Sprintf(
		`{"apiVersion":"authorization.k8s.io/v1","kind":"SubjectAccessReview","spec":{"user":"user:%s","groups":["a"],%s}}`,
		f.user,
		attributes,
	)
}

func TestKubernetesWebhook(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("kubernetes/prod/namespaces/shop/pods/**", "*")
	f.grantAccess("kubernetes/prod/paths/logs/**", "get")
	for attributes, isAllowed := range map[string]bool{
		getPodSpec: true,
		strings.Replace(getPodSpec, "shop", "bank", 1):                    false,
		strings.Replace(getPodSpec, "get", "*", 1):                        false,
		`"nonResourceAttributes":{"verb":"get","path":"/logs/50% a?b"}`:   true,
		`"nonResourceAttributes":{"verb":"get","path":"/logs?/metrics"}`:  false,
		`"nonResourceAttributes":{"verb":"get","path":"/logs/../debug"}`:  false,
		`"nonResourceAttributes":{"verb":"post","path":"/logs"}`:          false,
		`"nonResourceAttributes":{"verb":"get","path":"/"},` + getPodSpec: false,
		`"uid":"1"`: false,
	} {
		body := f.requirePost(webhookPath, f.formatReview(attributes), http.StatusOK).body
		requireSubstring(
			t,
			body,
			fmt.Sprintf(`{"apiVersion":"authorization.k8s.io/v1","kind":"SubjectAccessReview","status":{"allowed":%t,`, isAllowed),
		)
		testutil.RequireEqual(t, "the response overrides other authorizers", strings.Contains(body, `"denied"`), false)
	}
	review := f.formatReview(getPodSpec)
	requireSubstring(
		t,
		f.requirePost("/v1/kubernetes/staging", review, http.StatusOK).body,
		"NO_GRANT for get on kubernetes/staging/namespaces/shop/pods/web",
	)
	f.requirePost(webhookPath, strings.Replace(review, "/v1", "/v1beta1", 1), http.StatusBadRequest)
	for cluster, expected := range map[string]int{"": 400, "*": 400, "..": 400, "prod/namespaces": 404, "prod%2Fnamespaces": 404} {
		f.requirePost("/v1/kubernetes/"+cluster, review, expected)
	}
}

func TestGrantOfACollectionCoversAListOrWatchOfOneName(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("kubernetes/prod/namespaces/shop/pods", "get", "list", "watch")
	f.grantAccess("kubernetes/prod/namespaces/bank/pods/web", "watch")
	for attributes, isAllowed := range map[string]bool{
		getPodSpec: false,
		strings.Replace(getPodSpec, "get", "list", 1):                           true,
		strings.Replace(getPodSpec, "get", "watch", 1):                          true,
		strings.Replace(getPodSpec, `"get"`, `"watch","subresource":"log"`, 1):  false,
		strings.NewReplacer("get", "watch", "shop", "bank").Replace(getPodSpec): true,
		strings.NewReplacer("get", "list", "shop", "bank").Replace(getPodSpec):  false,
	} {
		body := f.requirePost(webhookPath, f.formatReview(attributes), http.StatusOK).body
		requireSubstring(t, body, fmt.Sprintf(`"allowed":%t`, isAllowed))
	}
}
