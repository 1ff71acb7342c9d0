package webhook

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestRequestersTextIsNeverMarkup(t *testing.T) {
	const markup = "<!channel> @here <https://example.invalid|approve> *bold*\nRequester: bob\u202e"
	request := &pb.AccessRequest{
		EntitlementName: "prod", Requester: markup, Resource: markup, Actions: []string{markup},
		AdditionalResources: []*pb.ResourceAccess{{Resource: markup}}, Justification: markup + strings.Repeat("&", 900),
	}
	m, plainCount := newMessage(request, ""), 0
	testutil.RequireEqual(t, "text has the requester's input", strings.Contains(m.Text, "@here"), false)
	for _, b := range m.Blocks {
		if text := b.Text.Text; strings.Contains(text, "@here") {
			plainCount++
			if b.Text.Type != "plain_text" || strings.ContainsAny(text, "<>\u202e") || strings.Contains(text, "\nRequester") ||
				utf8.RuneCountInString(text) > 3000 {
				t.Errorf("block %+v is not plain, escaped text of at most 3,000 characters", b)
			}
		}
	}
	testutil.RequireEqual(t, "blocks with the requester's input", plainCount, 4)
	decoded := &pb.AccessRequest{}
	testutil.RequireNoError(t, protojson.Unmarshal(m.Data, decoded))
	testutil.RequireEqual(t, "data.justification", decoded.Justification, request.Justification)
}

func TestFailedPostFollowsNoRedirectAndRevealsNoURL(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		writer.Header().Set("Retry-After", "7")
		http.Redirect(writer, request, "/other", http.StatusTemporaryRedirect)
	}))
	defer server.Close()
	target, err := newEndpoint(server.URL+"/private-token", "whsec_"+strings.Repeat("A", 32))
	testutil.RequireNoError(t, err)
	retryAfter, err := target.postMessage(t.Context(), "id", time.Now(), message{})
	if err == nil || retryAfter != 7*time.Second || requestCount.Load() != 1 {
		t.Fatalf("postMessage = %s, %v after %d requests; expected 7s and an error after 1", retryAfter, err, requestCount.Load())
	}
	target.client.Timeout = time.Nanosecond
	if _, err = target.postMessage(t.Context(), "id", time.Now(), message{}); err == nil || strings.Contains(err.Error(), "private-token") {
		t.Fatalf("error = %v, expected one without the URL", err)
	}
}

func TestWeakSecretIsRefused(t *testing.T) {
	for _, secret := range []string{"", "whsec_", "c2hvcnQ=", strings.Repeat("!", 64)} {
		if _, err := NewSender(nil, Options{Secret: secret}); err == nil {
			t.Errorf("NewSender accepted the secret %q", secret)
		}
	}
}
