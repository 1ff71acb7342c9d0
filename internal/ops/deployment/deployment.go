// Package deployment writes the files of a cluster. `init` and `dev` share it.
//
//	ca.key, ca.crt    the certificate authority; no node needs the key
//	ca-next.key       during a rotation: the authority that is trusted but does not issue yet
//	ca-previous.key   during a rotation: the authority that is trusted but no longer issues
//	cluster.json      the description that clients connect by
//	template.json     the settings and public keys that a new node starts from
//	server-names.json the further names of the server certificates, if there are any
//	founded, helm     exist once the cluster has started, and once it has been exported for the Helm chart
//	clients/          the first admin's certificate and key
//	nodes/NAME/       everything that one machine needs
//
// Nothing here overwrites a key or a data directory: a second set of freshly
// initialized disks beside a cluster with history would be a data loss.
package deployment

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/pki"
)

const (
	caCertFileName       = "ca.crt"
	caKeyFileName        = "ca.key"
	templateFileName     = "template.json"
	clientsDirectoryName = "clients"
	nodesDirectoryName   = "nodes"

	// DefaultAdmin is the default subject of the first admin.
	DefaultAdmin = "user:admin"
	// DefaultCertificateLifetime is the lifetime of the first admin's certificate, and the default for others.
	DefaultCertificateLifetime = 365 * 24 * time.Hour
)

// Deployment is the path of a directory with the layout of the package comment.
type Deployment string

// Spec describes a new cluster.
type Spec struct {
	Voters []NodeSpec
	// HostClock and WitnessSource take the values of config.Config.
	HostClock, WitnessSource string
	IndependentCallers       bool
	ConfirmerCount           int
	// Admin is the subject of the first admin.
	Admin string
	// ServerNames are further names in the server certificates of all nodes, such as that of a load balancer.
	ServerNames []string
}

// Create writes a new cluster. The directory may exist, but none of the cluster's entries.
func (d Deployment) Create(spec Spec) error {
	entries := []string{caKeyFileName, caCertFileName, templateFileName, clientsDirectoryName, nodesDirectoryName, config.DescriptionFileName}
	for _, entry := range entries {
		if err := checkAbsent(d.joinPath(entry)); err != nil {
			return err
		}
	}
	if err := model.ValidateSubject("admin", spec.Admin); err != nil {
		return err
	}
	base := config.Config{
		ClusterID: rand.Text(), HostClock: spec.HostClock, WitnessSource: spec.WitnessSource, IndependentCallers: spec.IndependentCallers,
		MaxClockUncertainty: config.Duration(config.DefaultMaxClockUncertainty), Admins: []string{spec.Admin},
		ConfirmerCount: spec.ConfirmerCount,
	}
	for _, voter := range spec.Voters {
		if spec.ConfirmerCount > 0 && voter.Zone == "" {
			return fmt.Errorf("node %q has no zone, expected one for every node because confirmer_count is %d", voter.Name, spec.ConfirmerCount)
		}
	}
	nodes, err := generateNodes(base, spec.Voters, true)
	if err != nil {
		return err
	}

	// A failure in the staging directory leaves nothing that would block a second attempt.
	if err := durable.CreateMissingDirectories(string(d)); err != nil {
		return err
	}
	staging, err := os.MkdirTemp(string(d), ".staging-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	if len(spec.ServerNames) > 0 {
		entries = append(entries, serverNamesFileName)
		if err := config.WriteJSON(filepath.Join(staging, serverNamesFileName), serverNames{Default: spec.ServerNames}); err != nil {
			return err
		}
	}
	if err := Deployment(staging).writeCluster(nodes); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := durable.RenameFile(filepath.Join(staging, entry), d.joinPath(entry)); err != nil {
			return err
		}
	}
	return nil
}

