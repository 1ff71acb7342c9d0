// Package objectstoretest runs SeaweedFS, an S3-compatible server, on loopback.
package objectstoretest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
)

const (
	// Bucket exists on every Server.
	Bucket               = "archive"
	accessKey, secretKey = "test-access-key", "test-secret-key"
)

// Server is reached through a proxy that can refuse requests.
type Server struct {
	// Environment has the NAME=VALUE pairs that select this server.
	Environment []string
	isRefused   atomic.Pointer[func(*http.Request) bool]
}

// SetRefusal makes the requests that isRefused selects fail. nil ends the refusal.
func (s *Server) SetRefusal(isRefused func(*http.Request) bool) { s.isRefused.Store(&isRefused) }

// StartServer runs the program "weed" from PATH until t ends.
func StartServer(t testing.TB) *Server {
	t.Helper()
	directory := t.TempDir()
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0", "-master.raftHashicorp",
	}
	services := []string{"s3", "master", "volume", "filer"}
	firstPort, reservation, err := loopback.ReservePorts(2 * len(services))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	for index, service := range services {
		port := firstPort + 2*index
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, port), fmt.Sprintf("-%s.port.grpc=%d", service, port+1))
	}
	address := fmt.Sprint("127.0.0.1:", firstPort)
	keys := []string{"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey}
	log, err := os.Create(filepath.Join(directory, "weed.log"))
	testutil.RequireNoError(t, err)
	defer log.Close()
	command := exec.CommandContext(t.Context(), "weed", arguments...)
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), keys...), log
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of t has killed it.
	if err := createBucket(t.Context(), address); err != nil {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("create the bucket: %v\n%s", err, output)
	}

	s, forwarder := &Server{}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	s.SetRefusal(nil)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRefused := *s.isRefused.Load(); isRefused != nil && isRefused(request) {
			http.Error(writer, "injected outage", http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	s.Environment = append([]string{"AWS_ENDPOINT_URL_S3=" + proxy.URL, "AWS_REGION=us-east-1"}, keys...)
	return s
}

// createBucket waits until the server stores an object.
func createBucket(ctx context.Context, address string) error {
	client, err := minio.New(
		address,
		&minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1},
	)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // PutObject fails without the bucket.
		if _, err = client.PutObject(
			ctx,
			Bucket,
			"ready",
			strings.NewReader("1"),
			1,
			minio.PutObjectOptions{},
		); err == nil ||
			time.Now().After(deadline) {
			return err
		}
	}
}
