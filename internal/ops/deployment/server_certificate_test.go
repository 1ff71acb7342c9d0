package deployment

import (
	"path/filepath"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/pki"
)

func TestHostMustIdentifyOneMachine(t *testing.T) {
	for address, expected := range map[string]bool{
		"10.0.1.1": true, "[fd00::1]:7000": true, "a1": true, "a1.grantd.test.": true, "a1.grantd.test.:7000": true,
		"0.0.0.0": false, "0.0.0.0:7400": false, "[::]:7400": false, "::": false, "0": false, "10.0.1": false, "224.0.0.1": false,
		".": false, "a1..": false, "": false,
	} {
		_, err := NewNodeSpec("a1", "a", address)
		testutil.RequireEqual(t, "NewNodeSpec accepts "+address, err == nil, expected)
	}
}

func TestEveryCertificateOfANodeKeepsItsServerNames(t *testing.T) {
	spec := Spec{HostClock: config.HostClockMayFreeze, WitnessSource: config.WitnessSourceKernel, Admin: DefaultAdmin}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1", "r1"} {
		node, err := NewNodeSpec(name, name[:1], name+".test.")
		testutil.RequireNoError(t, err)
		spec.Voters = append(spec.Voters, node)
	}
	d, a1, r1 := Deployment(t.TempDir()), spec.Voters[0], spec.Voters[5]
	spec.Voters, spec.ServerNames = spec.Voters[:5], []string{"shared.test"}
	requireNames := func(err error, directory, expected string) {
		t.Helper()
		testutil.RequireNoError(t, err)
		chain, err := pki.LoadCertificates(filepath.Join(directory, serverCertFileName))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the DNS names", strings.Join(chain[0].DNSNames, " "), expected)
	}
	requireNames(d.Create(spec), d.GetNodeDirectory("a1"), "grantd a1.test shared.test")
	testutil.RequireEqual(t, "the peer address", a1.GetPeerAddress(), "a1.test.:7402")

	renamed := a1
	renamed.ServerNames = []string{"https://east.test"}
	testutil.RequireEqual(t, "a URL is accepted as a name", d.WriteMove(renamed, d.joinPath("moved")) == nil, false)
	renamed.ServerNames = []string{"east.test"}
	requireNames(d.WriteMove(renamed, d.joinPath("moved")), d.joinPath("moved"), "grantd a1.test east.test")
	err := d.WriteRotation(&pb.Node{}, a1, Rotation{Certificate: true}, d.joinPath("rotated"))
	requireNames(err, d.joinPath("rotated"), "grantd a1.test east.test")
	_, err = d.WriteReplacement(a1, d.joinPath("replaced"))
	requireNames(err, d.joinPath("replaced"), "grantd a1.test east.test")
	requireNames(d.AddCheckReplica(r1), d.GetNodeDirectory("r1"), "grantd r1.test shared.test")
}
