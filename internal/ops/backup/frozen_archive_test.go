package backup

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// A frozen archive is a directory of Follow, with these files beside it.
const (
	// frozenSummaryName has a frozenSummary.
	frozenSummaryName = "summary.json"
	// frozenExportName is the voter's export of its audit log.
	frozenExportName = "audit.jsonl"
)

// frozenSummary describes the voter that wrote a frozen archive.
type frozenSummary struct {
	SignerKey []byte           `json:"signer_key"`
	State     StateDescription `json:"state"`
}

func getFrozenArchivePath(format migration.Format) string {
	return fmt.Sprintf("testdata/format-%d-archive", format)
}

// promoteAndReduce makes c2 the sixth voter, and then reduces the membership by site a.
func (v *testVoter) promoteAndReduce() {
	nodes := v.disk.GetMachine().GetSummary().Nodes
	promoted := proto.CloneOf(nodes[slices.IndexFunc(nodes, func(node *pb.Node) bool { return node.Name == "c2" })])
	promoted.Voter = true
	v.advanceTime(time.Second)
	result := v.applyWrite(statetest.NewCaller("admin"), v.builder.NewPutNode(promoted))
	statetest.RequireReason(v, apierror.FromProto(result.Error), statetest.Succeeded)
	for _, roles := range []map[string]wire.Member_Role{
		{"c2": wire.Member_PROMOTING},
		{"a1": wire.Member_DEMOTING, "a2": wire.Member_DEMOTING},
		{"a1": wire.Member_STANDBY, "a2": wire.Member_STANDBY},
	} {
		entry := v.builder.NewEntry(nil)
		entry.MembershipChange = &wire.MembershipChange{PreviousIndex: v.disk.GetMachine().GetSummary().Membership.Index}
		for index, node := range nodes {
			member := &wire.Member{RaftId: uint64(index + 1), Node: node.Name, Role: max(roles[node.Name], wire.Member_VOTER)}
			entry.MembershipChange.Members = append(entry.MembershipChange.Members, member)
		}
		v.commitEntry(entry)
	}
}

func (v *testVoter) exportAudit() []byte {
	reader, err := v.disk.GetMachine().NewReader()
	testutil.RequireNoError(v, err)
	defer reader.Close()
	page, err := reader.ExportAudit(statetest.NewCaller("admin"), &pb.ExportAuditRequest{})
	testutil.RequireNoError(v, err)
	var export bytes.Buffer
	for _, record := range page.Records {
		testutil.RequireNoError(v, audit.WriteRecord(&export, record))
	}
	return export.Bytes()
}

// TestGenerateFrozenArchive is a generator; see docs/contributing/formats.md. The backup precedes every write.
func TestGenerateFrozenArchive(t *testing.T) {
	if !*generateFixture {
		t.Skip("needs -generate-fixture")
	}
	v, directory := newTestVoter(t, 1), getFrozenArchivePath(migration.LatestFormat)
	testutil.RequireNoError(t, os.Mkdir(directory, 0o755))
	v.followOnce(directory)
	statetest.WriteFormat5History(func(caller, format string, arguments ...any) *pb.WriteResult {
		v.builder.Now = v.builder.Now.Add(time.Second)
		result := v.applyWrite(statetest.NewCaller(caller), v.builder.ParseWrite(format, arguments...))
		statetest.RequireReason(t, apierror.FromProto(result.Error), statetest.Succeeded)
		return result
	})
	v.promoteAndReduce()
	v.advanceTime(11 * time.Minute)
	v.followOnce(directory)

	description, err := describeState(v.disk)
	testutil.RequireNoError(t, err)
	summary := frozenSummary{SignerKey: v.archiver.GetSigner().GetPublicKey(), State: description}
	testutil.RequireNoError(t, config.WriteJSON(filepath.Join(directory, frozenSummaryName), summary))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, frozenExportName), v.exportAudit(), 0o600))
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "follow.lock")))
}

// If this test fails, fix the program: the fixtures stand for the archives of users.
func TestFrozenArchivesStayReadable(t *testing.T) {
	t.Parallel()
	for format := migration.Format5; format <= migration.LatestFormat; format++ {
		directory := getFrozenArchivePath(format)
		if _, err := os.Stat(directory); err != nil && format > migration.Format5 && format == migration.LatestFormat {
			t.Skip("the newest format is not frozen yet")
		}
		var expected frozenSummary
		testutil.RequireNoError(t, json.Unmarshal([]byte(testutil.ReadFile(t, filepath.Join(directory, frozenSummaryName))), &expected))
		nodesPath := filepath.Join(t.TempDir(), "nodes.json")
		testutil.RequireNoError(t, os.WriteFile(nodesPath, []byte("{}"), 0o600))
		signerKeys := []string{base64.StdEncoding.EncodeToString(expected.SignerKey)}
		report, err := Verify(Input{BackupPath: directory, Archives: Archives{TrustedKeys: signerKeys}}, nodesPath)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "state after the log", fmt.Sprint(report.Log.StateDescription), fmt.Sprint(expected.State))

		export := testutil.ReadFile(t, filepath.Join(directory, frozenExportName))
		testutil.RequireNoError(t, (&audit.Verifier{RequiresComplete: true}).VerifyExport(strings.NewReader(export)))
		archive, err := OpenAuditCopy(directory)
		testutil.RequireNoError(t, err)
		var sealed strings.Builder
		for record, err := range archive.ReadRecords(0) {
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, audit.WriteRecord(&sealed, record))
		}
		testutil.RequireEqual(t, "export of the audit segments", sealed.String(), export)
		// A search reads only the segments whose stored filter has its key.
		for _, request := range []*pb.QueryAuditRequest{{Subject: "device-child"}, {Resource: "db/orders"}} {
			response, err := archive.QueryAudit(request)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, fmt.Sprintf("the search {%v} has matches", request), len(response.Matches) > 0, true)
		}
	}
}
