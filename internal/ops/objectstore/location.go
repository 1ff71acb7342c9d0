// Package objectstore reads a tree of files from a local directory or from S3-compatible storage, and writes one to such storage.
package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	scheme = "s3://"
	// maxAttemptCount is low because the callers that must outlast an outage repeat their whole step.
	maxAttemptCount = 3
	// An upload fails unless it takes at most requestTimeout, and a second for each minUploadRate bytes.
	requestTimeout = time.Minute
	minUploadRate  = 256 << 10
)

// Location is a local path, or a key or prefix in a bucket.
// As an fs.FS, it is the tree at that position, and the name "." is the position itself.
// The read of an object in an archive tier fails with errors.ErrUnsupported.
type Location struct {
	// client is nil for a local path.
	client       *minio.Client
	bucket, path string
	stallTimeout time.Duration
}

// ParseLocation accepts a local path or s3://BUCKET/PREFIX. The endpoint, the region and the credentials of a bucket come from
// the environment variables and the credentials file of the AWS tools, or else from the machine's role. It sends no request.
func ParseLocation(text string) (Location, error) {
	rest, isRemote := strings.CutPrefix(text, scheme)
	if !isRemote {
		if strings.Contains(text, "://") {
			return Location{}, fmt.Errorf("location %q has an unsupported scheme, expected a path or s3://BUCKET/PREFIX", text)
		}
		return Location{path: text}, nil
	}
	bucket, prefix, _ := strings.Cut(rest, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return Location{}, fmt.Errorf("location %q, expected s3://BUCKET/PREFIX: %w", text, err)
	}
	if prefix = strings.TrimSuffix(prefix, "/"); prefix != "" && !fs.ValidPath(prefix) {
		return Location{}, fmt.Errorf(`location %q has an empty, "." or ".." element, or is not UTF-8`, text)
	}
	client, err := newClient()
	return Location{client, bucket, cmp.Or(prefix, "."), defaultStallTimeout}, err
}

func newClient() (*minio.Client, error) {
	address := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", address)
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{}}
	return minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: maxAttemptCount,
	})
}

// IsRemote reports whether l is in a bucket.
func (l Location) IsRemote() bool { return l.client != nil }

func (l Location) String() string {
	if l.IsRemote() {
		return scheme + path.Join(l.bucket, l.path)
	}
	return l.path
}

// Join returns the location of the slash-separated name below l.
func (l Location) Join(name string) Location {
	if l.IsRemote() {
		l.path = path.Join(l.path, name)
	} else {
		l.path = filepath.Join(l.path, filepath.FromSlash(name))
	}
	return l
}

// PutObject stores size bytes of content as name, which then appears whole or not at all. l must be remote.
func (l Location) PutObject(ctx context.Context, name string, content io.Reader, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(size/minUploadRate)*time.Second)
	defer cancel()
	// A bucket with Object Lock requires a checksum.
	_, err := l.client.PutObject(ctx, l.bucket, l.Join(name).path, content, size, minio.PutObjectOptions{SendContentMd5: true})
	return l.wrapError("upload", name, err)
}

// DeleteObject succeeds also if name does not exist. l must be remote.
func (l Location) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := l.wrapError("delete", name, l.client.RemoveObject(ctx, l.bucket, l.Join(name).path, minio.RemoveObjectOptions{}))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // Amazon S3 reports success for an absent object, but Google Cloud Storage does not.
	}
	return err
}

func (l Location) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case "InvalidObjectState":
		err = fmt.Errorf("it is in an archive tier, and must be retrieved first: %w", errors.ErrUnsupported)
	}
	return &fs.PathError{Op: operation, Path: l.Join(name).String(), Err: err}
}
