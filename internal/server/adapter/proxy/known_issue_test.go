package proxy

import (
	"errors"
	"strings"
	"testing"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"polaris.example/grantd/internal/base/testutil"
)

// The request lacks the raw headers that the documented configuration selects.
func TestKnownIssueEnvoyHidesOneInvalidByteWithinAName(t *testing.T) {
	reportedPath := strings.ToValidUTF8("/a\xffb", "!")
	data := encodeTestRequest(t, func(a *authpb.AttributeContext) { a.Request.Http.Path = reportedPath })
	testutil.ExpectFailure(t, "is checked as", func() error {
		if _, failure := (&envoyService{}).DecodeCheck(data, nil); failure == nil {
			return errors.New("the invalid path is checked as " + reportedPath)
		}
		return nil
	})
}
