//go:build integration

package adapters

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"polaris.example/grantd/test/harness"
)

// sendRequestLine sends a request line that net/http's client would rewrite.
func sendRequestLine(t *testing.T, baseURL, user, requestLine string) httpResult {
	connection, err := net.Dial("tcp", strings.TrimPrefix(baseURL, "http://"))
	harness.RequireNoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: wiki\r\nAuthorization: Basic %s\r\n\r\n",
		requestLine, base64.StdEncoding.EncodeToString([]byte(user+":"+password)))
	harness.RequireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	return httpResult{statusCode: response.StatusCode, header: response.Header}
}

func TestNoFormOfRequestTargetSkipsTheCheck(t *testing.T) {
	for _, proxy := range []reverseProxy{nginx, caddy, traefik} {
		t.Run(proxy.program, func(t *testing.T) {
			f := newSharedFixture(t)
			f.grantAccess("wiki/**", http.MethodGet)
			baseURL := f.startReverseProxy(t, proxy, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t))
			requireStatus(t, "a user with a grant", http.StatusOK, func() httpResult { return sendRequestLine(t, baseURL, f.user, "GET /a") })
			for _, target := range []string{
				"x:" + f.node.HTTPURL + "/healthz?title=a", "x:/healthz", "x:healthz", f.node.HTTPURL + "/healthz", f.node.HTTPURL, "*",
			} {
				for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodConnect} {
					if result := sendRequestLine(t, baseURL, "other", method+" "+target); result.statusCode < http.StatusMultipleChoices {
						t.Errorf("%s %s by a user without a grant: got %+v, expected a refusal", method, target, result)
					}
				}
			}
		})
	}
}
