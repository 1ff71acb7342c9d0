package state_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/validation"
)

const (
	expensiveSeedCount = 3
	dayTTL             = "ttl {seconds: 86400}"
)

// expensiveState has at least 1,500 of everything that a write must not visit: ended memberships,
// descendants and members of the group "top", grants of one subject, and children of one grant.
type expensiveState struct {
	*statetest.Fixture
	// reachedCount is the number of groups above the subject "wide", and assignedCount that of the user "dana".
	reachedCount, assignedCount int
	// placeholders alternates the names that the tests' texts use with their values.
	placeholders []string
}

func runOnExpensiveStates(t *testing.T, test func(*expensiveState)) {
	for seed := range uint64(expensiveSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, random := &expensiveState{Fixture: statetest.NewFixture(t)}, rand.New(rand.NewPCG(seed, 0))
			s.addGroups(random)
			s.addGrants(random)
			s.addEntitlements(random)
			test(s)
		})
	}
}

func (s *expensiveState) expandPlaceholders(text string) string {
	return strings.NewReplacer(s.placeholders...).Replace(text)
}

// applyAll applies writeCount writes that must succeed in one entry, and returns the last result.
func (s *expensiveState) applyAll(caller string, writeCount int, formatWrite func(index int) string) *pb.WriteResult {
	s.Helper()
	writes := make([]*pb.Write, writeCount)
	for index := range writes {
		writes[index] = s.ParseWrite("%s", formatWrite(index))
	}
	results := s.ApplyWrites(caller, writes...)
	for _, result := range results {
		statetest.RequireReason(s, apierror.FromProto(result.Error), statetest.Succeeded)
	}
	return results[writeCount-1]
}

func (s *expensiveState) addGroups(random *rand.Rand) {
	teamCount, directCount := 1500+random.IntN(1000), 100+random.IntN(200)
	for _, name := range []string{"top", "other"} {
		s.RunWrite("admin", `create_group {group: %q admins {subjects: "lead"}}`, name)
	}
	s.applyAll("admin", teamCount, func(index int) string { return fmt.Sprintf(`create_group {group: "team%d"}`, index) })
	fanOut := 3 + random.IntN(40)
	s.applyAll("admin", teamCount, func(index int) string {
		if index < fanOut {
			return fmt.Sprintf(`add_member {group: "top" member_group: "team%d" %s}`, index, dayTTL)
		}
		return fmt.Sprintf(`add_member {group: "team%d" member_group: "team%d" %s}`, index/fanOut-1, index, dayTTL)
	})
	// The ancestors of the first teams are among them.
	s.reachedCount = directCount + 1
	s.applyAll("admin", directCount, func(index int) string {
		return fmt.Sprintf(`add_member {group: "team%d" subject: "wide" ttl {seconds: %d}}`, index, 40_000+random.IntN(40_000))
	})
	s.applyAll("admin", teamCount, func(index int) string {
		return fmt.Sprintf(`add_member {group: "team%d" subject: "user%d" %s}`, random.IntN(teamCount), index, dayTTL)
	})
	s.applyAll("lead", 2*(1500+random.IntN(1000)), func(index int) string {
		if index%2 == 0 {
			return `add_member {group: "top" subject: "churned" ` + dayTTL + `}`
		}
		return `remove_member {group: "top" subject: "churned"}`
	})
	s.assignedCount = 20 + random.IntN(60)
	s.ProvisionUser(s.assignedCount)
}

func (s *expensiveState) addGrants(random *rand.Rand) {
	var sets strings.Builder
	s.applyAll("admin", validation.MaxActionSetCount, func(setIndex int) string {
		fmt.Fprintf(&sets, ` action_sets: "set%d"`, setIndex)
		var actions strings.Builder
		for index := range validation.MaxSetActionCount - 1 {
			fmt.Fprintf(&actions, ` actions: "%0*d"`, 64+random.IntN(64), setIndex*validation.MaxSetActionCount+index)
		}
		return fmt.Sprintf(`put_action_set {name: "set%d" actions: "read" %s}`, setIndex, &actions)
	})
	issueParent := func(placeholder, fields string) string {
		id := s.RunWrite("admin", `grant {resource: "docs/**" delegation_depth: 2 %s %s}`, fields, dayTTL).Grant.GrantId
		s.placeholders = append(s.placeholders, placeholder, id)
		return id
	}
	issueParent("GROUP_GRANT", `group: "top" actions: "read"`)
	issueParent("SETS_GRANT", `subject: "grantee"`+sets.String())
	parentID := issueParent("TREE_GRANT", `subject: "grantee" actions: "read"`)
	s.applyAll("grantee", 1500+random.IntN(1000), func(int) string {
		return fmt.Sprintf(`delegate {parent_grant_id: %q subject: "job" resource: "docs/a" actions: "read" ttl {seconds: %d}}`,
			parentID, 60+random.IntN(80_000))
	})
	s.placeholders = append(s.placeholders, "ALL_SETS", sets.String(), "DAY", dayTTL)
}

func (s *expensiveState) addEntitlements(random *rand.Rand) {
	last := s.applyAll("admin", 50+random.IntN(50), func(index int) string {
		return s.expandPlaceholders(fmt.Sprintf(`create_entitlement {entitlement {name: "access%d" %s}}`, index, expensiveDefinition))
	}).Entitlement
	s.placeholders = append(s.placeholders, "LAST_ENTITLEMENT", fmt.Sprintf("entitlement_id: %q name: %q", last.EntitlementId, last.Name))
	for index := range 3 {
		result := s.RunWrite("user0", `request_access {entitlement: "access%d" actions: "read" justification: "incident"}`, index)
		s.placeholders = append(s.placeholders, fmt.Sprint("REQUEST", index), result.Request.RequestId)
	}
	s.RunWrite("admin", `create_entitlement {entitlement {name: "plain" resource: "docs/**" actions: "read"
		requesters {subjects: "user0"} approvers {subjects: "user1"} required_approvals: 1}}`)
	result := s.RunWrite("user0", `request_access {entitlement: "plain" actions: "read" justification: "incident"}`)
	s.placeholders = append(s.placeholders, "REQUEST_WITHOUT_SETS", result.Request.RequestId)
}

const expensiveDefinition = `resource: "docs/**" ALL_SETS requesters {stored_groups: "top"}
	approvers {stored_groups: "top"} required_approvals: 1`
