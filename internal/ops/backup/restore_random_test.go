package backup

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// randomHistory writes grants, roles, quotas and SCIM changes on few names, so that the names are reused.
type randomHistory struct {
	*testVoter
	grants []*pb.Grant
	// revisions has the revision of each existing SCIM entry, by its ID.
	revisions     map[string]int
	successCounts map[string]int
}

func (h *randomHistory) putEntry(kind, entryID, fields string) {
	name := "create " + kind
	if h.revisions[entryID] > 0 {
		name = "rename " + kind
	}
	write := h.builder.ParseWrite(
		`put_directory_entry {entry {kind: %s entry_id: %q revision: %d %s}}`,
		kind,
		entryID,
		h.revisions[entryID],
		fields,
	)
	if h.countWrite(name, "admin", write) {
		h.revisions[entryID]++
	}
}

func (h *randomHistory) countWrite(name, caller string, write *pb.Write) (hasSucceeded bool) {
	result := h.applyWrite(statetest.NewCaller(caller), write)
	if h.successCounts[name] += 0; result.Error == nil {
		h.successCounts[name]++
	}
	if result.Grant != nil {
		h.grants = append(h.grants, result.Grant)
	}
	return result.Error == nil
}

func (h *randomHistory) commitRandomWrite() {
	b, random := h.builder, h.builder.Random
	b.Now = b.Now.Add(time.Second << random.IntN(10))
	person, service := fmt.Sprint("person", random.IntN(8)), fmt.Sprint("service", random.IntN(3))
	userID, groupID := fmt.Sprint("u", random.IntN(4)), fmt.Sprint("g", random.IntN(2))
	grant := h.grants[len(h.grants)-1-random.IntN(min(len(h.grants), 4))]
	switch choice := random.IntN(20); {
	case choice < 4:
		h.countWrite("grant", "admin", b.NewGrant([]string{person, service}[choice%2], time.Minute<<random.IntN(10)))
	case choice < 7:
		h.countWrite("delegate", grant.Subject, b.NewDelegation(grant, service))
	case choice < 9:
		h.countWrite("revoke", "admin", b.NewRevoke(grant))
	case choice < 13:
		h.putEntry("USER", userID, fmt.Sprintf("name: %q target: %[1]q active: %t", person, random.IntN(5) > 0))
	case choice == 13:
		if h.countWrite("delete USER", "admin", b.ParseWrite(`deprovision {kind: USER entry_id: %q}`, userID)) {
			delete(h.revisions, userID)
		}
	case choice == 14:
		h.putEntry("GROUP", groupID, fmt.Sprintf(`name: "team%d" target: %q`, random.IntN(4), groupID))
	case choice < 17:
		h.countWrite("assign", "admin", b.ParseWrite("add_directory_member "+statetest.MemberIDsFormat, random.IntN(2), userID))
	case choice == 17:
		h.countWrite("quota", "admin", b.ParseWrite(`set_quota {subject: %q limit {grant_count: %d}}`, service, 100+random.IntN(100)))
	case choice == 18:
		h.countWrite("role", "admin", b.NewAddRole(person, "auditor"))
	default:
		h.countWrite("revoke subject", "admin", b.NewRevokeSubject(service))
	}
}

