package storage_test

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

var indexSubjects = []string{"alice", "bob", "carol"}

// indexFixture is a disk under random writes of all kinds.
type indexFixture struct {
	*testing.T
	random    *rand.Rand
	generator *groupload.Generator
	now       time.Time
	disk      *storage.Disk
}

func newIndexFixture(t *testing.T, volume *memorykv.Volume) *indexFixture {
	f := &indexFixture{T: t, random: rand.New(rand.NewPCG(1, 0)), now: time.Unix(1_800_000_000, 0)}
	f.generator, f.disk = groupload.NewGenerator(f.random, indexSubjects, indexSubjects), openDisk(t, volume, storage.Options{})
	formatChange := storage.EncodeEntryData(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	commitEntries(t, f.disk, newFoundingEntry(), newEntry(2, 1, formatChange))
	f.commitWrites(100)
	return f
}

func (f *indexFixture) commitWrites(count int) {
	for range count {
		if f.now = f.now.Add(time.Duration(f.random.IntN(100)) * time.Millisecond); f.random.IntN(300) == 0 {
			f.now = f.now.Add(45 * time.Minute)
		}
		step, nanos := f.generator.DrawStep(), f.now.UnixNano()
		_, operationID := writekind.GetRequest(step.Write)
		*operationID = newOperationID(f.now, f.random)
		data := encodeLogEntry(&wire.LogEntry{
			Proposals: []*wire.Proposal{newProposal(cmp.Or(step.Caller, "admin"), step.Write)},
			Clock: &wire.ClockRecord{
				EarliestUnixNanos: nanos,
				LatestUnixNanos:   nanos,
				Evidence:          []*wire.Evidence{{Observation: &wire.Observation{}}},
			},
		})
		applied := commitEntries(f, f.disk, newEntry(f.disk.GetMachine().GetSummary().Index+1, 1, data))
		if result := applied.Results[0].Writes[0]; result.Error == nil {
			f.generator.ObserveResult(step.Write, result)
		}
	}
}

func decideAtFloor(machine *state.Machine, query model.Query) model.Decision {
	summary := machine.GetSummary()
	at, interval := model.Horizon{Index: summary.Index, Floor: summary.Floor}, model.Interval{Earliest: summary.Floor, Latest: summary.Floor}
	return machine.GetIndex().Decide(query, at, interval)
}

func TestDamageToTheIndexEndsWithTheProcess(t *testing.T) {
	for name, isGraceful := range map[string]bool{"stop": true, "crash": false} {
		t.Run(name, func(t *testing.T) {
			volume, query := memorykv.NewVolume(), model.Query{Subject: "mallory", Action: "read", Resource: "data"}
			f := newIndexFixture(t, volume)
			machine := f.disk.GetMachine()
			machine.GetIndex().Add(model.Record{
				ID: model.NewID(machine.GetSummary().Index, 100, [16]byte{1}), Subject: query.Subject,
				ExpiresAt: model.MaxTime,
				Permission: model.Permission{
					Resource: query.Resource,
					Actions:  []string{query.Action},
				},
			})
			testutil.RequireEqual(t, "reason with the damage", decideAtFloor(machine, query).Reason, pb.Reason_ALLOWED)
			if isGraceful {
				testutil.RequireNoError(t, f.disk.Close())
			}
			restarted := openDisk(t, volume.Crash(f.random), storage.Options{})
			_, err := restarted.ApplyCommitted()
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "reason after the restart", decideAtFloor(restarted.GetMachine(), query).Reason, pb.Reason_NO_GRANT)
		})
	}
}
