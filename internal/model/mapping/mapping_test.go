package mapping

import (
	"net/url"
	"path"
	"strings"
	"testing"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

var segmentByName = map[string]string{
	"": "%", "%": "%25", "report 1.pdf": "report 1.pdf", "naïve\uFFFD": "naïve\uFFFD", "a/b": "a%2Fb", "a%2Fb": "a%252Fb",
	".": "%2E", "..": "%2E%2E", "...": "...", "*": "%2A", "**": "%2A%2A", "a\n\u0085\xff": "a%0A%C2%85%FF",
}

// resourceByTarget has "" for a target that must be refused.
var resourceByTarget = map[string]string{
	"/": "app", "/?a=/../b": "app", "/a/b": "app/a/b", "/a/b/": "app/a/b", "/%61%20b?c": "app/a b", "/a+b": "app/a+b",
	"/caf%C3%A9": "app/café", "/100%25": "app/100%25", "/**": "app/%2A%2A", "/a;v=1": "app/a;v=1", "/.git": "app/.git", "/a%3Fb": "app/a?b",

	"": "", "*": "", "https://host/a": "", "/a#b": "", "//": "", "//a": "", "/a//b": "", "/a//": "", "/a/./b": "", "/a/../b": "",
	"/a/%2e%2E/b": "", "/a/..;x/b": "", "/a/;x/b": "", "/a/..%20/b": "", "/a%2Fb": "", `/a\b`: "", "/a%5Cb": "",
	"/a/%252e%252e/b": "", "/a%": "", "/a%u002e": "", "/a%00": "", "/%C0%AE%C0%AE": "",
}

func TestEscapeSegment(t *testing.T) {
	for name, expected := range segmentByName {
		if actual := EscapeSegment(name); actual != expected {
			t.Errorf("EscapeSegment(%q) = %q; expected %q", name, actual, expected)
		}
	}
}

func TestMapRequestTarget(t *testing.T) {
	for target, expected := range resourceByTarget {
		if actual, err := MapRequestTarget("app", target); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("MapRequestTarget(%q) = %q, %v; expected %q", target, actual, err, expected)
		}
	}
}

func requireValidResource(t *testing.T, resource string) {
	t.Helper()
	if err := model.ValidateResourcePath("resource", resource); err != nil && err.Reason != apierror.LimitExceeded {
		t.Fatal(err)
	}
}

// FuzzEscapeSegment shows that escaping is injective by inverting it.
func FuzzEscapeSegment(f *testing.F) {
	for name := range segmentByName {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		segment := EscapeSegment(name)
		requireValidResource(t, segment)
		decoded, err := url.PathUnescape(segment)
		if strings.Contains(segment, "/") || decoded != name || (err != nil) != (name == "") {
			t.Fatalf("%q became %q, which decodes to %q, %v", name, segment, decoded, err)
		}
	})
}

// FuzzMapRequestTarget compares an accepted target with what a server that decodes and cleans the path would serve.
func FuzzMapRequestTarget(f *testing.F) {
	for target := range resourceByTarget {
		f.Add(target)
	}
	f.Fuzz(func(t *testing.T, target string) {
		resource, refusal := MapRequestTarget("app", target)
		if refusal != nil {
			return
		}
		requireValidResource(t, resource)
		encodedPath, _, _ := strings.Cut(target, "?")
		servedPath, _ := url.PathUnescape(encodedPath)
		checkedPath, _ := url.PathUnescape(resource)
		if expected := path.Join("app", strings.ReplaceAll(servedPath, `\`, "/")); checkedPath != expected {
			t.Fatalf("%q is checked as %q but served as %q", target, checkedPath, expected)
		}
	})
}

func TestOversizedPathIsRefusedBeforeItIsSplit(t *testing.T) {
	if _, err := MapRequestTarget("a", strings.Repeat("/a", 1<<19)); err == nil {
		t.Error("a path of 1 MiB was mapped, expected a refusal")
	}
}
