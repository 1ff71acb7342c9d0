package objectstore

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestParseLocationNamesTheCause(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	for text, expected := range map[string]string{
		"s3://": "expected s3://BUCKET/PREFIX", "s3://bucket/a//b": "has an empty", "s3://bucket/../b": `".."`,
		"gs://bucket": "unsupported scheme",
	} {
		if _, err := ParseLocation(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseLocation(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
	t.Setenv("AWS_ENDPOINT_URL_S3", "127.0.0.1:1")
	if _, err := ParseLocation("s3://bucket"); err == nil || !strings.Contains(err.Error(), "expected https://HOST") {
		t.Errorf("an endpoint without a scheme gave %v, expected an error with its format", err)
	}
}

func FuzzLocationSurvivesFormatting(f *testing.F) {
	f.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:1")
	for _, text := range []string{"s3://bucket", "s3://bucket/", "s3://bucket/a/b/", "relative/path", "/path"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		location, err := ParseLocation(text)
		if err != nil {
			return
		}
		parsed, err := ParseLocation(location.String())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "bucket and path", [2]string{parsed.bucket, parsed.path}, [2]string{location.bucket, location.path})
	})
}
