package admin

import (
	"path/filepath"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/deployment"
)

func TestRetireKeysKeepsTheServerKeysOfANodeThatDoesNotAnswer(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		addTrustRecord(status)
		status.Node = "b1"
	})
	result, err := cluster.RetireNodeKeys(t.Context(), NodeRequest{Name: "a1"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "count of retirements", len(replica.serverKeys.Load().GetRetirements()), 0)
	testutil.RequireEqual(t, "presence of the note", strings.Contains(strings.Join(result.Notes, ""), "no server key is retired"), true)
}

func TestFurtherServerCertificateRetiresTheKeyThatTheRecordWouldForget(t *testing.T) {
	for _, subcommand := range []string{"move", "rotate"} {
		cluster, replica := startFakeCluster(t, addTrustRecord)
		machine := replica.status.TrustRecord.Machines[0]
		for number := len(machine.ServerKeys); number < trust.MaxServerKeyCount; number++ {
			machine.ServerKeys = append(machine.ServerKeys, []byte{byte(number)})
		}
		request, outputDirectory := NodeRequest{Name: "a1"}, filepath.Join(t.TempDir(), "output")
		var err error
		if subcommand == "move" {
			_, err = runNodeChange(t, cluster, subcommand, request, outputDirectory)
		} else {
			_, err = cluster.RotateNode(t.Context(), request, deployment.Rotation{Certificate: true}, outputDirectory)
		}
		testutil.RequireNoError(t, err)
		sent := &pb.TrustRecord{Retirements: replica.serverKeys.Load().GetRetirements()}
		testutil.RequireEqual(t, "the old key is retired", trust.IsServerKeyRetired(sent, []byte("old")), true)
		testutil.RequireEqual(t, "the presented key is retired", trust.IsServerKeyRetired(sent, replica.status.ServerKey), false)
	}
}

func TestRetirementIncludesOnlyTheEarlierOnesThatTheAuthorityHasSigned(t *testing.T) {
	cluster, replica := startFakeCluster(t, addTrustRecord)
	record := replica.status.TrustRecord
	for number := range minMergedRetirementCount {
		signed, err := cluster.Files.SignRetirements([][]byte{{byte(number)}})
		testutil.RequireNoError(t, err)
		record.Retirements = append(record.Retirements, signed...)
	}
	record.Retirements[0].KeyFingerprints = [][]byte{[]byte("forged")}
	_, err := runNodeChange(t, cluster, "remove", NodeRequest{Name: "a1"}, "")
	testutil.RequireNoError(t, err)
	sent := &pb.TrustRecord{Retirements: replica.serverKeys.Load().GetRetirements()}
	for index, earlier := range record.Retirements {
		testutil.RequireEqual(t, "the earlier retirement is included", trust.HasRetirement(sent, earlier), index > 0)
	}
}
