package backup

import (
	"bytes"
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
)

// recordChange writes a change of the trust record into the deployment's template, as a node command does, and returns that file.
func (v *testVoter) recordChange(change func(next *pb.TrustRecord)) (templatePath string) {
	next := trust.BeginGeneration(v.disk.GetMachine().GetSummary().Trust)
	change(next)
	testutil.RequireNoError(v, v.files.RecordNodes(v.settings.ClusterID, next.Nodes, next))
	return filepath.Join(string(v.files), "template.json")
}

func TestRestoreKeepsTheRetirementsOfTheNodesFile(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	backupPath := v.createOnlineBackup()
	retirement := &pb.ServerKeyRetirement{KeyFingerprints: [][]byte{bytes.Repeat([]byte{1}, 32)}, Signature: []byte("signed")}
	templatePath := v.recordChange(func(next *pb.TrustRecord) { trust.RetireServerKeys(next, []*pb.ServerKeyRetirement{retirement}, true) })
	var archives []string
	// The second restore finds the record of an earlier cluster in the file, and the third repeats the second from its log.
	for _, clusterID := range []string{"first", "second", "third"} {
		oldDirectory := v.loseDisk()
		if clusterID == "third" {
			archives = []string{oldDirectory}
		}
		options := v.newRestoreOptions(clusterID, backupPath, archives...)
		options.NodesFrom = templatePath
		report := v.restoreAndResume(options)
		summary := v.disk.GetMachine().GetSummary()
		testutil.RequireEqual(t, "retirements", len(summary.Trust.Retirements), 1)
		testutil.RequireEqual(t, "the retirement is kept", proto.Equal(summary.Trust.Retirements[0], retirement), true)
		testutil.RequireEqual(t, "entries were applied", report.Log.AppliedEntryCount > 0, archives != nil)
		v.updateArchives()
		testutil.RequireNoError(t, config.UpdateFile(templatePath, func(file *config.Config) error {
			file.ClusterID = clusterID
			return nil
		}))
	}
}

func TestBackupIsTrustedUntilTheKeyOfItsSignerIsRetired(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	input, newKey := Input{BackupPath: v.createOnlineBackup()}, bytes.Repeat([]byte{1}, ed25519.PublicKeySize)
	templatePath := v.recordChange(func(next *pb.TrustRecord) {
		node := trust.FindNode(next, v.name)
		node.PeerKeys = append(node.PeerKeys, newKey)
	})
	_, err := Verify(input, templatePath)
	testutil.RequireNoError(t, err)

	// A key that an operator has written into the file replaces all keys of the record.
	testutil.RequireNoError(t, config.UpdateFile(templatePath, func(file *config.Config) error {
		file.Nodes[0].PeerKey = bytes.Repeat([]byte{2}, ed25519.PublicKeySize)
		return nil
	}))
	_, err = Verify(input, templatePath)
	requireErrorText(t, err, "may be forged")

	v.recordChange(func(next *pb.TrustRecord) { trust.FindNode(next, v.name).PeerKeys = [][]byte{newKey} })
	_, err = Verify(input, templatePath)
	requireErrorText(t, err, "may be forged")
}
