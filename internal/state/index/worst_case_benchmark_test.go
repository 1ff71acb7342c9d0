package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const worstCaseGroupCount = 20_000

// addAncestors lets member reach the groups below worstCaseGroupCount through 20 of them.
func (f *fixture) addAncestors(member string) {
	for group := range worstCaseGroupCount {
		if group < 20 {
			f.addMember(member, fmt.Sprint(group))
		} else {
			f.addSubgroup(fmt.Sprint(group%20), fmt.Sprint(group))
		}
	}
}

// addDescendants puts the groups below worstCaseGroupCount in 200 subgroups of "all".
func (f *fixture) addDescendants() {
	for group := range worstCaseGroupCount {
		if group < 200 {
			f.addSubgroup(fmt.Sprint("department", group), "all")
		}
		f.addSubgroup(fmt.Sprint(group), fmt.Sprint("department", group%200))
	}
}

func (f *fixture) addViewerGrant(group int, pattern string) model.ID {
	return f.addRecord(
		model.Record{
			Subject:    model.GetGroupKey(fmt.Sprint(group)),
			Permission: model.Permission{Resource: pattern, HasWildcards: true, ActionSets: []string{"viewer"}},
		},
	)
}

func (f *fixture) prepareCheck(action, path string, expected pb.Reason) func(int) bool {
	return func(int) bool { return f.decideQuery(newQuery("alice", action, path)).Reason == expected }
}

// joinAndLeave makes the calls with which apply adds and removes a member.
func (f *fixture) joinAndLeave(member, group string) bool {
	at, _ := f.getReadPoint()
	isAccepted := len(f.ListMemberships(member, group, at)) == 0 && f.CheckMembership(member, group, at) == nil
	f.revokeGrant(f.addMember(member, group))
	return isAccepted
}

// prepareDelegations has batchSize delegations share a log entry.
func (f *fixture) prepareDelegations(batchSize int) func(int) bool {
	f.addDescendants()
	for group := range model.MaxDirectGroups {
		f.addMember("alice", fmt.Sprint(group))
	}
	return func(n int) bool {
		f.now = startTime.Add(time.Duration(n / batchSize))
		at, interval := f.getReadPoint()
		_, isFound := f.FindPath("alice", "all", at, interval)
		return isFound
	}
}

// Each case builds a state, and returns operation number n, which reports whether its result is right.
var worstCases = []struct {
	name    string
	prepare func(f *fixture) func(n int) bool
}{
	{"denial_for_another_action", func(f *fixture) func(int) bool {
		f.addAncestors("alice")
		for group := range worstCaseGroupCount {
			f.addViewerGrant(group, "wiki/**")
		}
		return f.prepareCheck("write", "wiki/a/b", pb.Reason_NO_GRANT)
	}},
	{"denial_by_16_revoked_shapes", func(f *fixture) func(int) bool {
		f.addAncestors("alice")
		path := "home" + strings.Repeat("/"+strings.Repeat("x", 30), 63)
		for number := range 64_000 {
			shape := model.Shape{Wildcards: ^uint64(1 | 2<<(number/4000)), SegmentCount: 64}
			f.revokeGrant(f.addViewerGrant(number%4000, shape.FormatPattern(path)))
		}
		return f.prepareCheck("read", path, pb.Reason_REVOKED)
	}},
	{"denial_by_4096_revoked_shapes", func(f *fixture) func(int) bool {
		f.addAncestors("alice")
		path := "home" + strings.Repeat("/x", 12)
		for number := range 64_000 {
			shape := model.Shape{Wildcards: uint64(number%4096) << 1, SegmentCount: 13}
			f.revokeGrant(f.addViewerGrant(number%4000, shape.FormatPattern(path)))
		}
		return f.prepareCheck("read", path, pb.Reason_REVOKED)
	}},
	{"denial_with_both_sides_large", func(f *fixture) func(int) bool {
		f.addAncestors("alice")
		for group := range worstCaseGroupCount {
			f.addViewerGrant(worstCaseGroupCount+group, "wiki")
		}
		return f.prepareCheck("read", "wiki", pb.Reason_NO_GRANT)
	}},
	{"join_after_50000_memberships", func(f *fixture) func(int) bool {
		for range 50_000 {
			f.revokeGrant(f.addMember("alice", "team"))
		}
		return func(int) bool { return f.joinAndLeave("alice", "team") }
	}},
	{"join_after_20000_groups", func(f *fixture) func(int) bool {
		for group := range worstCaseGroupCount {
			f.revokeGrant(f.addMember("alice", fmt.Sprint(group)))
		}
		return func(n int) bool { return f.joinAndLeave("alice", fmt.Sprint(n%worstCaseGroupCount)) }
	}},
	{"nest_with_20000_descendants", func(f *fixture) func(int) bool {
		f.addDescendants()
		return func(n int) bool { return f.joinAndLeave(model.GetGroupKey("all"), fmt.Sprint("application", n%2000)) }
	}},
	{"nest_with_20000_ancestors", func(f *fixture) func(int) bool {
		f.addAncestors(model.GetGroupKey("team"))
		return func(n int) bool { return f.joinAndLeave(model.GetGroupKey(fmt.Sprint("squad", n)), "team") }
	}},
	{"delegations_in_batches", func(f *fixture) func(int) bool { return f.prepareDelegations(1000) }},
	{"delegations_alone", func(f *fixture) func(int) bool { return f.prepareDelegations(1) }},
}

func BenchmarkWorstCase(b *testing.B) {
	for _, worstCase := range worstCases {
		b.Run(worstCase.name, func(b *testing.B) {
			f := newFixture()
			f.putViewerActions("read")
			runOperation := worstCase.prepare(f)
			for n := 0; b.Loop(); n++ {
				if !runOperation(n) {
					b.Fatalf("operation %d has a wrong result", n)
				}
			}
		})
	}
}