func (d Deployment) writeCluster(nodes []generatedNode) error {
	base := nodes[0].config
	base.Node, base.Zone = "", ""
	base.PeerListen = ""
	base.GRPCListen = ""
	base.HTTPListen = ""
	if err := config.WriteJSON(d.joinPath(templateFileName), base); err != nil {
		return err
	}
	authority, err := pki.NewAuthority(pki.AuthorityNamePrefix + base.ClusterID)
	if err != nil {
		return err
	}
	if err := authority.Write(d.joinPath(caCertFileName), d.joinPath(caKeyFileName)); err != nil {
		return err
	}
	adminPrefix := filepath.Join(clientsDirectoryName, "admin")
	if _, err := d.IssueCredentials(base.Admins[0], DefaultCertificateLifetime, d.joinPath(adminPrefix)); err != nil {
		return err
	}
	description := config.Description{CAFile: caCertFileName, Admin: getCredentialFiles(adminPrefix)}
	for _, node := range nodes {
		directory := d.GetNodeDirectory(node.spec.Name)
		if err := d.writeNode(directory, node); err != nil {
			return err
		}
		if err := initializeDisk(filepath.Join(directory, dataDirectoryName), &node.config); err != nil {
			return err
		}
		description.Nodes = append(description.Nodes, node.spec.GetEndpoints())
	}
	return config.WriteJSON(d.GetDescriptionPath(), description)
}

// AddCheckReplica writes the directory of a check replica, with an empty data
// directory. The cluster admits it once its entry has been passed to PutNode.
func (d Deployment) AddCheckReplica(spec NodeSpec) error {
	base, err := d.loadTemplate()
	if err != nil {
		return err
	}
	nodes, err := generateNodes(base, []NodeSpec{spec}, false)
	if err != nil {
		return err
	}
	return d.writeNode(d.GetNodeDirectory(spec.Name), nodes[0])
}

// LoadNodeEntry returns how a node's configuration describes that node.
func (d Deployment) LoadNodeEntry(name string) (config.Node, error) {
	nodeConfig, err := config.Load(d.GetConfigPath(name))
	if err != nil {
		return config.Node{}, err
	}
	entry, _ := nodeConfig.FindNode(nodeConfig.Node)
	return entry, nil
}

// IssueCredentials writes a client certificate for subject to pathPrefix.crt and its key to pathPrefix.key.
func (d Deployment) IssueCredentials(
	subject string,
	lifetime time.Duration,
	pathPrefix string,
	groups ...string,
) (config.Credentials, error) {
	failure := model.ValidateSubject("subject", subject)
	for _, group := range groups {
		failure = cmp.Or(failure, model.ValidateSubject("group", group))
	}
	if failure != nil {
		return config.Credentials{}, failure
	}
	authority, err := d.loadAuthority()
	if err != nil {
		return config.Credentials{}, err
	}
	pair, err := authority.IssueClient(subject, lifetime, groups...)
	if err != nil {
		return config.Credentials{}, err
	}
	if err := durable.CreateMissingDirectories(filepath.Dir(pathPrefix)); err != nil {
		return config.Credentials{}, err
	}
	credentials := getCredentialFiles(pathPrefix)
	return credentials, pair.Write(credentials.CertFile, credentials.KeyFile)
}

// GetDescriptionPath returns the path of cluster.json.
func (d Deployment) GetDescriptionPath() string { return d.joinPath(config.DescriptionFileName) }

// GetCAPath returns the path of the file with the authorities that nodes and clients are to trust.
func (d Deployment) GetCAPath() string { return d.joinPath(caCertFileName) }

// GetClientsDirectory returns the directory that holds client certificates.
func (d Deployment) GetClientsDirectory() string { return d.joinPath(clientsDirectoryName) }

// GetNodeDirectory returns the directory to copy to a node's machine.
func (d Deployment) GetNodeDirectory(name string) string { return d.joinPath(nodesDirectoryName, name) }

// GetConfigPath returns the path of a node's configuration.
func (d Deployment) GetConfigPath(name string) string {
	return filepath.Join(d.GetNodeDirectory(name), configFileName)
}

func (d Deployment) joinPath(elements ...string) string {
	return filepath.Join(string(d), filepath.Join(elements...))
}

func (d Deployment) loadTemplate() (base config.Config, err error) {
	err = config.ReadJSON(d.joinPath(templateFileName), &base)
	return base, err
}

func (d Deployment) loadAuthority() (*pki.Authority, error) {
	return pki.LoadAuthority(d.GetCAPath(), d.joinPath(caKeyFileName))
}

func getCredentialFiles(pathPrefix string) config.Credentials {
	return config.Credentials{CertFile: pathPrefix + ".crt", KeyFile: pathPrefix + ".key"}
}

func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	switch {
	case err == nil:
		return fmt.Errorf("refusing to overwrite %s: %w", path, fs.ErrExist)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}
