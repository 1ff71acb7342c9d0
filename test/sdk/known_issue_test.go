//go:build integration

package sdk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

// A body without a length ends with its HTTP/1.0 connection, so only a reset shows that it is truncated.
func (f *fixture) testKnownIssueTruncatedHTTP10ResponseLooksComplete(t *testing.T) {
	grant := f.grantStream(t, time.Hour)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(f.baseURL, "http://"))
	harness.RequireNoError(t, err)
	defer connection.Close()
	harness.RequireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, err = fmt.Fprintf(connection, "GET /reports/stream HTTP/1.0\r\nX-Subject: %s\r\n\r\n", t.Name())
	harness.RequireNoError(t, err)
	reader := bufio.NewReader(connection)
	response, err := http.ReadResponse(reader, nil)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "HTTP status", response.StatusCode, http.StatusOK)
	_, err = f.admin.Revoke(t.Context(), &pb.RevokeRequest{GrantId: grant.GetGrantId()})
	harness.RequireNoError(t, err)
	testutil.ExpectFailure(t, "looks complete", func() error {
		switch _, err := io.Copy(io.Discard, reader); {
		case err == nil:
			return errors.New("the truncated response looks complete")
		case errors.Is(err, syscall.ECONNRESET):
			return nil
		default:
			return err
		}
	})
}
