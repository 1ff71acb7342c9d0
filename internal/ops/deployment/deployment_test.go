package deployment

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/pki"
)

func newTestSpec() Spec {
	spec := Spec{HostClock: config.HostClockMayFreeze, WitnessSource: config.WitnessSourceKernel, Admin: DefaultAdmin}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		spec.Voters = append(spec.Voters, newTestNode(name, name[:1]))
	}
	return spec
}

func newTestNode(name, site string) NodeSpec {
	return NodeSpec{Name: name, Site: site, Host: name + ".polaris.example", GRPCPort: 1, HTTPPort: 2, PeerPort: 3}
}

func createTestDeployment(t *testing.T) Deployment {
	t.Helper()
	files := Deployment(t.TempDir())
	if err := files.Create(newTestSpec()); err != nil {
		t.Fatal(err)
	}
	return files
}

// loadMovedNode moves a node's directory elsewhere and checks that it is complete and consistent there.
func loadMovedNode(t *testing.T, files Deployment, name string) *config.Config {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "moved")
	if err := os.Rename(files.GetNodeDirectory(name), directory); err != nil {
		t.Fatal(err)
	}
	nodeConfig, err := config.Load(filepath.Join(directory, configFileName))
	if err != nil {
		t.Fatal(err)
	}
	entry, _ := nodeConfig.FindNode(name)
	for path, publicKey := range map[string]ed25519.PublicKey{
		nodeConfig.PeerKeyFile: entry.PeerKey, nodeConfig.WitnessKeyFile: entry.WitnessKey,
	} {
		if key, err := pki.LoadEd25519Key(path); err != nil || !publicKey.Equal(key.Public()) {
			t.Errorf("%s does not match the public key in the configuration: %v", path, err)
		}
	}
	server, err := tls.LoadX509KeyPair(nodeConfig.ServerCertFile, nodeConfig.ServerKeyFile)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(
		server.Leaf.VerifyHostname(name+".polaris.example"),
		checkAbsent(filepath.Join(directory, caKeyFileName)),
	); err != nil {
		t.Error(err)
	}
	if nodeConfig.Node != name || nodeConfig.PeerListen != ":3" {
		t.Errorf("node is %q and peer_listen is %q, expected %q and \":3\"", nodeConfig.Node, nodeConfig.PeerListen, name)
	}
	if stores, err := os.ReadDir(nodeConfig.DataDirectory); err != nil || (len(stores) > 0) != entry.Voter {
		t.Errorf("the data directory holds %v, %v; expected data exactly for a voter", stores, err)
	}
	return nodeConfig
}

func TestNodeDirectoriesAreSelfContained(t *testing.T) {
	files := createTestDeployment(t)
	if err := files.AddCheckReplica(newTestNode("r1", "a")); err != nil {
		t.Fatal(err)
	}
	checkReplica := loadMovedNode(t, files, "r1")
	for _, spec := range newTestSpec().Voters {
		voter := loadMovedNode(t, files, spec.Name)
		if fmt.Sprint(voter.ClusterID, voter.Nodes) != fmt.Sprint(checkReplica.ClusterID, checkReplica.Nodes[:len(voter.Nodes)]) {
			t.Errorf("%s and r1 describe different clusters", spec.Name)
		}
	}
}

func TestNothingIsOverwritten(t *testing.T) {
	files := createTestDeployment(t)
	if err := files.Create(newTestSpec()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second Create returned %v, expected fs.ErrExist", err)
	}
	if err := files.AddCheckReplica(newTestNode("a1", "a")); err == nil {
		t.Error("AddCheckReplica accepted the name of a voter")
	}
	if _, err := files.IssueCredentials(
		"user:bob",
		DefaultCertificateLifetime,
		filepath.Join(files.GetClientsDirectory(), "admin"),
	); !errors.Is(
		err,
		fs.ErrExist,
	) {
		t.Errorf("IssueCredentials returned %v, expected fs.ErrExist", err)
	}
	description, err := config.LoadDescription(files.GetDescriptionPath())
	if err != nil {
		t.Fatal(err)
	}
	admin, err := tls.LoadX509KeyPair(description.Admin.CertFile, description.Admin.KeyFile)
	if err != nil || admin.Leaf.Subject.CommonName != DefaultAdmin {
		t.Errorf("the admin certificate was changed: %v", err)
	}
	loadMovedNode(t, files, "a1")
}

func TestInvalidSpecWritesNothing(t *testing.T) {
	for expected, edit := range map[string]func(*Spec){
		`site "a" has 3 voters`: func(s *Spec) { s.Voters[4].Site = "a" },
		`has 4 voters`:          func(s *Spec) { s.Voters = s.Voters[:4] },
		`host_clock is ""`:      func(s *Spec) { s.HostClock = "" },
		`name is "../a1"`:       func(s *Spec) { s.Voters[0].Name = "../a1" },
		`admin`:                 func(s *Spec) { s.Admin = "" },
	} {
		spec := newTestSpec()
		edit(&spec)
		directory := filepath.Join(t.TempDir(), "output")
		if err := Deployment(directory).Create(spec); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error %v, expected one with %q", err, expected)
		}
		if err := checkAbsent(directory); err != nil {
			t.Error(err)
		}
	}
}

func TestNewNodeSpecParsesAddresses(t *testing.T) {
	for address, expected := range map[string]string{
		"a1.example":       "a1.example:7400",
		"10.0.0.1:9000":    "10.0.0.1:9000",
		"2001:db8::1":      "[2001:db8::1]:7400",
		"[2001:db8::1]:90": "[2001:db8::1]:90",
		"https://a1":       "",
		"a1:65534":         "",
		"":                 "",
	} {
		spec, err := NewNodeSpec("a1", "a", address)
		if (err != nil) != (expected == "") || (err == nil && spec.GetEndpoints().GRPCAddress != expected) {
			t.Errorf("address %q: %+v, %v; expected the gRPC address %q", address, spec, err, expected)
		}
	}
}
