//go:build integration

package adapters

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

const (
	password = "password"
	// passwordHash is the bcrypt hash of password, at the minimum cost.
	passwordHash = "$2b$04$zmzaG4CH1WmR8DAXxt/uCevehmbHThIQIgAmICa2iTLKWt/8A/D3C"

	// nginxMainConfiguration runs nginx as one process that writes only below its prefix.
	nginxMainConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
  access_log off;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  include site;
}`
	// caddyMainConfiguration opens no administration port and stores nothing outside the working directory.
	caddyMainConfiguration = "{\n admin off\n persist_config off\n auto_https off\n storage file_system storage\n}\nimport site\n"
)

// traefikOptionPattern matches the static options in the comment of the shipped file.
var traefikOptionPattern = regexp.MustCompile(`(?m)^# +(--entryPoints\S+)$`)

// reverseProxy is a program and the configuration in deploy/ for it.
type reverseProxy struct {
	program, shippedFile string
	// userFormat is a line of the users file, for a name and a password hash.
	userFormat string
	// undecidedStatus is what the client gets if no replica can decide.
	undecidedStatus int
	// cleansPaths is set if the program resolves dot segments and repeated slashes before it calls grantd.
	cleansPaths bool
	// prepareArguments writes the configuration site into directory, and returns the program's arguments.
	prepareArguments func(t *testing.T, directory, site string) []string
}

var (
	nginx = reverseProxy{
		program: "nginx", shippedFile: "nginx-forward-auth.conf", userFormat: "%s:%s\n", undecidedStatus: http.StatusInternalServerError,
		prepareArguments: func(t *testing.T, directory, site string) []string {
			writeFile(t, directory, "site", site)
			return []string{"-p", directory, "-e", "stderr", "-c", writeFile(t, directory, "nginx.conf", nginxMainConfiguration)}
		},
	}
	caddy = reverseProxy{
		program: "caddy", shippedFile: "caddy-forward-auth.Caddyfile", userFormat: "%s %s\n", undecidedStatus: http.StatusServiceUnavailable,
		prepareArguments: func(t *testing.T, directory, site string) []string {
			t.Setenv("XDG_DATA_HOME", directory)
			writeFile(t, directory, "site", site)
			return []string{"run", "--config", writeFile(t, directory, "Caddyfile", caddyMainConfiguration)}
		},
	}
	traefik = reverseProxy{
		program: "traefik", shippedFile: "traefik-forward-auth.yml", userFormat: "%s:%s\n", undecidedStatus: http.StatusServiceUnavailable,
		cleansPaths: true,
		prepareArguments: func(t *testing.T, directory, site string) []string {
			t.Setenv("GRANTD_TRAEFIK_SECRET", rand.Text())
			arguments := []string{
				"--providers.file.filename=" + writeFile(t, directory, "site.yml", site),
				"--global.checkNewVersion=false", "--global.sendAnonymousUsage=false",
				// This is the worst case: the client's headers arrive through a trusted load balancer.
				"--entryPoints.web.forwardedHeaders.trustedIPs=127.0.0.1",
			}
			for _, match := range traefikOptionPattern.FindAllStringSubmatch(site, -1) {
				arguments = append(arguments, match[1])
			}
			return arguments
		},
	}
)

// startReverseProxy runs the shipped configuration, and returns its base URL. replicaURLs
// are the primary and the backup. edits alternates old and new text.
func (f *fixture) startReverseProxy(
	t *testing.T, proxy reverseProxy, replicaURLs [2]string, applicationURL string, edits ...string,
) string {
	directory, address, etc := t.TempDir(), findFreeAddress(t), "/etc/"+proxy.program+"/grantd/"
	site := testutil.ReadFile(t, "../../deploy/"+proxy.shippedFile)
	for index := 0; index < len(edits); index += 2 {
		requireSubstring(t, site, edits[index])
		site = strings.ReplaceAll(site, edits[index], edits[index+1])
	}
	users := fmt.Sprintf(proxy.userFormat, f.user, passwordHash) + fmt.Sprintf(proxy.userFormat, "other", passwordHash)
	site = strings.NewReplacer(
		":8080", strings.TrimPrefix(address, "127.0.0.1"),
		"127.0.0.1:8081", findFreeAddress(t),
		"grantd-1.example:7401", strings.TrimPrefix(replicaURLs[0], "https://"),
		"grantd-2.example:7401", strings.TrimPrefix(replicaURLs[1], "https://"),
		"http://wiki.example:8000", applicationURL,
		etc+"users", writeFile(t, directory, "users", users),
		etc+"ca.crt", f.cluster.CAFile,
		etc+"checker.crt", f.credentials.CertFile,
		etc+"checker.key", f.credentials.KeyFile,
	).Replace(site)
	harness.StartProgram(t, proxy.program, directory, proxy.prepareArguments(t, directory, site)...)
	harness.WaitUntil(t, func() error {
		// Traefik listens before it has loaded the routers.
		response, err := http.Get("http://" + address)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusUnauthorized {
			return fmt.Errorf("%s answers %s; expected status 401", proxy.program, response.Status)
		}
		return nil
	})
	return "http://" + address
}
