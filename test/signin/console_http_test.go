package signin

import (
	"fmt"
	"html"
	"io"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// httpSession is a subject of its own that uses the dev console without a browser.
type httpSession struct {
	*fixture
	httpUser
	subject string
}

func startHTTPSession(t *testing.T, cluster *devcluster.Cluster, roles ...string) *httpSession {
	f := &fixture{cluster: cluster}
	s := &httpSession{fixture: f, httpUser: f.newHTTPUser(t), subject: "user:" + newUniqueName()}
	for _, role := range roles {
		f.runAsAdmin(t, "role", "add", s.subject, role)
	}
	keyURL, err := cluster.GetConsoleURL("a1")
	harness.RequireNoError(t, err)
	s.sendRequest(keyURL, nil, nil)
	s.sendRequest(f.getDevURL(0, "sign-in"), url.Values{"subject": {s.subject}}, nil)
	return s
}

// getPage returns a page without its HTML escapes.
func (s *httpSession) getPage(relativePath string) string {
	s.t.Helper()
	return html.UnescapeString(s.sendRequest(s.getDevURL(0, relativePath), nil, nil))
}

func (s *httpSession) runAs(subject string, arguments ...string) string {
	s.t.Helper()
	return s.runAsSubject(s.t, subject, arguments...)
}

func (f *fixture) runAsSubject(t *testing.T, subject string, arguments ...string) string {
	t.Helper()
	credentials, err := f.cluster.IssueCredentials(subject)
	harness.RequireNoError(t, err)
	if arguments[0] == "request" || arguments[0] == "approve" {
		f.runAsAdmin(t, "person", "link", subject, "--no-sign-in")
	}
	return f.runAsAdmin(t, append(arguments, "--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile)...)
}

// getCommandOutput returns both streams of a command that may fail.
func (s *httpSession) getCommandOutput(arguments ...string) string {
	result := harness.RunCommand(s.t, append(arguments, "--directory", s.cluster.Directory)...)
	return result.Stdout + result.Stderr
}

// httpForm has the values that a browser would submit.
type httpForm struct {
	session      *httpSession
	relativePath string
	values       url.Values
	// page is the response that has the form, without its HTML escapes.
	page string
}

var inputPattern = regexp.MustCompile(`<input[^>]* name="([^"]+)" value="([^"]*)"|<textarea name="([^"]+)"[^>]*>([^<]*)`)

func (s *httpSession) parseForm(relativePath, page string) httpForm {
	form := httpForm{session: s, relativePath: relativePath, values: url.Values{}, page: html.UnescapeString(page)}
	for _, match := range inputPattern.FindAllStringSubmatch(page, -1) {
		form.values.Set(match[1]+match[3], html.UnescapeString(match[2]+match[4]))
	}
	return form
}

func (s *httpSession) openForm(relativeURL string) httpForm {
	relativePath, _, _ := strings.Cut(relativeURL, "?")
	return s.parseForm(relativePath, s.sendRequest(s.getDevURL(0, relativeURL), nil, nil))
}

// setValues returns a copy of f with each value after the name of its input.
func (f httpForm) setValues(namesAndValues ...string) httpForm {
	f.values = maps.Clone(f.values)
	for pair := range slices.Chunk(namesAndValues, 2) {
		f.values.Set(pair[0], pair[1])
	}
	return f
}

// submitForm requires fragments in the response, and returns the form that it has.
func (f httpForm) submitForm(fragments ...string) httpForm {
	s := f.session
	s.t.Helper()
	next := s.parseForm(f.relativePath, s.sendRequest(s.getDevURL(0, f.relativePath), f.values, nil))
	requireText(s.t, next.page, fragments...)
	return next
}

func requireNoText(t *testing.T, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if strings.Contains(text, fragment) {
			t.Fatalf("expected no %q in:\n%s", fragment, text)
		}
	}
}

// httpUser makes HTTPS requests with a cookie jar.
type httpUser struct {
	t          *testing.T
	httpClient *http.Client
}

func (f *fixture) newHTTPUser(t *testing.T) httpUser {
	tlsConfig, err := client.NewTLSConfig(f.cluster.CAFile, "", "")
	harness.RequireNoError(t, err)
	jar, _ := cookiejar.New(nil)
	return httpUser{t, &http.Client{Jar: jar, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}}
}

// sendRequest posts form if it is set. It returns the status line, the headers and the body.
func (u httpUser) sendRequest(target string, form url.Values, header http.Header) string {
	u.t.Helper()
	request, err := http.NewRequest(http.MethodGet, target, strings.NewReader(form.Encode()))
	harness.RequireNoError(u.t, err)
	for name, values := range header {
		request.Header[name] = values
	}
	if form != nil {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	response, err := u.httpClient.Do(request)
	harness.RequireNoError(u.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.RequireNoError(u.t, err)
	return fmt.Sprintf("status %s\n%v\n%s", response.Status, response.Header, body)
}
