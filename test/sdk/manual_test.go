//go:build integration

package sdk

import (
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// testMiddleware sends requests and WebSocket handshakes through the registration in the Java service.
func TestJavaServiceRegistersTheFilterAsTheManualDoes(t *testing.T) {
	manual := testutil.ReadFile(t, "../../docs/other-languages.md")
	registration := regexp.MustCompile(`(?m)^context\.addFilter\("grantd".*$`).FindString(manual)
	if registration == "" || !strings.Contains(testutil.ReadFile(t, "../../sdk/java/src/conformance/Service.java"), registration) {
		t.Errorf("Service.java lacks the manual's registration %q", registration)
	}
}
