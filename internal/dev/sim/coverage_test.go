//go:build integration

package sim

import (
	"slices"
	"testing"
)

const coverageSeedCount = 500

// requiredPaths are the recovery paths and answers that the seeds must reach, besides every fault.
var requiredPaths = []string{
	"fault: crash between sync and mark",
	"fault: pause inside a check",
	"fault: truncated transfer",
	"permanent fault: partial partition",

	"replica: the disk mark proves the disk current; resuming",
	"replica: no disk mark proves the disk current; waiting for a new Raft ID",
	"replica: the disk is older than the disk mark",
	"replica: disk is corrupt and opens as empty; its stores are retained until a transfer replaces them",
	"replica: founding the cluster from this node's log",
	"replica: received a transfer cause=rejoin content=entries",
	"replica: received a transfer cause=rejoin content=image",
	"replica: received a transfer cause=cold-start content=entries",
	"replica: received a transfer cause=cold-start content=image",
	"replica: received a transfer cause=catch-up content=entries",
	"replica: received a transfer cause=catch-up content=image",
	"replica: transfer failed",
	"replica: retired the Raft ID cause=cold-start",
	"replica: retired the Raft ID cause=superseded",
	"replica: retired the Raft ID cause=unobserved-time",
	"replica: retired the Raft ID cause=rollback",
	"replica: retired the Raft ID cause=fenced",
	"replica: handing over the leadership cause=stop",
	"replica: handing over the leadership cause=clock",
	"replica: handing over the leadership cause=lag",
	"replica: handing over the leadership cause=placement",

	"path: disk lost during cold-start",
	"path: disk lost during rejoining",
	"path: three disks restored",
	"path: three machines restored",
	"replica: disks confirmed",
	"path: halt after a failed write",
	"path: lease return",
	"path: check falls back to a quorum round",
	"path: check waits for a release",
	"path: check repeated at once",
	"path: service required without any repair",

	"check: ALLOWED",
	"check: REVOKED",
	"check: EXPIRED",
	"check: NOT_YET_VALID",
	"check: VALIDITY_UNCERTAIN",
	"check: NO_GRANT",
	"check: NO_QUORUM",
	"check: LAGGING",
	"check: RECOVERING",
	"check: CLOCK_DISAGREEMENT",
	"check: CLOCK_UNCERTAIN",
	"check: CLOCK_ROLLED_BACK",
	"check: CLOCK_EVIDENCE_INVALID",
	"check: CLOCK_EVIDENCE_MISSING",
	"check: CLOCK_EVIDENCE_STALE",
	"check: CLOCK_WRONG_BOOT",
	"write: acknowledged",
	"write: OUTCOME_UNKNOWN",
}

func TestSeedsReachEveryFaultAndPath(t *testing.T) {
	totals := runShards(t, 1, coverageSeedCount, 0)
	printCounts(totals)
	required := slices.Clone(requiredPaths)
	for _, kind := range nodeFaults {
		required = append(required, "fault: "+kind.name, "permanent fault: "+kind.name)
	}
	for _, kind := range clusterFaults {
		required = append(required, "fault: "+kind.name)
	}
	for _, name := range required {
		if totals[name] == 0 {
			t.Errorf("none of %d seeds reached %q", coverageSeedCount, name)
		}
	}
}

func TestAgentSeedsReachEveryFaultAndCause(t *testing.T) {
	const seedCount = 60
	totals := runShards(t, FirstAgentSeed, seedCount, 0)
	printCounts(totals)
	required := []string{"fault: pause inside a local check"}
	for _, kind := range agentFaults {
		required = append(required, "fault: "+kind.name)
	}
	for _, reason := range []string{"ALLOWED", "REVOKED", "EXPIRED", "NOT_YET_VALID", "NO_GRANT"} {
		required = append(required, "agent: answers "+reason)
	}
	for _, cause := range []string{"out_of_scope", "no_snapshot", "no_sublease", "unreleased_write", "validity_uncertain", "clock_fault"} {
		required = append(required, "agent: forwards, "+cause)
	}
	for _, name := range required {
		if totals[name] == 0 {
			t.Errorf("none of %d seeds with agents reached %q", seedCount, name)
		}
	}
}

func TestExtendedSeedsReachEveryFault(t *testing.T) {
	const seedCount = 60
	totals := runShards(t, firstExtendedSeed, seedCount, 0)
	for _, kind := range extendedFaults {
		if totals["fault: "+kind.name] == 0 {
			t.Errorf("none of %d extended seeds reached %q", seedCount, kind.name)
		}
	}
}

func TestSixVoterSeedsReachEveryFault(t *testing.T) {
	const seedCount = 60
	totals := runShards(t, FirstSixVoterSeed, seedCount, 0)
	for _, name := range []string{"fault: two voters stop", "fault: memory image across a reduction", "path: promotion"} {
		if totals[name] == 0 {
			t.Errorf("none of %d seeds with six voters reached %q", seedCount, name)
		}
	}
}
