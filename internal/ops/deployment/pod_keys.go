package deployment

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"polaris.example/grantd/internal/config"
)

// All pods of the chart share one template, so a machine that runs one of them can read every Secret that any of them uses.
// Only the volume belongs to one pod. A node's private keys therefore go to its volume, in a file that is named after
// their digest, and the Secret has only that digest. Keys can thus be stored before the update that selects them.
const (
	// keysDigestFileName is the suffix of the key of HelmNode.KeysDigest in the chart's Secret.
	keysDigestFileName = "keys-digest"
	maxPodKeysSize     = 64 << 10
)

// ErrPodKeysMissing means that a pod's volume lacks the private keys that the chart's Secret identifies.
var ErrPodKeysMissing = errors.New("the volume lacks the node's current private keys")

var privateKeyFileNames = []string{serverKeyFileName, peerKeyFileName, witnessKeyFileName}

// ExportPodKeys returns the private keys of the node name, as a JSON object from file name to content.
func (d Deployment) ExportPodKeys(name string) ([]byte, error) {
	contentByName := map[string]string{}
	for _, fileName := range privateKeyFileNames {
		content, err := os.ReadFile(filepath.Join(d.GetNodeDirectory(name), fileName))
		if err != nil {
			return nil, err
		}
		contentByName[fileName] = string(content)
	}
	return json.Marshal(contentByName)
}

// StorePodKeys reads a result of ExportPodKeys from input, and writes it to the volume at volumeDirectory.
func StorePodKeys(input io.Reader, volumeDirectory string) error {
	contentByName, err := decodePodKeys(input)
	if err != nil {
		return err
	}
	keys, err := json.Marshal(contentByName)
	if err != nil {
		return err
	}
	return config.ReplaceFile(getPodKeysPath(volumeDirectory, getKeysDigest(keys)), keys, 0o600)
}

// copyPodKeys writes the private keys that the Secret identifies for the node name to outputDirectory.
func copyPodKeys(name, secretDirectory, volumeDirectory, outputDirectory string) error {
	digest, err := os.ReadFile(filepath.Join(secretDirectory, name+"."+keysDigestFileName))
	if err != nil {
		return err
	}
	keys, err := os.ReadFile(getPodKeysPath(volumeDirectory, string(digest)))
	if errors.Is(err, fs.ErrNotExist) || err == nil && getKeysDigest(keys) != string(digest) {
		return ErrPodKeysMissing
	} else if err != nil {
		return err
	}
	contentByName, err := decodePodKeys(bytes.NewReader(keys))
	if err != nil {
		return err
	}
	for _, fileName := range privateKeyFileNames {
		if err := config.ReplaceFile(filepath.Join(outputDirectory, fileName), []byte(contentByName[fileName]), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func decodePodKeys(input io.Reader) (contentByName map[string]string, _ error) {
	if err := json.NewDecoder(io.LimitReader(input, maxPodKeysSize)).Decode(&contentByName); err != nil {
		return nil, fmt.Errorf("the input is not the output of `grantd helm-values --private-keys`: %w", err)
	}
	for _, fileName := range privateKeyFileNames {
		if contentByName[fileName] == "" {
			return nil, fmt.Errorf("the input lacks %s, expected the output of `grantd helm-values --private-keys`", fileName)
		}
	}
	return contentByName, nil
}

func getKeysDigest(keys []byte) string { return fmt.Sprintf("%x", sha256.Sum256(keys)) }

func getPodKeysPath(volumeDirectory, digest string) string {
	return filepath.Join(volumeDirectory, "keys-"+digest+".json")
}
