//go:build integration

package test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/test/harness"
)

type benchReport struct {
	CheckCount         int64            `json:"check_count"`
	ViolationCount     int64            `json:"violation_count"`
	VerifiedCheckCount int64            `json:"judged_check_count"`
	CPUPerCheck        float64          `json:"cpu_per_check_us"`
	FailureCounts      map[string]int64 `json:"failure_counts"`
	Faults             []struct{ Nodes []string }
	Deployment         struct {
		OmitsOutageDeclaration bool `json:"omit_outage_declaration"`
	}
	WriteCost struct {
		AllocationsPerWrite float64 `json:"allocations_per_write"`
	} `json:"write_cost"`
	Noisy []struct {
		Outcomes      map[string]int64
		NeighborReads struct {
			Count       int
			FailedCount int `json:"failed_count"`
		} `json:"neighbor_reads"`
	}
}

func runBench(t *testing.T, arguments ...string) benchReport {
	t.Helper()
	var report benchReport
	if err := json.Unmarshal([]byte(harness.RequireCommand(t, append([]string{"bench", "--json"}, arguments...)...)), &report); err != nil {
		t.Fatal(err)
	}
	return report
}

var smallLoad = []string{"--grants", "100", "--duration", "1s", "--check-rate", "100", "--write-rate", "10", "--connections", "5"}

func TestBenchVerifiesARealCluster(t *testing.T) {
	directory := harness.GetSharedCluster(t).Directory
	for _, transport := range []string{"sdk", "json", "batch"} {
		historyFile := filepath.Join(t.TempDir(), "history")
		report := runBench(t, append(smallLoad, "--directory", directory, "--interface", transport, "--history", historyFile)...)
		if report.CheckCount == 0 || report.VerifiedCheckCount < 100 || report.ViolationCount != 0 || report.CPUPerCheck == 0 {
			t.Errorf("%s: report = %+v, expected verified checks, CPU time and no violation", transport, report)
		}
		if saved := runBench(t, "verify", historyFile); saved.VerifiedCheckCount != report.VerifiedCheckCount {
			t.Errorf("%s: the saved history has %d checks, expected %d", transport, saved.VerifiedCheckCount, report.VerifiedCheckCount)
		}
	}
}

func TestShardsDivideOneWorkload(t *testing.T) {
	directory := harness.GetSharedCluster(t).Directory
	report := runBench(t, "--directory", directory, "--workload", "hot", "--shards", "2",
		"--grants", "101", "--duration", "1s", "--check-rate", "200", "--write-rate", "10", "--connections", "10")
	// The arrivals depend only on the seed. The history also has 2 s of warm-up and one check of each grant.
	if report.CheckCount < 160 || report.CheckCount > 250 || report.VerifiedCheckCount < 600 || report.ViolationCount != 0 {
		t.Errorf("report = %+v, expected about 200 measured and 700 verified checks, and no violation", report)
	}
}

func TestVMWorkloadRunsThroughAFreeze(t *testing.T) {
	report := runBench(t, "--workload", "polaris-vm", "--voters", "5", "--confirmer-count", "0", "--replica-cores", "0", shortRoundTripsFlag,
		"--scale", "0.0005", "--write-rate", "200", "--duration", "3s", "--write-cost-duration", "1s", "--faults", "freeze-two-of-site")
	if len(report.Faults) != 1 || report.VerifiedCheckCount < 1500 || report.ViolationCount != 0 || report.WriteCost.AllocationsPerWrite == 0 {
		t.Errorf("report = %+v, expected one fault, a verified check of each grant, no violation and the cost of a write", report)
	}
	if !report.Deployment.OmitsOutageDeclaration {
		t.Error("the cluster declares max_unconfirmed_outage, which init does not")
	}
}

