package recovery

import (
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"polaris.example/grantd/internal/wire"
)

// newLog returns a disk with one entry of term 1 for each byte of entries.
func newLog(condition wire.DiskCondition, entries string, appliedIndex uint64) Local {
	disk := newDisk(condition, 1, uint64(len(entries)))
	disk.GetEntryID = func(index uint64) *wire.EntryID {
		if index > uint64(len(entries)) {
			return nil
		}
		return &wire.EntryID{Index: index, Term: 1, Hash: xxhash.Sum64String(entries[:index])}
	}
	disk.Log = &wire.LogSummary{HistoryId: 1, Applied: disk.GetEntryID(appliedIndex)}
	if disk.LastIndex > appliedIndex {
		disk.Log.TermEnds = []*wire.EntryID{disk.GetEntryID(disk.LastIndex)}
	}
	return disk
}

// Site a has the longest logs. Only the other voters have the entry "r".
func TestColdStartComparesTheContentsOfLogs(t *testing.T) {
	abandoned := newLog(old, "abxyz", 5)
	abandoned.Log.HistoryId, abandoned.LastTerm = 2, 0
	for name, test := range map[string]struct {
		siteA, others Local
		// expectedFounder is empty if the cold start must wait for the acceptance of a data loss.
		expectedFounder string
	}{
		"no conflict":                     {newLog(intact, "abryz", 2), newLog(intact, "abr", 3), "a1"},
		"only the short log is applied":   {newLog(intact, "abxyz", 2), newLog(intact, "abrs", 3), "b1"},
		"only the long log is applied":    {newLog(intact, "abxyz", 3), newLog(intact, "abrs", 2), "a1"},
		"the long log is on old disks":    {newLog(old, "abxyz", 2), newLog(intact, "abr", 2), "b1"},
		"neither is applied":              {newLog(intact, "abxyz", 2), newLog(intact, "abr", 2), ""},
		"both are applied":                {newLog(intact, "abxyz", 5), newLog(intact, "abr", 3), ""},
		"an accepted loss separates them": {abandoned, newLog(intact, "abr", 3), "b1"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(test.siteA, test.siteA, test.others, test.others, test.others)
			cluster.runTicks()
			if founders := cluster.listFounders(); founders != test.expectedFounder {
				t.Fatalf("founders = %q, expected %q", founders, test.expectedFounder)
			}
			if test.expectedFounder != "" {
				return
			}
			operator, caller := cluster["c1"], &wire.Caller{CertificateSerial: "1"}
			report := operator.machine.GetReport(operator.local)
			if !strings.Contains(report.WaitingFor, "contradict each other") || !operator.machine.CanAcceptLoss(operator.local, caller) {
				t.Fatalf("report = %+v, expected a wait for the acceptance of a data loss", report)
			}
			operator.machine.AcceptLoss(operator.local, caller)
			cluster.runTicks()
			if cluster.listFounders() != "a1" || cluster["a1"].recoveryCaller != caller {
				t.Errorf("founders = %q, expected a1 with a data loss", cluster.listFounders())
			}
		})
	}
}

// Site a has the longest logs, and no voter has applied the conflicting entries.
func TestUnclearedTailYieldsInAColdStart(t *testing.T) {
	for name, test := range map[string]struct {
		isSiteAUncleared, areOthersUncleared bool
		expectedFounder                      string
	}{
		"the short log may be cleared": {true, false, "b1"},
		"the long log may be cleared":  {false, true, "a1"},
		"neither is cleared":           {true, true, "a1"},
	} {
		siteA, others := newLog(intact, "abxyz", 2), newLog(intact, "abr", 2)
		siteA.Log.IsTailUncleared, others.Log.IsTailUncleared = test.isSiteAUncleared, test.areOthersUncleared
		cluster := newTestCluster(siteA, siteA, others, others, others)
		cluster.runTicks()
		if founders := cluster.listFounders(); founders != test.expectedFounder {
			t.Errorf("%s: founders = %q, expected %q", name, founders, test.expectedFounder)
		}
	}
}
