package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"polaris.example/grantd/internal/config"
)

const (
	// foundedFileName marks a deployment whose cluster has started at least once.
	foundedFileName = "founded"
	// helmFileName marks a deployment whose nodes get further settings from the chart's values.
	helmFileName = "helm"
	// FoundingPeriod is how long the values of a new cluster permit founding it. Stored values must not do so after a loss of the volumes.
	FoundingPeriod = time.Hour
)

// certificateFileNames are the files of a node's directory besides its configuration, its private keys and its data.
var certificateFileNames = []string{caCertFileName, serverCertFileName}

// HelmValues is the value "deployment" of the chart in deploy/helm/grantd.
type HelmValues struct {
	// Nodes is in the order of the pods' ordinals.
	Nodes []HelmNode `json:"nodes"`
	// Description and Authorities are the cluster.json and the ca.crt of clients.
	Description config.Description `json:"description"`
	Authorities string             `json:"authorities"`
	// FoundingDeadline is empty, or the RFC 3339 time until which an empty volume becomes the disk of a founding voter.
	FoundingDeadline string `json:"foundingDeadline"`
}

// HelmNode is the public content of one node's directory. Every Kubernetes machine that runs any node can read it.
type HelmNode struct {
	Config config.Config     `json:"config"`
	Files  map[string]string `json:"files"`
	// KeysDigest identifies the result of ExportPodKeys that the node's pod must find on its volume.
	KeysDigest string `json:"keysDigest"`
}

// ExportHelmValues returns the values for the nodes RELEASE-0, RELEASE-1 and so on. foundingDeadline is zero unless the cluster is new.
func (d Deployment) ExportHelmValues(release string, foundingDeadline time.Time) (*HelmValues, error) {
	template, err := d.loadTemplate()
	if err != nil {
		return nil, err
	}
	values := &HelmValues{}
	if !foundingDeadline.IsZero() {
		if err := checkAbsent(d.joinPath(foundedFileName)); errors.Is(err, fs.ErrExist) {
			return nil, fmt.Errorf("the cluster of %s is already founded; omit --new-cluster, and recover lost volumes from a backup", d)
		} else if err != nil {
			return nil, err
		}
		values.FoundingDeadline = foundingDeadline.UTC().Format(time.RFC3339)
	}
	authorities, err := os.ReadFile(d.GetCAPath())
	if err := errors.Join(err, config.ReadJSON(d.GetDescriptionPath(), &values.Description)); err != nil {
		return nil, err
	}
	values.Authorities, values.Description.CAFile, values.Description.Admin = string(authorities), caCertFileName, config.Credentials{}
	podNamePattern := regexp.MustCompile(`^` + regexp.QuoteMeta(strings.ToValidUTF8(release, "")) + `-\d+$`)
	for _, entry := range template.Nodes {
		if !podNamePattern.MatchString(entry.Name) {
			continue
		}
		node, err := d.exportHelmNode(fmt.Sprintf("%s-%d", release, len(values.Nodes)), &template)
		if err != nil {
			return nil, err
		}
		values.Nodes = append(values.Nodes, node)
	}
	if len(values.Nodes) == 0 {
		return nil, fmt.Errorf(
			"%s has no node of the release %q, expected nodes with the names of its pods: %[2]s-0, %[2]s-1 and so on",
			d,
			release,
		)
	}
	if checkAbsent(d.joinPath(helmFileName)) == nil {
		return values, config.ReplaceFile(d.joinPath(helmFileName), nil, 0o644)
	}
	return values, nil
}

// exportHelmNode takes what all nodes share from the template and the deployment, because only those are kept current.
func (d Deployment) exportHelmNode(name string, template *config.Config) (HelmNode, error) {
	node := HelmNode{
		Config: config.Config{MaxClockUncertainty: config.Duration(config.DefaultMaxClockUncertainty)},
		Files:  map[string]string{},
	}
	entry, found := template.FindNode(name)
	if !found {
		return node, fmt.Errorf("%s has no node %q, expected consecutive numbers from 0", d, name)
	}
	if !strings.HasSuffix(entry.GRPCAddress, fmt.Sprint(":", DefaultPort)) {
		return node, fmt.Errorf("node %q has the address %q, expected the chart's port %d", name, entry.GRPCAddress, DefaultPort)
	}
	if err := config.ReadJSON(d.GetConfigPath(name), &node.Config); err != nil {
		return node, err
	}
	node.Config.ClusterID, node.Config.Nodes, node.Config.TrustRecord = template.ClusterID, template.Nodes, template.TrustRecord
	for _, fileName := range certificateFileNames {
		path := filepath.Join(d.GetNodeDirectory(name), fileName)
		if fileName == caCertFileName {
			path = d.GetNodeCAPath()
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return node, err
		}
		node.Files[fileName] = string(content)
	}
	keys, err := d.ExportPodKeys(name)
	node.KeysDigest = getKeysDigest(keys)
	return node, err
}

// CheckNotFounded returns an error after MarkFounded. An empty Deployment has no record, and passes.
func (d Deployment) CheckNotFounded() error {
	if d == "" {
		return nil
	}
	path := d.joinPath(foundedFileName)
	if err := checkAbsent(path); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return fmt.Errorf("no disk has a history, but %s shows that this cluster was already founded, so a confirmation would replace it by "+
		"an empty one; attach the current disks, or restore a backup; "+
		"only if the cluster has never served, delete that file and repeat the command", path)
}

// MarkFounded makes CheckNotFounded fail, and ExportHelmValues refuse to found the cluster again.
// It ignores a client's copy of the description.
func (d Deployment) MarkFounded() error {
	if !d.HasTemplate() {
		return nil
	}
	return config.ReplaceFile(d.joinPath(foundedFileName), nil, 0o644)
}
