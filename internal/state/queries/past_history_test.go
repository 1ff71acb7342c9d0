//go:build integration

package queries_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// pastSubjects has the subjects of statetest.EntryGenerator, and a letter case that no write names.
var pastSubjects = []string{"alice", "Alice", "aLICE", "bob", "carol", "dana", "erin"}

// archivedFixture seals its audit records as late as possible, so that later writes have changed the state by then.
type archivedFixture struct {
	*statetest.Fixture
	archive auditlog.MemoryArchive
}

// newArchivedFixture returns a cluster that began in format.
func newArchivedFixture(t *testing.T, format migration.Format) *archivedFixture {
	f, entry := &archivedFixture{Fixture: statetest.NewFixture(t)}, statetest.NewFirstEntry()
	f.Store, entry.ClusterFormat = statetest.OpenStore(t, memorykv.NewVolume()), uint32(format)
	f.ReopenMachine(state.Options{AuditArchive: &f.archive})
	f.ApplyEntry(entry)
	f.ExpectWrite("admin", f.NewAddRole("auditor", "auditor"), statetest.Succeeded)
	return f
}

func (f *archivedFixture) applyEntry(entry *wire.LogEntry) state.Applied {
	if f.archive.IsSealDue(f.Machine.GetSummary().GetLastAuditSequence(), f.Now) {
		testutil.RequireNoError(f, f.archive.SealBacklog(f.NewReader().OpenAuditLog()))
	}
	return f.ApplyEntry(entry)
}

// describeLookups returns one line for each grant that allows each subject at instant. at is nil for the present.
func describeLookups(t *testing.T, reader *queries.Reader, instant model.Time, at *timestamppb.Timestamp) (lines []string) {
	caller, interval := statetest.NewCaller("auditor"), model.Interval{Earliest: instant, Latest: instant}
	byResource := &pb.ListSubjectsRequest{Resource: "docs/a", AllGrants: true, At: at, PageSize: 1000}
	subjects, err := reader.ListSubjects(caller, byResource, interval)
	testutil.RequireNoError(t, err)
	results := subjects.Subjects
	for _, subject := range pastSubjects {
		request := &pb.ListResourcesRequest{Subject: subject, Within: "docs/a", AllGrants: true, At: at, PageSize: 1000}
		resources, err := reader.ListResources(caller, request, interval)
		testutil.RequireNoError(t, err)
		results = append(results, resources.Resources...)
	}
	for _, result := range results {
		lines = append(lines, fmt.Sprintln(result.Subject, result.Resource, result.GrantId, result.Actions, result.ExpiresAt.AsTime()))
	}
	slices.Sort(lines)
	return lines
}

// describeSearches returns the events with floor that searches by subject, group and resource list.
func describeSearches(t *testing.T, reader *queries.Reader, floor model.Time) (lines []string) {
	for _, request := range []*pb.QueryAuditRequest{
		{Subject: "alice"}, {Subject: "dana"}, {Subject: "erin", Resource: "docs/a"}, {Group: "team1"}, {Group: "team2"}, {Resource: "docs/a"},
	} {
		request.StartTime, request.EndTime = floor.ToProto(), (floor + 1).ToProto()
		page, err := reader.QueryAudit(statetest.NewCaller("auditor"), request)
		testutil.RequireNoError(t, err)
		for _, match := range page.Matches {
			change := match.Event.Change
			lines = append(lines, fmt.Sprintln(request, match.Index, match.Operation, change.GetKind(), auditlog.ListRecordIDs(change)))
		}
	}
	slices.Sort(lines)
	return lines
}

func omitLines(lines, omitted []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(omitted, line) })
}

// The generator draws from every declared kind of write, and fails for one that has no sample.
func TestPastLookupsAndSearchesEqualThoseAtTheTimeForEveryKindOfWrite(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newArchivedFixture(t, migration.LatestFormat-migration.Format(seed%2))
			f.Random = rand.New(rand.NewPCG(seed, 0))
			f.RunWrite("admin", `grant {group: "*" resource: "docs/**" actions: "view" ttl {seconds: 864000}}`)
			generator, linesByFloor := statetest.NewEntryGenerator(f.Fixture), map[model.Time][]string{}
			for range 100 {
				entry := generator.DrawEntry(migration.LatestFormat)
				entry.ColdStart = nil // No lookup is answered for a time before a data loss.
				generator.ObserveResults(entry, f.applyEntry(entry).Results)
				reader, floor := f.NewReader(), f.Machine.GetSummary().Floor
				linesByFloor[floor] = append(describeLookups(t, reader, floor, nil), describeSearches(t, reader, floor)...)
			}
			f.Now, f.ClockFailure = f.Now.Add(time.Second), ""
			f.applyEntry(f.NewEntry(nil))
			reader, lineCount := f.NewReader(), 0
			// Each past lookup reads the log from its start, so only a sample is quick enough.
			for floors := range slices.Chunk(slices.Sorted(maps.Keys(linesByFloor)), 5) {
				floor := floors[len(floors)-1]
				actual := append(describeLookups(t, reader, f.Now, floor.ToProto()), describeSearches(t, reader, floor)...)
				if expected := linesByFloor[floor]; !slices.Equal(actual, expected) {
					t.Fatalf("the answers for %s add %q and omit %q", floor, omitLines(actual, expected), omitLines(expected, actual))
				}
				lineCount += len(actual)
			}
			if kindCount := len(generator.SuccessCounts); kindCount < 30 || lineCount < 100 {
				t.Errorf("the history has %d kinds of successful writes and %d results, expected at least 30 and 100", kindCount, lineCount)
			}
		})
	}
}

func TestSealedRecordsHaveTheEndsOfABundleAndOfRecordsFromTheirOwnEntry(t *testing.T) {
	f := newArchivedFixture(t, migration.LatestFormat)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "bundle" resource: "db/**" actions: "read"
		additional_resources {resource: "docs/**" actions: "read"} requesters {subjects: "alice"} delegates: "bot"}}`)
	request := f.ExpectWrite("alice", f.NewRequest("bundle"), statetest.Succeeded).Request
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: "docs/a" actions: "read"}`,
		request.AdditionalResources[0].GrantId)
	f.ExpectWrite("alice", f.NewCancellation(request), statetest.Succeeded)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", grantFormat, `group: "sre"`)
	const memberFormat = `add_member {group: "sre" subject: %q ttl {seconds: 3600}}`
	// A suspension is a security event, so it is in another record than the membership.
	applyAdminWrites(f.Fixture, f.NewRevokeSubject("bob"), f.ParseWrite(memberFormat, "bob"), f.NewRevokeSubject("bob"),
		f.ParseWrite(memberFormat, "carol"), f.NewSuspension("carol"))
	at := advancePastLookupTime(f.Fixture)
	testutil.RequireNoError(t, f.archive.SealBacklog(f.NewReader().OpenAuditLog()))
	testutil.RequireEqual(t, "past subjects", listPastReaders(f.Fixture, at), "")
	testutil.RequireEqual(t, "cancellation count", countEvents(f.Fixture, "cancel_request", &pb.QueryAuditRequest{Subject: "bot"}), 1)
}
