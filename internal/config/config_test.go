package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func newValidConfig() *Config {
	config := &Config{
		ClusterID: "cluster", Node: "a1", HostClock: HostClockContinuous, MaxClockUncertainty: Duration(DefaultMaxClockUncertainty),
		DataDirectory: "data", WitnessSocket: "/run/witness.sock", WitnessSource: WitnessSourceKernel,
		WitnessKeyFile: "witness.key", PeerKeyFile: "peer.key", CAFile: "ca.crt", ServerCertFile: "server.crt", ServerKeyFile: "server.key",
		PeerListen: ":7402", GRPCListen: ":7400", HTTPListen: ":7401", Admins: []string{"user:admin"},
	}
	for index, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		config.Nodes = append(config.Nodes, Node{
			Name: name, Site: name[:1], Voter: true,
			PeerAddress: name + ":7402", GRPCAddress: name + ":7400", HTTPURL: "https://" + name + ":7401",
			PeerKey: bytes.Repeat([]byte{byte(index)}, 32), WitnessKey: bytes.Repeat([]byte{byte(100 + index)}, 32),
		})
	}
	return config
}

// loadEdited writes config, passes the text of the file through edit, and loads it.
func loadEdited(t *testing.T, path string, config *Config, edit func(string) string) (*Config, error) {
	t.Helper()
	if err := WriteJSON(path, config); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(edit(string(text))), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadResolvesPathsAndAcceptsEditorArtifacts(t *testing.T) {
	directory := t.TempDir()
	actual, err := loadEdited(t, filepath.Join(directory, "config.json"), newValidConfig(), func(text string) string {
		text = strings.Replace(text, `"max_clock_uncertainty": "500ms",`, "", 1)
		return byteOrderMark + strings.ReplaceAll(text, "\n", "\r\n")
	})
	if err != nil {
		t.Fatal(err)
	}
	expected := newValidConfig()
	for _, path := range []*string{
		&expected.DataDirectory, &expected.WitnessKeyFile, &expected.PeerKeyFile, &expected.CAFile, &expected.ServerCertFile,
		&expected.ServerKeyFile,
	} {
		*path = filepath.Join(directory, *path)
	}
	if expected.EncodedSettings, err = expected.encodeSettings(); err != nil {
		t.Fatal(err)
	}
	expected.SavedMarkFile = strings.TrimSuffix(expected.WitnessSocket, ".sock") + ".mark"
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("loaded %+v, expected %+v", actual, expected)
	}
}

func TestLoadNamesTheCauseOfMalformedFiles(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"disable_leases"`, `"disable_lease"`, `unknown field "disable_lease"`},
		{`"node": "a1",`, `"node": "a1"`, "config.json:4: invalid character"},
		{`"500ms"`, `"half a second"`, `invalid duration "half a second"`},
		{"\n}\n", "\n}\n{}", "unexpected data"},
	} {
		_, err := loadEdited(t, filepath.Join(t.TempDir(), "config.json"), newValidConfig(), func(text string) string {
			return strings.Replace(text, test.old, test.replacement, 1)
		})
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("with %q: error %v, expected one with %q", test.replacement, err, test.expected)
		}
	}
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		`host_clock is ""`:               func(c *Config) { c.HostClock = "" },
		`witness_source is "ntp"`:        func(c *Config) { c.WitnessSource = "ntp" },
		`cluster_id is required`:         func(c *Config) { c.ClusterID = "" },
		`data_directory is required`:     func(c *Config) { c.DataDirectory = "" },
		`node "d1" is not an element`:    func(c *Config) { c.Node = "d1" },
		`admins is empty`:                func(c *Config) { c.Admins = nil },
		`max_clock_uncertainty is 0s`:    func(c *Config) { c.MaxClockUncertainty = 0 },
		`grpc_listen is ":70000"`:        func(c *Config) { c.GRPCListen = ":70000" },
		`peer_address_overrides["a2"]`:   func(c *Config) { c.PeerAddressOverrides = map[string]string{"a2": "host"} },
		`has 4 voters`:                   func(c *Config) { c.Nodes[4].Voter = false },
		`site "a" has 3 voters`:          func(c *Config) { c.Nodes[4].Site = "a" },
		`name is "../a2"`:                func(c *Config) { c.Nodes[1].Name = "../a2" },
		`name a1 is already used`:        func(c *Config) { c.Nodes[1].Name = "a1" },
		`address a1:7400 is already`:     func(c *Config) { c.Nodes[1].PeerAddress = c.Nodes[0].GRPCAddress },
		`key 6464`:                       func(c *Config) { c.Nodes[1].WitnessKey = c.Nodes[0].WitnessKey },
		`peer_key has 3 bytes`:           func(c *Config) { c.Nodes[1].PeerKey = []byte{1, 2, 3} },
		`http_url is "http://host:7401"`: func(c *Config) { c.Nodes[1].HTTPURL = "http://host:7401" },
	} {
		config := newValidConfig()
		edit(config)
		if err := config.Validate(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error %v, expected one with %q", err, expected)
		}
	}
}

const byteOrderMark = "\ufeff"
