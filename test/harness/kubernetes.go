package harness

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"polaris.example/grantd/internal/base/loopback"
)

// KubernetesAdminToken is the bearer token of an APIServer's admin.
const KubernetesAdminToken = "admin-token"

const kubeconfigFormat = `apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: admin}}]
clusters: [{name: test, cluster: {server: %q, certificate-authority: apiserver.crt}}]
users: [{name: admin, user: {token: %s}}]
`

// APIServer is a kube-apiserver on loopback with its own etcd.
type APIServer struct{ Directory, URL, CAFile, Kubeconfig string }

// StartAPIServer runs an APIServer until the test ends. tokenLines are further lines of its --token-auth-file.
func StartAPIServer(t testing.TB, tokenLines string, flags ...string) APIServer {
	t.Helper()
	port, reservation, err := loopback.ReservePorts(3)
	RequireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	s := APIServer{Directory: t.TempDir(), URL: fmt.Sprint("https://127.0.0.1:", port)}
	s.CAFile, s.Kubeconfig = filepath.Join(s.Directory, "apiserver.crt"), filepath.Join(s.Directory, "kubeconfig")
	etcdURL, peerURL := fmt.Sprint("http://127.0.0.1:", port+1), fmt.Sprint("http://127.0.0.1:", port+2)
	StartProgram(t, "etcd", s.Directory, "--listen-client-urls", etcdURL, "--advertise-client-urls", etcdURL, "--log-level", "error",
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL)

	key, err := rsa.GenerateKey(rand.Reader, 2048)
	RequireNoError(t, err)
	for name, content := range map[string]string{
		"accounts.key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"tokens.csv":   KubernetesAdminToken + ",admin,1,system:masters\n" + tokenLines,
		"kubeconfig":   fmt.Sprintf(kubeconfigFormat, s.URL, KubernetesAdminToken),
	} {
		RequireNoError(t, os.WriteFile(filepath.Join(s.Directory, name), []byte(content), 0o600))
	}
	StartProgram(t, "kube-apiserver", s.Directory, append(flags,
		"--token-auth-file", "tokens.csv", "--etcd-servers", etcdURL, "--cert-dir", s.Directory,
		"--bind-address", "127.0.0.1", "--advertise-address", "127.0.0.1", "--secure-port", fmt.Sprint(port),
		"--endpoint-reconciler-type", "none", "--service-cluster-ip-range", "10.0.0.0/24", "--service-account-issuer", s.URL,
		"--service-account-key-file", "accounts.key", "--service-account-signing-key-file", "accounts.key")...)
	WaitUntil(t, func() error {
		if output, err := exec.Command("kubectl", "get", "--raw", "/readyz", "--kubeconfig", s.Kubeconfig).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	return s
}
