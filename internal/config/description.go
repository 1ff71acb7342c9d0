package config

import (
	"fmt"
	"path/filepath"
)

// DescriptionFileName is the name of the description in a deployment or dev cluster directory.
const DescriptionFileName = "cluster.json"

// Description tells a client how to reach a cluster.
type Description struct {
	CAFile string          `json:"ca_file"`
	Admin  Credentials     `json:"admin"`
	Nodes  []NodeEndpoints `json:"nodes"`
}

// Credentials names the PEM files of a client certificate and its private key.
type Credentials struct {
	CertFile string `json:"cert_file"`
	KeyFile  string `json:"key_file"`
}

// NodeEndpoints holds the client addresses of one node.
type NodeEndpoints struct {
	Name        string `json:"name"`
	Site        string `json:"site"`
	HTTPURL     string `json:"http_url"`
	GRPCAddress string `json:"grpc_address"`

	// The remaining fields are set only in a dev cluster. The maps are keyed by
	// the client's site, and their addresses add the delay from that site.
	DataDirectory     string            `json:"data_directory,omitempty"`
	ConsoleAddress    string            `json:"console_address,omitempty"`
	GRPCAddressBySite map[string]string `json:"grpc_address_by_site,omitempty"`
	HTTPURLBySite     map[string]string `json:"http_url_by_site,omitempty"`
}

// LoadDescription reads a cluster description and resolves its relative paths.
func LoadDescription(path string) (*Description, error) {
	description := &Description{}
	if err := ReadJSON(path, description); err != nil {
		return nil, err
	}
	if len(description.Nodes) == 0 {
		return nil, fmt.Errorf("%s: nodes is empty, expected at least one", path)
	}
	for _, field := range []*string{&description.CAFile, &description.Admin.CertFile, &description.Admin.KeyFile} {
		resolvePath(filepath.Dir(path), field)
	}
	return description, nil
}

// GetGRPCAddress returns the address that a client at site dials.
func (n NodeEndpoints) GetGRPCAddress(site string) string {
	if address, found := n.GRPCAddressBySite[site]; found {
		return address
	}
	return n.GRPCAddress
}