func TestHistoriesOfSeveralGeneratorsAreVerifiedTogether(t *testing.T) {
	directory, arguments := harness.GetSharedCluster(t).Directory, []string{"verify"}
	var checkCount int64
	for _, site := range []string{"a", "c"} {
		historyFile := filepath.Join(t.TempDir(), "history")
		report := runBench(t, "--directory", directory, "--workload", "global", "--scale", "0.0001", "--duration", "1s",
			"--site", site, "--part", "2", "--parts", "2", "--faults", "lose-site", "--external-faults", "--history", historyFile)
		checkCount, arguments = checkCount+report.VerifiedCheckCount, append(arguments, historyFile)
	}
	// The parts have 900 and 225 of the 3,000 grants.
	if report := runBench(t, arguments...); report.VerifiedCheckCount != checkCount || checkCount < 1125 || checkCount > 1500 {
		t.Errorf("report = %+v, expected the %d checks of both parts, and a little over 1,125", report, checkCount)
	}
}

func TestTeamsWorkloadIsVerified(t *testing.T) {
	report := runBench(t, "--directory", harness.GetSharedCluster(t).Directory, "--workload", "teams", "--groups", "100",
		"--grants", "500", "--duration", "1s", "--check-rate", "300", "--write-rate", "100", "--connections", "5")
	if report.VerifiedCheckCount < 500 || report.ViolationCount != 0 || report.FailureCounts["write INVALID_ARGUMENT"] != 0 {
		t.Errorf("report = %+v, expected a verified check of each grant, and no violation", report)
	}
}

func TestNoisyWorkloadRunsASecondCaller(t *testing.T) {
	directory := harness.GetSharedCluster(t).Directory
	report := runBench(t, append(smallLoad, "--directory", directory, "--workload", "noisy", "--scenarios", "explain")...)
	if len(report.Noisy) != 2 || report.Noisy[0].Outcomes["OK"] != 1 || report.VerifiedCheckCount < 100 || report.ViolationCount != 0 {
		t.Errorf("report = %+v, expected a successful setup, a flood, verified checks and no violation", report)
	}
}

func TestBenchMeasuresTheNoopServer(t *testing.T) {
	if report := runBench(
		t,
		append(smallLoad, "--target", "noop", "--interface", "batch", "--replica-cores", "0")...); report.CheckCount == 0 {
		t.Errorf("report = %+v, expected checks", report)
	}
}

func TestBenchNamesABadFlagValue(t *testing.T) {
	for flag, value := range map[string]string{
		"--workload": "polaris2", "--target": "redis", "--interface": "soap", "--consistency": "eventual", "--faults": "flood", "--shards": "-4",
		"--grants": "-5", "--duration": "-1s", "--check-rate": "NaN", "--write-rate": "-3", "--connections": "-7", "--first-core": "-9",
		"--groups": "-6", "--scenarios": "quiet", "--scale": "-0.5", "--hosts": "-2", "--voters": "7", "--confirmer-count": "3",
		"--check-replicas": "-8", "--zone-rtt": "-1ms", "--write-cost-duration": "-2s",
	} {
		if result := harness.RunCommand(t, "bench", flag+"="+value); result.ExitCode != 2 || !strings.Contains(result.Stderr, value) {
			t.Errorf("%s=%s: exit code %d and %q, expected 2 and the value", flag, value, result.ExitCode, result.Stderr)
		}
	}
}

func TestNoisyWorkloadCoversGroupsSearchesAndAgents(t *testing.T) {
	scenarios := "denied-groups,action-sets,audit-neighbors,slow-agent"
	// A call counts only if it ends within the duration, and a paced snapshot can take over 1 s on a busy machine.
	arguments := slices.Concat(smallLoad, []string{"--workload", "noisy", "--scenarios", scenarios})
	arguments[slices.Index(arguments, "--duration")+1] = "4s"
	report := runBench(t, arguments...)
	for index, row := range report.Noisy {
		if row.Outcomes["OK"] == 0 || row.NeighborReads.Count == 0 || row.NeighborReads.FailedCount != 0 {
			t.Errorf("row %d of %s is %+v, expected successful calls of the noisy caller and its neighbor", index, scenarios, row)
		}
	}
	if len(report.Noisy) != 4 || report.ViolationCount != 0 {
		t.Fatalf("the report has %d rows and %d violations, expected 4 and 0", len(report.Noisy), report.ViolationCount)
	}
}
