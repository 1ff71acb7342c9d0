package kubernetes

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"polaris.example/grantd/internal/pki"
)

const configurationFileName = "authorization.yaml"

// The formats quote with %q, whose escapes are a subset of YAML's.
const (
	configurationHeader = `# For kube-apiserver --authorization-config. Requires Kubernetes 1.34 or later.
apiVersion: apiserver.config.k8s.io/v1
kind: AuthorizationConfiguration
authorizers:
  - type: Node
    name: node
`
	rbacAuthorizer = `  - type: RBAC
    name: rbac
`
	authorizerFormat = `  - type: Webhook
    name: %q
    webhook:
      # A cached allow would outlive a revocation. "authorizedTTL: 0s" does not
      # disable the cache: it selects the default of five minutes.
      cacheAuthorizedRequests: false
      cacheUnauthorizedRequests: false
      timeout: 3s
      # A failure passes the request to the next authorizer. After the last, it is refused.
      failurePolicy: NoOpinion
      subjectAccessReviewVersion: v1
      connectionInfo:
        type: KubeConfigFile
        kubeConfigFile: %q
`
	kubeconfigFormat = `apiVersion: v1
kind: Config
current-context: grantd
contexts:
  - name: grantd
    context: {cluster: grantd, user: kube-apiserver}
clusters:
  - name: grantd
    cluster:
      server: %q
      tls-server-name: %q
      certificate-authority: %q
users:
  - name: kube-apiserver
    user:
      client-certificate: %q
      client-key: %q
`
)

// Configuration describes how one Kubernetes cluster reaches grantd.
type Configuration struct {
	// Cluster is the second segment of the cluster's resources.
	Cluster string
	// URLs are the HTTPS base URLs of replicas, in the order of failover.
	URLs []string
	// CAFile verifies the replicas. CertFile and KeyFile identify a subject with the checker role.
	CAFile, CertFile, KeyFile string
	// IsReportOnly makes the webhook allow nothing. It then precedes RBAC, so that it also sees the requests that RBAC allows.
	IsReportOnly bool
}

// WriteFiles writes the authorization configuration and one kubeconfig for each URL
// into outputDirectory, and returns the path of the former. The files refer to
// each other and to the PEM files by absolute paths.
func (c Configuration) WriteFiles(outputDirectory string) (string, error) {
	if err := c.validateFields(); err != nil {
		return "", err
	}
	for _, path := range []*string{&outputDirectory, &c.CAFile, &c.CertFile, &c.KeyFile} {
		var err error
		if *path, err = filepath.Abs(*path); err != nil {
			return "", err
		}
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	configuration, namePrefix, webhookPath, lastAuthorizer := []byte(configurationHeader+rbacAuthorizer), "grantd-", pathPrefix, ""
	if c.IsReportOnly {
		configuration, namePrefix, webhookPath, lastAuthorizer = []byte(
			configurationHeader,
		), "grantd-report-only-", reportOnlyPathPrefix, rbacAuthorizer
	}
	for index, baseURL := range c.URLs {
		name := fmt.Sprint(namePrefix, index+1)
		kubeconfigPath := filepath.Join(outputDirectory, name+".kubeconfig")
		webhookURL := strings.TrimSuffix(baseURL, "/") + webhookPath + c.Cluster
		kubeconfig := fmt.Appendf(nil, kubeconfigFormat, webhookURL, pki.ServerName, c.CAFile, c.CertFile, c.KeyFile)
		if err := os.WriteFile(kubeconfigPath, kubeconfig, 0o644); err != nil {
			return "", err
		}
		configuration = fmt.Appendf(configuration, authorizerFormat, name, kubeconfigPath)
	}
	configurationPath := filepath.Join(outputDirectory, configurationFileName)
	return configurationPath, os.WriteFile(configurationPath, append(configuration, lastAuthorizer...), 0o644)
}

func (c Configuration) validateFields() error {
	if err := validateClusterName(c.Cluster); err != nil {
		return err
	}
	if len(c.URLs) == 0 {
		return errors.New("at least one URL is required")
	}
	if c.IsReportOnly && len(c.URLs) > 1 {
		return fmt.Errorf("report-only mode takes one URL, got %d; each would receive every request", len(c.URLs))
	}
	for _, baseURL := range c.URLs {
		parsed, err := url.Parse(baseURL)
		if err != nil || parsed.Host == "" || strings.TrimSuffix(baseURL, "/") != "https://"+parsed.Host {
			return fmt.Errorf("URL %q is not of the form https://HOST:PORT", baseURL)
		}
	}
	return nil
}
