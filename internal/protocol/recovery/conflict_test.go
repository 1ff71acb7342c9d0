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

// The entries "x" and "r" conflict, and every holder may have cleared its own.
func TestVersionThatNoQuorumCanHaveHeldYieldsInAColdStart(t *testing.T) {
	for name, test := range map[string]struct {
		logs            [5]string
		unverifiedNode  string
		expectedFounder string
	}{
		"the longest log has one holder":     {logs: [5]string{"abxyz", "ab", "abr", "abr", "ab"}, expectedFounder: "b1"},
		"each version has one holder":        {logs: [5]string{"ab", "abxyz", "abr", "ab", "ab"}, expectedFounder: "a2"},
		"each version has two holders":       {logs: [5]string{"abxyz", "abx", "abr", "abr", "ab"}},
		"two holders against three":          {logs: [5]string{"abxyz", "abx", "abr", "abr", "abr"}},
		"a further disk may have been reset": {logs: [5]string{"abxyz", "ab", "abr", "abr", "ab"}, unverifiedNode: "c1"},
	} {
		var disks []Local
		for _, entries := range test.logs {
			disks = append(disks, newLog(intact, entries, 2))
		}
		cluster := newTestCluster(disks...)
		if voter := cluster[test.unverifiedNode]; voter != nil {
			voter.local.Evidence.Proved = false
		}
		cluster.runTicks()
		if founders := cluster.listFounders(); founders != test.expectedFounder {
			t.Errorf("%s: founders = %q, expected %q", name, founders, test.expectedFounder)
		}
	}
}

func TestColdStartSelectsTheHistoryThatEnoughDisksSupport(t *testing.T) {
	const foundingTerm = 5 + minTermStep
	newHistory := func(historyID, lastTerm, term uint64) Local {
		return Local{Condition: intact, HistoryID: historyID, LastIndex: 10, LastTerm: lastTerm, Term: term}
	}
	original, awaiting := newHistory(1, 5, 5), newHistory(1, 5, foundingTerm)
	current, sameTerm := newHistory(2, foundingTerm, foundingTerm), newHistory(3, foundingTerm+7, foundingTerm+7)
	abandoned, wiped := newHistory(4, 9*minTermStep, 9*minTermStep), newDisk(empty, 0, 0)
	for name, test := range map[string]struct {
		disks []Local
		// floorOfA1 is the only floor above 0.
		floorOfA1       int64
		expectedFounder string
	}{
		"one abandoned disk":               {disks: []Local{abandoned, current, current, current, current}, expectedFounder: "a2"},
		"two abandoned histories":          {disks: []Local{abandoned, sameTerm, current, current, current}, expectedFounder: "b1"},
		"a disk awaits its transfer":       {disks: []Local{abandoned, abandoned, awaiting, current, current}, expectedFounder: "b2"},
		"most disks have the predecessor":  {disks: []Local{original, original, awaiting, awaiting, current}, expectedFounder: "c1"},
		"no history has enough disks":      {disks: []Local{abandoned, wiped, wiped, current, current}},
		"two histories have the same term": {disks: []Local{sameTerm, sameTerm, awaiting, current, current}},
		"the minority was written last":    {disks: []Local{current, current, original, original, original}, floorOfA1: 1},
	} {
		cluster := newTestCluster(test.disks...)
		cluster["a1"].local.Evidence.FloorUnixNanos = test.floorOfA1
		cluster.runTicks()
		c1 := cluster["c1"]
		if founders := cluster.listFounders(); founders != test.expectedFounder {
			t.Errorf("%s: founders = %q, expected %q", name, founders, test.expectedFounder)
		} else if founders == "" && !c1.machine.CanAcceptLoss(c1.local, &wire.Caller{}) {
			t.Errorf("%s: report = %+v, expected a wait for the acceptance of a data loss", name, c1.machine.GetReport(c1.local))
		} else if founders != "" && c1.local.Term != foundingTerm+1 {
			t.Errorf("%s: the founding term is %d, expected %d", name, c1.local.Term, foundingTerm+1)
		}
	}
}
