package replay

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// providerModel is an identity provider with entries of one kind. A user's subject is its external ID.
type providerModel struct {
	kind              pb.DirectoryEntry_Kind
	random            *rand.Rand
	namesByExternalID map[string]string
	idCount           int
}

func (p *providerModel) generateID() string {
	p.idCount++
	return fmt.Sprint("id", p.idCount)
}

// listEntries returns the entries of f by external ID.
func (p *providerModel) listEntries(f *statetest.Fixture) map[string]*pb.DirectoryEntry {
	page, err := f.NewReader().ListDirectoryEntries(statetest.NewCaller("admin"), &pb.ListDirectoryEntriesRequest{Kind: p.kind})
	testutil.RequireNoError(f, err)
	entries := map[string]*pb.DirectoryEntry{}
	for _, entry := range page.Entries {
		entries[entry.ExternalId] = entry
	}
	return entries
}

// pushEntry sends the same write to all clusters, which must have equal entries.
func (p *providerModel) pushEntry(externalID string, clusters ...*statetest.Fixture) {
	entry, name := p.listEntries(clusters[0])[externalID], p.namesByExternalID[externalID]
	if entry.GetName() == name {
		return
	}
	if entry == nil {
		entry = &pb.DirectoryEntry{Kind: p.kind, EntryId: p.generateID(), ExternalId: externalID, Target: name}
		if p.kind == pb.DirectoryEntry_USER {
			entry.Target, entry.Active = externalID, true
		}
	}
	entry.Name = name
	write := fmt.Sprintf("put_directory_entry {entry {%v}}", entry)
	if name == "" {
		write = fmt.Sprintf("deprovision {kind: %s entry_id: %q}", p.kind, entry.EntryId)
	}
	clusters[0].Logf("to %d clusters: %s", len(clusters), write)
	for _, f := range clusters {
		runAdminWrites(f, write)
	}
}

// changeEntries creates, renames and deletes random entries. It uses few names, so that they are often reused.
func (p *providerModel) changeEntries(clusters ...*statetest.Fixture) {
	for range p.random.IntN(8) {
		externalIDs := append(slices.Sorted(maps.Keys(p.namesByExternalID)), p.generateID())
		externalID, name := externalIDs[p.random.IntN(len(externalIDs))], fmt.Sprint("name", p.random.IntN(4))
		if !slices.Contains(slices.Collect(maps.Values(p.namesByExternalID)), name) {
			p.namesByExternalID[externalID] = name
		} else if p.random.IntN(3) == 0 {
			delete(p.namesByExternalID, externalID)
		}
		p.pushEntry(externalID, clusters...)
	}
}

// recreationDroppingCluster leaves the lost users to the push, as the replay of an earlier release does.
type recreationDroppingCluster struct{ stateCluster }

func (c recreationDroppingCluster) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if request.Writes[0].GetPutDirectoryEntry().GetEntry().GetIncomplete() {
		return &pb.BatchWriteResponse{}, nil
	}
	return c.stateCluster.BatchWrite(ctx, request)
}

// recoverUsers is like recoverHistory, but leaves the lost active users to the push unless recreatesUsers.
func recoverUsers(lost, own *statetest.Fixture, recreatesUsers bool) {
	own.Helper()
	var cluster Cluster = stateCluster{own}
	if !recreatesUsers {
		cluster = recreationDroppingCluster{stateCluster{own}}
	}
	acceptDataLoss(own)
	_, err := RepeatRevocations(own.Context(), cluster, exportHistory(lost))
	testutil.RequireNoError(own, err)
	own.AcceptGrantsAsRecovery()
}

// runTwoRestores returns the exporting clusters in chronological order, and the one that was restored from the newer backup.
func (p *providerModel) runTwoRestores(t *testing.T, recreatesUsers bool) (original, intermediate, own *statetest.Fixture) {
	original, own = newForkedHistories(t, migration.LatestFormat, grantToAlice)
	intermediate, _ = newForkedHistories(t, migration.LatestFormat, grantToAlice)
	p.changeEntries(original, own, intermediate)
	grantToAlice(original)
	grantToAlice(own)
	p.changeEntries(original, own)
	p.changeEntries(original)
	recoverUsers(original, intermediate, recreatesUsers)
	t.Log("restored the older backup")
	for _, externalID := range slices.Sorted(maps.Keys(p.namesByExternalID)) {
		p.pushEntry(externalID, intermediate)
	}
	intermediate.AdvanceTime(time.Second)
	p.changeEntries(intermediate)
	acceptDataLoss(own)
	return original, intermediate, own
}

func TestNoEntryKeepsAFormerNameAfterTwoRestores(t *testing.T) {
	seeds := []uint64{3911} // With this seed, each export renames a group to a name that only the other frees.
	for seed := range uint64(160) {
		seeds = append(seeds, seed)
	}
	for _, kind := range []pb.DirectoryEntry_Kind{pb.DirectoryEntry_USER, pb.DirectoryEntry_GROUP} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(kind, seed), func(t *testing.T) {
				t.Parallel()
				provider := &providerModel{kind: kind, random: rand.New(rand.NewPCG(seed/2, 0)), namesByExternalID: map[string]string{}}
				original, intermediate, own := provider.runTwoRestores(t, seed%4 < 2)
				restored := provider.listEntries(own)
				if seed%2 == 1 {
					requireErrorText(t, replayHistory(intermediate, own), "this export must be the last")
					testutil.RequireNoError(t, replayHistory(original, own))
					// Only these histories keep a temporary name until the later export is replayed again.
					needsSecondRun := slices.Contains([]string{"GROUP 23", "GROUP 3911", "USER 149"}, fmt.Sprint(kind, seed))
					provider.requirePresentNames(own, restored, needsSecondRun)
				} else {
					testutil.RequireNoError(t, replayHistory(original, own))
				}
				requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
				provider.requirePresentNames(own, restored, false)
			})
		}
	}
}

// requirePresentNames requires that each entry of restored has the provider's name in f.
func (p *providerModel) requirePresentNames(f *statetest.Fixture, restored map[string]*pb.DirectoryEntry, allowsTemporaryNames bool) {
	f.Helper()
	replayed := p.listEntries(f)
	for externalID, before := range restored {
		name := replayed[externalID].GetName()
		// Only a name identifies a recreated group, so the replay may delete one that the provider still has.
		if name == "" && p.kind == pb.DirectoryEntry_GROUP || allowsTemporaryNames && name == getTemporaryName(before) {
			continue
		}
		testutil.RequireEqual(f, "the name of "+externalID, name, p.namesByExternalID[externalID])
	}
}
