package storage_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// The log entries and audit records that writeFormat2History adds.
const format2EntryCount, format2RecordCount = 27, 26

var (
	frozenAuthority    = bytes.Repeat([]byte{0xca}, sha256.Size)
	frozenAcceptedTime = frozenTime.Add(time.Minute)
)

func newFrozenRetirement() *pb.Write {
	return &pb.Write{Operation: &pb.Write_RetireAuthority{RetireAuthority: &pb.RetireAuthorityRequest{
		OperationId: newFrozenOperationID(100), KeyFingerprint: hex.EncodeToString(frozenAuthority),
	}}}
}

// raiseFrozenFormat commits and applies the entry that raises the cluster format.
func raiseFrozenFormat(t *testing.T, disk *storage.Disk, format migration.Format) {
	metadata := disk.GetMetadata()
	metadata.Commit++
	raise := newEntry(metadata.Commit, 1, storage.EncodeEntryData(&wire.LogEntry{ClusterFormat: uint32(format)}))
	_, err := disk.Save(metadata, []*raftpb.Entry{raise}, true)
	testutil.RequireNoError(t, err)
	_, err = disk.ApplyCommitted()
	testutil.RequireNoError(t, err)
}

// writeFormat2History raises the cluster format to 2, and runs the writes that need it.
func writeFormat2History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, migration.Format2)
	writeFrozenGroups(t, disk)
	writeFrozenWorkflow(t, disk)
	writeFrozenQuota(t, disk)
	runFrozenWrite(t, disk, "admin", newFrozenRetirement())
	runFrozenWrite(t, disk, "admin", &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: &pb.AcceptTimeRequest{
		OperationId: newFrozenOperationID(101), Time: frozenAcceptedTime.ToProto(),
	}}})
}

func verifyFormat2State(t *testing.T, disk *storage.Disk) {
	verifyFrozenGroups(t, disk)
	summary := disk.GetMachine().GetSummary()
	testutil.RequireEqual(t, "authority is retired", summary.Access.IsAuthorityRetired(frozenAuthority), true)
	testutil.RequireEqual(t, "accepted time", summary.AcceptedTime, frozenAcceptedTime)
	verifyFrozenQuota(t, disk)
	verifyFrozenWorkflow(t, disk)
	retry := runFrozenWrite(t, disk, "admin", newFrozenRetirement())
	testutil.RequireEqual(t, "stored removal matched", retry.GetRemoval().GetMatched(), true)
}

// writeFrozenQuota leaves a limit, a charged delegation and a revocation that awaits its purge.
func writeFrozenQuota(t *testing.T, disk *storage.Disk) {
	runFrozenWrite(t, disk, "admin", &pb.Write{Operation: &pb.Write_SetQuota{SetQuota: &pb.SetQuotaRequest{
		OperationId: newFrozenOperationID(200), Subject: "delegator", Limit: &pb.QuotaAmount{GrantCount: 4},
	}}})
	parent := runFrozenWrite(t, disk, "admin", &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: newFrozenOperationID(201), Subject: "delegator", Resource: "quota", Actions: []string{"read"},
		Ttl: durationpb.New(time.Hour), DelegationDepth: 1,
	}}}).Grant
	runFrozenWrite(t, disk, "delegator", &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
		OperationId: newFrozenOperationID(202), ParentGrantId: parent.GrantId, Subject: "delegate", Resource: "quota", Actions: parent.Actions,
	}}})
	runFrozenWrite(t, disk, "admin", &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{
		OperationId: newFrozenOperationID(203), GrantId: parent.GrantId,
	}}})
}

func verifyFrozenQuota(t *testing.T, disk *storage.Disk) {
	reader, err := disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	response, err := reader.ListQuotas(&wire.Caller{Subject: "delegator"}, &pb.ListQuotasRequest{Subject: "delegator"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "utilization of the quota", response.Quotas[0].Utilization, 0.25)
}
