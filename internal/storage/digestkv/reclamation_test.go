package digestkv

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// estimatingStore selects how ended grants are deleted: by a scan of all grants if bucketSize is positive, and otherwise by their listings.
type estimatingStore struct {
	kv.Store
	bucketSize     uint64
	grantReadCount int
}

func (s *estimatingStore) EstimateSize(lower, _ []byte) (uint64, error) {
	if lower[0] == keyspace.PrefixListing {
		return s.bucketSize, nil
	}
	return 0, nil
}

func (s *estimatingStore) Get(key []byte) ([]byte, bool, error) {
	if key[0] == keyspace.PrefixGrant {
		s.grantReadCount++
	}
	return s.Store.Get(key)
}

// reclaimGrants issues grants, format1Count of them in format 1, and returns how many are stored after each following hour.
func reclaimGrants(t *testing.T, format1Count int, bucketSize uint64) (storedCounts []int, grantReadCount int) {
	f := statetest.NewFormat1Fixture(t)
	base := &estimatingStore{Store: f.Store, bucketSize: bucketSize}
	var err error
	f.Store, err = OpenStore(base, nil)
	testutil.RequireNoError(t, err)
	f.ReopenMachine(state.Options{ReclaimBudget: 3})
	for number := range 200 {
		if number == format1Count {
			f.RaiseFormat(migration.LatestFormat)
		}
		f.IssueGrant(fmt.Sprint("user:", number), time.Duration(1+number*7%500)*time.Minute)
	}
	f.ExpectWrite("admin", f.NewEntitlement("ended", 0), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewRevokeEntitlement("ended"), statetest.Succeeded)
	base.grantReadCount = 0
	for range 40 {
		f.AdvanceTime(time.Hour)
		for range 300 {
			f.AdvanceTime(time.Millisecond)
		}
		testutil.RequireNoError(t, VerifyDigest(base))
		storedCounts = append(storedCounts, f.CountKeys(keyspace.PrefixGrant))
	}
	return storedCounts, base.grantReadCount
}

func TestScanOfGrantsDeletesWhatTheirListingsWould(t *testing.T) {
	for _, format1Count := range []int{0, 50} {
		expectedCounts, listedReadCount := reclaimGrants(t, format1Count, 0)
		storedCounts, scannedReadCount := reclaimGrants(t, format1Count, 1)
		testutil.RequireEqual(t, "stored grants", fmt.Sprint(storedCounts), fmt.Sprint(expectedCounts))
		testutil.RequireEqual(t, "remaining grants", storedCounts[len(storedCounts)-1], 0)
		if format1Count == 0 && scannedReadCount > listedReadCount/10 {
			t.Errorf("%d grants were read beside the scan, expected far fewer than the %d without it", scannedReadCount, listedReadCount)
		}
	}
}
