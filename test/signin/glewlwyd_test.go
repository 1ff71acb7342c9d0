//go:build integration

package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/test/harness"
)

// glewlwyd is Debian's Glewlwyd, an identity provider in C that shares no code with the other provider or with grantd.
type glewlwyd struct{ apiURL string }

const (
	glewlwydConfiguration = `bind_address="127.0.0.1"
port=%[1]s
external_url="http://127.0.0.1:%[1]s"
api_prefix="api"
login_url="login.html"
log_mode="console"
log_level="WARNING"
cookie_secure=0
hash_algorithm="SHA512"
user_module_path="%[2]s/lib/glewlwyd/user"
client_module_path="%[2]s/lib/glewlwyd/client"
user_auth_scheme_module_path="%[2]s/lib/glewlwyd/scheme"
plugin_module_path="%[2]s/lib/glewlwyd/plugin"
database={type="sqlite3"; path="glewlwyd.db";}
`
	glewlwydPlugin = `{"module": "oidc", "name": "oidc", "display_name": "OIDC", "parameters": {
		"iss": %q, "jwt-type": "rsa", "jwt-key-size": "256", "key": %q, "cert": %q, "jwks-show": true,
		"access-token-duration": 3600, "refresh-token-duration": 3600, "code-duration": 600, "refresh-token-rolling": false,
		"allow-non-oidc": false, "auth-type-code-enabled": true, "auth-type-token-enabled": false, "auth-type-id-token-enabled": true,
		"auth-type-password-enabled": false, "auth-type-client-enabled": false, "auth-type-refresh-enabled": true, "pkce-allowed": true,
		"claims": [
			{"name": "preferred_username", "user-property": "username", "mandatory": true},
			{"name": "team", "user-property": "name", "mandatory": true}
		]}}`
	glewlwydAccount = `"username": "carol", "password": "test-password"`
)

// startGlewlwyd runs a provider with a new database, the account carol and the public client grantd.
func startGlewlwyd(t *testing.T, callbackURL string) glewlwyd {
	executable, err := exec.LookPath("glewlwyd")
	harness.RequireNoError(t, err)
	prefix, directory, address := filepath.Dir(filepath.Dir(executable)), t.TempDir(), reserveAddress(t)
	_, port, _ := net.SplitHostPort(address)
	harness.RequireNoError(t, exec.Command("sqlite3", filepath.Join(directory, "glewlwyd.db"), "PRAGMA synchronous=OFF",
		fmt.Sprintf(".read %q", prefix+"/share/dbconfig-common/data/glewlwyd/install/sqlite3")).Run())
	harness.RequireNoError(
		t,
		os.WriteFile(filepath.Join(directory, "glewlwyd.conf"), fmt.Appendf(nil, glewlwydConfiguration, port, prefix), 0o600),
	)
	libraryDirectories, _ := filepath.Glob(prefix + "/lib/*-linux-gnu")
	harness.StartProgram(
		t,
		"env",
		directory,
		"LD_LIBRARY_PATH="+strings.Join(libraryDirectories, ":"),
		executable,
		"--config-file=glewlwyd.conf",
	)
	waitUntilListening(t, address)

	key, err := rsa.GenerateKey(rand.Reader, 2048)
	harness.RequireNoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	harness.RequireNoError(t, err)
	jar, _ := cookiejar.New(nil)
	provider, admin := glewlwyd{"http://" + address + "/api/"}, httpUser{t, &http.Client{Jar: jar}}
	// The schema creates this account, as Glewlwyd's manual says.
	provider.callAPI(admin, http.MethodPost, "auth/", `{"username": "admin", "password": "password"}`)
	provider.callAPI(admin, http.MethodPost, "mod/plugin/", fmt.Sprintf(glewlwydPlugin, provider.apiURL+"oidc",
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}),
		pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicKey})))
	provider.callAPI(admin, http.MethodPost, "user/", `{`+glewlwydAccount+`, "scope": ["openid", "g_profile"], "name": "engineers"}`)
	provider.callAPI(admin, http.MethodPost, "client/",
		fmt.Sprintf(`{"client_id": "grantd", "redirect_uri": [%q], "authorization_type": ["code"], "scope": []}`, callbackURL))
	return provider
}

func (g glewlwyd) newSettings() *config.OIDC {
	settings := &config.OIDC{
		Issuer: g.apiURL + "oidc", ClientID: "grantd", Scopes: []string{"openid"}, SubjectClaim: "preferred_username", GroupsClaim: "team",
	}
	settings.SetDefaults()
	return settings
}

func (g glewlwyd) callAPI(user httpUser, method, relativePath, body string) {
	user.t.Helper()
	request, err := http.NewRequest(method, g.apiURL+relativePath, strings.NewReader(body))
	harness.RequireNoError(user.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := user.httpClient.Do(request)
	harness.RequireNoError(user.t, err)
	defer response.Body.Close()
	if message, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		user.t.Fatalf("%s %s: status %s: %s", method, relativePath, response.Status, message)
	}
}

// testConsoleSignIn makes the two calls of Glewlwyd's login page, and then follows the console's redirects.
func (g glewlwyd) testConsoleSignIn(t *testing.T, user httpUser, consoleURL string) {
	g.callAPI(user, http.MethodPost, "auth/", `{`+glewlwydAccount+`}`)
	g.callAPI(user, http.MethodPut, "auth/grant/grantd", `{"scope": "openid"}`)
	loginPage, err := user.httpClient.Get(consoleURL + "sign-in?next=" + url.QueryEscape("/console/request?entitlement=logs"))
	harness.RequireNoError(t, err)
	defer loginPage.Body.Close()
	page := user.sendRequest(loginPage.Request.URL.Query().Get("callback_url")+"&g_continue", nil, nil)
	requireText(t, page, "oidc:carol", "Request logs")
	form := url.Values{"entitlement": {"logs"}, "justification": {"incident"}}
	for _, name := range []string{"csrf_token", "operation_id"} {
		form.Set(name, findMatch(t, `name="`+name+`" value="(.+?)"`, page))
	}
	requireText(t, user.sendRequest(consoleURL+"request", form, nil), "Access granted", "logs/**")
}
