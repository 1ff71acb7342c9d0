package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// startStorage returns a location on a server that answers with handler.
func startStorage(t *testing.T, handler http.HandlerFunc) Location {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret",
	} {
		t.Setenv(name, value)
	}
	location, err := ParseLocation("s3://archive/prod")
	testutil.RequireNoError(t, err)
	return location
}

func TestEveryStalledReadFails(t *testing.T) {
	for _, sendsHeaders := range []bool{false, true} {
		location := startStorage(t, func(writer http.ResponseWriter, request *http.Request) {
			if sendsHeaders && request.Method != http.MethodHead {
				writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				writer.Header().Set("Content-Length", "100")
				_, _ = io.WriteString(writer, "<")
				writer.(http.Flusher).Flush()
			}
			<-request.Context().Done()
		})
		location.stallTimeout = 50 * time.Millisecond
		file, err := location.Open("object")
		testutil.RequireNoError(t, err)
		for name, read := range map[string]func() error{
			"ReadDir": func() error { _, err := location.ReadDir("."); return err },
			"Stat":    func() error { _, err := file.Stat(); return err },
			"ReadAt":  func() error { _, err := file.(File).ReadAt(make([]byte, 10), 1); return err },
			"Read":    func() error { _, err := io.ReadAll(file); return err },
		} {
			if err := read(); err == nil || !strings.Contains(err.Error(), "has sent nothing for 50ms") {
				t.Errorf("error of %s = %v, expected the timeout", name, err)
			}
		}
		testutil.RequireNoError(t, file.Close())
	}
}

func TestErrorResponses(t *testing.T) {
	readObject := func(l Location) error {
		file, _ := l.Open("object")
		defer file.Close()
		_, err := io.ReadAll(file)
		return err
	}
	startFailingStorage := func(status int, code string) Location {
		return startStorage(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(status)
			_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
		})
	}
	absent := startFailingStorage(http.StatusNotFound, "NoSuchKey")
	testutil.RequireNoError(t, absent.DeleteObject(t.Context(), "object"))
	testutil.RequireEqual(t, "the object is absent", errors.Is(readObject(absent), fs.ErrNotExist), true)
	err := readObject(startFailingStorage(http.StatusForbidden, "InvalidObjectState"))
	testutil.RequireEqual(t, "the object is in an archive tier", errors.Is(err, errors.ErrUnsupported), true)
	err = readObject(startFailingStorage(http.StatusRequestedRangeNotSatisfiable, "InvalidRange"))
	testutil.RequireEqual(t, "a request without a range fails", err != nil, true)
}
