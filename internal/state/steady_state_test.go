package state_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// applyAsCallers applies one entry in which each write has its own caller, and requires that all succeed.
func applyAsCallers(f *statetest.Fixture, callers []string, writes []*pb.Write) (results []*pb.WriteResult) {
	entry := f.NewEntry(nil)
	for position, write := range writes {
		entry.Proposals = append(entry.Proposals, f.NewEntry(statetest.NewCaller(callers[position]), write).Proposals...)
	}
	for _, result := range f.ApplyEntry(entry).Results {
		statetest.RequireReason(f, apierror.FromProto(result.Writes[0].Error), statetest.Succeeded)
		results = append(results, result.Writes[0])
	}
	return results
}

// Each entry has 150 writes, so the work that an entry does regardless of its writes cannot keep pace alone.
func TestStateLevelsOffUnderJobChurn(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	const entryInterval, jobsPerEntry, revokesPerEntry, subjectRevokesPerEntry = time.Minute, 70, 40, 10
	f := statetest.NewFixture(t)
	f.ReopenMachine(state.Options{ReclaimBudget: 16})
	f.Capacity = wire.Capacity_CAPACITY_SPARE
	parent := f.IssueGrant("controller", 100*time.Hour)
	for hours := 1; hours < 100; hours += 3 {
		f.IssueGrant("other", time.Duration(hours)*time.Hour) // Each fills another bucket.
	}
	var jobs []*pb.Grant
	jobCount := 0
	commitEntry := func() {
		var callers []string
		var writes []*pb.Write
		addWrite := func(caller string, write *pb.Write) { callers, writes = append(callers, caller), append(writes, write) }
		for position := range jobsPerEntry {
			jobCount++
			write := f.NewDelegation(parent, fmt.Sprintf("job:%x", f.Random.Uint64()>>f.Random.IntN(32)))
			// Only the purge removes the revoked ones in time.
			if write.GetDelegate().Ttl = durationpb.New(time.Duration(2+jobCount%14) * time.Minute); position < revokesPerEntry {
				write.GetDelegate().Ttl = durationpb.New(24 * time.Hour)
			}
			addWrite("controller", write)
		}
		for position, job := range jobs {
			if position >= revokesPerEntry {
				addWrite(job.Subject, f.NewDelegation(job, job.Subject+"/step"))
			}
			if position < revokesPerEntry {
				addWrite("controller", f.NewRevoke(job))
			} else if position < revokesPerEntry+subjectRevokesPerEntry {
				addWrite("admin", f.NewRevokeSubject(job.Subject))
			}
		}
		jobs = nil
		for _, result := range applyAsCallers(f, callers, writes)[:jobsPerEntry] {
			jobs = append(jobs, result.Grant)
		}
		f.Now = f.Now.Add(entryInterval)
	}
	prefixes := []byte{
		keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixExpiry, keyspace.PrefixOutcome, keyspace.PrefixQuota,
		keyspace.PrefixPurge, keyspace.PrefixSubjectRevocation, keyspace.PrefixRevoker,
	}
	// measurePeaks returns the peak sizes of one hour, which spans several buckets.
	measurePeaks := func() map[string]int {
		peaks := map[string]int{}
		for entryNumber := range time.Hour / entryInterval {
			if commitEntry(); entryNumber%5 != 0 {
				continue
			}
			sizes := map[string]int{
				"grants in the check index": f.Machine.GetGrantCount(), "bytes of the arena": int(f.Machine.GetIndex().GetResidentArenaBytes()),
			}
			for _, prefix := range prefixes {
				sizes[fmt.Sprintf("keys with prefix %c", prefix)] = f.CountKeys(prefix)
			}
			for name, size := range sizes {
				peaks[name] = max(peaks[name], size)
			}
		}
		return peaks
	}
	var hourlyPeaks []map[string]int
	for range 7 {
		hourlyPeaks = append(hourlyPeaks, measurePeaks())
	}
	for name, earlier := range hourlyPeaks[3] {
		testutil.RequireEqual(t, name+" are in use", earlier > 0, true)
		if later := hourlyPeaks[6][name]; later > earlier*11/10 {
			t.Errorf("%s: %d in the fourth hour and %d in the seventh", name, earlier, later)
		}
	}
}