// computeSettledDigest applies ticks, during which the disk finishes reclaiming ended records, and hashes all stored data.
//
// Replicas also differ in when they delete the revocation of a subject that has no grant left. The digest
// therefore covers those revocations by their effect, which is the state of every listed grant.
func (v *testVoter) computeSettledDigest(ticks []*wire.LogEntry) string {
	for _, tick := range ticks {
		v.commitEntry(tick)
	}
	digest, storedDigestKey := sha256.New(), string([]byte{keyspace.PrefixMetadata, 'd'})
	testutil.RequireNoError(v, v.disk.ScanState(func(key, value []byte) {
		if key[0] != keyspace.PrefixSubjectRevocation && key[0] != keyspace.PrefixRevoker && string(key) != storedDigestKey {
			fmt.Fprintf(digest, "%x %x\n", key, value)
		}
	}))
	reader, err := v.disk.GetMachine().NewReader()
	testutil.RequireNoError(v, err)
	defer reader.Close()
	page, err := reader.ListGrants(statetest.NewCaller("admin"), &pb.ListGrantsRequest{IncludeInactive: true})
	testutil.RequireNoError(v, err)
	testutil.RequireEqual(v, "next_page_token", page.NextPageToken, "")
	fmt.Fprint(digest, page.Grants)
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// requireEqualState compares the result of input with the voter's state, which it then advances beyond its archives.
func (v *testVoter) requireEqualState(input Input) {
	v.Helper()
	v.requireEqualStateAfterTicks(input, 20)
}

func (v *testVoter) requireEqualStateAfterTicks(input Input, tickCount int) {
	v.Helper()
	var ticks []*wire.LogEntry
	for range tickCount {
		v.builder.Now = v.builder.Now.Add(tables.SweepPeriod)
		ticks = append(ticks, v.builder.NewEntry(nil))
	}
	testutil.RequireNoError(v, useDisk(v.TempDir(), storage.Options{}, false, func(disk *storage.Disk) error {
		_, err := (&loader{disk: disk, policy: integrityOnlyPolicy}).loadInput(input)
		testutil.RequireNoError(v, err)
		testutil.RequireEqual(v, "last entry", disk.GetAppliedPosition(), v.disk.GetAppliedPosition())
		restored := &testVoter{T: v.T, builder: v.builder, disk: disk}
		testutil.RequireEqual(v, "digest of the restored state", restored.computeSettledDigest(ticks), v.computeSettledDigest(ticks))
		return nil
	}))
}

// requireCompleteAuditLog verifies the audit chain from record 1 to the state's last.
func (v *testVoter) requireCompleteAuditLog() {
	v.Helper()
	v.updateArchives()
	reader, err := v.disk.GetMachine().NewReader()
	testutil.RequireNoError(v, err)
	defer reader.Close()
	verifier := audit.Verifier{RequiresComplete: true}
	for next := uint64(1); next <= reader.GetSummary().GetAuditHead().LastSequence; {
		page, err := reader.ExportAudit(statetest.NewCaller("admin"), &pb.ExportAuditRequest{StartSequence: next})
		testutil.RequireNoError(v, err)
		testutil.RequireEqual(v, "first record of the page", page.Records[0].Sequence, next)
		for _, record := range page.Records {
			testutil.RequireNoError(v, verifier.AddRecord(record))
			next++
		}
	}
}

// Each history is lost three times. Both restores start from the first backup, so the second repeats the first from the log.
func TestRestoreReachesTheStateOfTheLostCluster(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	successCounts := map[string]int{}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			v, directory := newTestVoter(t, seed), t.TempDir()
			h := &randomHistory{v, nil, map[string]int{}, successCounts}
			h.countWrite("grant", "admin", v.builder.NewGrant("service0", time.Hour))
			firstBackup := filepath.Join(getGenerationPath(directory, 1), backupName)
			for restoreCount := range 3 {
				for range 150 {
					if h.commitRandomWrite(); v.builder.Random.IntN(20) == 0 {
						v.followOnce(directory)
					}
				}
				v.followOnce(directory)
				options := v.newRestoreOptions(fmt.Sprint("restored-", restoreCount), firstBackup, directory)
				if restoreCount == 2 && seed%2 == 0 {
					options.Input = Input{BackupPath: directory}
				}
				if v.requireEqualState(options.Input); restoreCount < 2 {
					v.loseDisk()
					v.restoreAndResume(options)
					v.requireCompleteAuditLog()
				}
			}
		})
	}
	if slices.Min(slices.Collect(maps.Values(successCounts))) < 8 || successCounts["rename USER"] < 100 {
		t.Errorf("successful writes = %v, expected 8 of each kind and 100 renames of users", successCounts)
	}
}

func TestReplayOfEveryKindOfWriteReachesTheStateOfTheCluster(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	for seed, format := range []migration.Format{migration.Format4, migration.Format5, migration.LatestFormat} {
		v, directory := newTestVoterOfFormat(t, uint64(seed), format), t.TempDir()
		v.followOnce(directory)
		v.builder.Machine = v.disk.GetMachine()
		generator := statetest.NewEntryGenerator(v.builder)
		for entryCount := range 300 {
			entry := generator.DrawEntry(max(format, migration.Format5))
			generator.ObserveResults(entry, v.commitEntry(entry).Results)
			if entryCount%100 == 99 {
				v.updateArchives()
			}
		}
		// A tick reclaims at most one revocation of a subject.
		v.requireEqualStateAfterTicks(Input{
			BackupPath: filepath.Join(getGenerationPath(directory, 1), backupName),
			Archives:   Archives{Directories: []string{v.settings.DataDirectory}},
		}, 400)
	}
}
