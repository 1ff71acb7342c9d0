package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"polaris.example/grantd/internal/config"
)

// serverNamesFileName exists only if a command was given further server names.
const serverNamesFileName = "server-names.json"

// serverNames holds the names that server certificates have in addition to their node's host.
type serverNames struct {
	// Default applies to each node that ByNode lacks.
	Default []string            `json:"default,omitempty"`
	ByNode  map[string][]string `json:"by_node,omitempty"`
}

func validateServerNames(names []string) error {
	for _, name := range names {
		if !isValidHost(name) {
			return fmt.Errorf("a server name is %q, expected a DNS name or an IP address, without a port", name)
		}
	}
	return nil
}

// writeServerCertificate writes a new key and certificate for the node of spec to directory.
// If spec has server names, it records them for the node's later certificates.
func (d Deployment) writeServerCertificate(directory string, spec NodeSpec) error {
	path, names := d.joinPath(serverNamesFileName), serverNames{ByNode: map[string][]string{}}
	if err := config.ReadJSON(path, &names); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if spec.ServerNames != nil {
		names.ByNode[spec.Name] = spec.ServerNames
	}
	selected, isListed := names.ByNode[spec.Name]
	if !isListed {
		selected = names.Default
	}
	authority, err := d.loadAuthority()
	if err := errors.Join(err, validateServerNames(selected)); err != nil {
		return err
	}
	server, err := authority.IssueServer(append([]string{spec.Host}, selected...)...)
	if err == nil && spec.ServerNames != nil {
		err = config.WriteJSON(path, names)
	}
	if err != nil {
		return err
	}
	return server.Write(filepath.Join(directory, serverCertFileName), filepath.Join(directory, serverKeyFileName))
}
