package digestkv

import (
	"errors"
	"math/rand/v2"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func openTestStores(t *testing.T) (base, store kv.Store) {
	base, err := memorykv.NewVolume().Open("a", kv.ProfileState)
	testutil.RequireNoError(t, err)
	store, err = OpenStore(base, nil)
	testutil.RequireNoError(t, err)
	return base, store
}

func commitChange(t *testing.T, store kv.Store, change func(kv.Batch)) {
	t.Helper()
	batch := store.NewBatch()
	change(batch)
	testutil.RequireNoError(t, batch.Commit(false))
}

func commitFormat(t *testing.T, store kv.Store, format migration.Format) {
	progress, err := (&wire.StoredProgress{ClusterFormat: uint32(format)}).MarshalVT()
	testutil.RequireNoError(t, err)
	commitChange(t, store, func(batch kv.Batch) { batch.Set(tables.ProgressKey, progress) })
}

func TestIncrementalDigestEqualsAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() []byte {
		return []byte{"Abgjklmox\xff"[random.IntN(10)], byte(random.IntN(4))}[:1+random.IntN(2)]
	}
	base, store := openTestStores(t)
	for step := range 3000 {
		if step == 100 {
			_, isStored, _ := base.Get(digestKey)
			testutil.RequireEqual(t, "digest is stored below format 4", isStored, false)
			commitFormat(t, store, migration.Format4)
		}
		batch := store.NewBatch()
		for range random.IntN(8) {
			switch random.IntN(10) {
			case 0:
				batch.DeleteRange(drawKey(), drawKey())
			case 1, 2:
				batch.Delete(drawKey())
			case 3, 4:
				key := drawKey()
				value, found, err := store.Get(key)
				testutil.RequireNoError(t, err)
				batch.(kv.ReadingBatch).ObserveStoredValue(key, value, found)
			default:
				batch.Set(drawKey(), drawKey()[1:])
			}
		}
		if random.IntN(10) > 0 { // Otherwise the batch is abandoned.
			testutil.RequireNoError(t, batch.Commit(false))
		}
		err := VerifyDigest(base)
		if err == nil && random.IntN(10) == 0 {
			store, err = OpenStore(base, nil)
		}
		testutil.RequireNoError(t, err)
	}
	_, isStored, _ := base.Get(digestKey)
	testutil.RequireEqual(t, "digest is stored", isStored, true)
}

func TestChangeThatBypassesTheDigestIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(kv.Batch){
		"earlier value":  func(batch kv.Batch) { batch.Set([]byte("g1"), []byte("allowed")) },
		"missing key":    func(batch kv.Batch) { batch.Delete([]byte("g1")) },
		"revived key":    func(batch kv.Batch) { batch.Set([]byte("admin"), nil) },
		"missing digest": func(batch kv.Batch) { batch.Delete(digestKey) },
		"swapped values": func(batch kv.Batch) {
			batch.Set([]byte("g1"), []byte("allowed"))
			batch.Set([]byte("g2"), []byte("revoked"))
		},
	} {
		base, store := openTestStores(t)
		commitFormat(t, store, migration.Format4)
		commitChange(t, store, func(batch kv.Batch) {
			batch.Set([]byte("g1"), []byte("revoked"))
			batch.Set([]byte("g2"), []byte("allowed"))
		})
		commitChange(t, base, damage)
		if _, err := OpenStore(base, nil); !errors.Is(err, kv.ErrCorrupt) || !errors.Is(VerifyDigest(base), kv.ErrCorrupt) {
			t.Errorf("%s: OpenStore returned %v and VerifyDigest %v, expected kv.ErrCorrupt", name, err, VerifyDigest(base))
		}
	}
}

func TestGrantScanReplacesTheScanOfTheStoreOnlyIfItHasReadEachGrantOnce(t *testing.T) {
	base, written := openTestStores(t)
	commitChange(t, written, func(batch kv.Batch) {
		for _, key := range []string{"a", "g1", "g2", "g3", "v"} {
			batch.Set([]byte(key), []byte(key))
		}
	})
	expectedDigest := written.(*store).digest
	for _, test := range []struct {
		ranges     [][2]string
		lastKey    string
		isComplete bool
	}{
		{ranges: [][2]string{{"g2", "h"}, {"a", "z"}, {"g", "g2"}}, isComplete: true},
		{ranges: [][2]string{{"g", "g2"}, {"g3", "h"}}},
		{ranges: [][2]string{{"g", "g3"}, {"g2", "h"}}},
		{ranges: [][2]string{{"g", "g3"}}},
		{ranges: [][2]string{{"g", "h"}}, lastKey: "g2"},
	} {
		scan := &GrantScan{SizedReader: base}
		for _, r := range test.ranges {
			testutil.RequireNoError(t, scan.Scan([]byte(r[0]), []byte(r[1]), func(key, _ []byte) bool { return string(key) != test.lastKey }))
		}
		reopened, err := OpenStore(base, scan)
		testutil.RequireNoError(t, err)
		if digest := reopened.(*store).digest; scan.isComplete() != test.isComplete || digest != expectedDigest {
			t.Errorf("%+v: isComplete is %t and the digest %x, expected digest %x", test, scan.isComplete(), digest, expectedDigest)
		}
	}
}
