package provisioning_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

// modelUser is a SCIM entry, and the human that truly has it.
type modelUser struct {
	entry *pb.DirectoryEntry
	human int
	// isSuspended follows an admin's suspension of that human.
	isSuspended bool
	// isUnconfirmedHire means that the entry has passed to this human without any sign that the cluster could rely on.
	isUnconfirmedHire bool
}

// providerModel sends random changes of a few users with few names. Each role has the scope "human/N" of the human that got it.
type providerModel struct {
	*statetest.Fixture
	random        *rand.Rand
	usesNicknames bool
	users         []*modelUser
	humanCount    int
}

var modelNames = []string{"ann", "Ann", "bob", "BOB", "cy", "dee", "eve"}

func (m *providerModel) runWrite(format string, arguments ...any) {
	m.Logf(format, arguments...)
	m.RunWrite("admin", format, arguments...)
}

func (m *providerModel) putUser(user *modelUser, name string, isActive bool) {
	if slices.ContainsFunc(m.users, func(other *modelUser) bool { return other != user && strings.EqualFold(other.entry.Name, name) }) {
		return
	}
	entry := user.entry
	entry.Name, entry.Target, entry.Active, entry.ExternalId = name, name, isActive, fmt.Sprint("00u", user.human)
	if m.usesNicknames {
		entry.ExternalId = name + strings.Repeat("2", m.random.IntN(2))
	}
	m.runWrite(`put_directory_entry {entry {%s}}`, entry)
	if entry.Revision++; entry.Revision == 1 {
		m.users = append(m.users, user)
	}
}

func (m *providerModel) runStep() {
	name := modelNames[m.random.IntN(len(modelNames))]
	if m.humanCount++; len(m.users) < 3 {
		m.putUser(&modelUser{entry: &pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: fmt.Sprint(m.humanCount)}, human: m.humanCount},
			name, true)
		return
	}
	user := m.users[m.random.IntN(len(m.users))]
	switch entry, choice := user.entry, m.random.IntN(12); {
	case choice < 3:
		m.putUser(user, name, entry.Active)
	case choice < 5:
		m.putUser(user, entry.Name, !entry.Active)
	case choice < 8 && !entry.Active:
		user.human, user.isSuspended, user.isUnconfirmedHire = m.humanCount, false, m.usesNicknames
		m.putUser(user, entry.Name, true)
	case choice < 8:
		m.runWrite(`add_role {subject: %q role: "agent" scopes: "human/%d"}`, entry.Target, user.human)
	case choice == 8:
		m.runWrite(`deprovision {kind: USER entry_id: %q}`, entry.EntryId)
		m.users = slices.DeleteFunc(m.users, func(other *modelUser) bool { return other == user })
	case choice == 9 && m.Machine.GetSummary().Access.IsSuspended(entry.Target) && entry.Active:
		m.runWrite(`reinstate_subject {subject: %q}`, entry.Target)
		user.isSuspended = false
	case choice == 9:
		m.runWrite(`suspend_subject {subject: %q}`, strings.ToUpper(entry.Target))
		user.isSuspended = true
	default:
		m.confirmUser(user)
	}
}

func hasForeignScope(bindings []*pb.RoleBinding, human int) bool {
	return slices.ContainsFunc(bindings, func(binding *pb.RoleBinding) bool {
		return slices.ContainsFunc(binding.Scopes, func(scope *pb.RoleScope) bool { return scope.Resource != fmt.Sprint("human/", human) })
	})
}

// confirmUser decides as an admin does who knows every human.
func (m *providerModel) confirmUser(user *modelUser) {
	if len(getPerson(m.Fixture, user.entry.Target).DormantRights) == 0 {
		return
	}
	identity := "RETURNING"
	if user.isUnconfirmedHire {
		identity = "NEW_HIRE"
	}
	user.isUnconfirmedHire = false
	m.runWrite(`confirm_person {subject: %q identity: %s}`, user.entry.Target, identity)
}

func (m *providerModel) checkInvariants() {
	policy := m.Machine.GetSummary().Access
	for _, user := range m.users {
		for _, name := range modelNames {
			if strings.EqualFold(name, user.entry.Target) && !policy.IsSuspendedInAnyCase(name) {
				testutil.RequireEqual(m, name+" has another human's role", hasForeignScope(policy.ListBindings(name), user.human), false)
				testutil.RequireEqual(m, name+" is admitted although suspended or inactive", user.isSuspended || !user.entry.Active, false)
			}
		}
	}
	unconfirmedCount := 0
	for _, person := range listPeople(m.Fixture, &pb.ListPeopleRequest{}) {
		unconfirmedCount += min(len(person.DormantRights), 1)
		for _, subject := range tables.ListPersonSubjects(person) {
			testutil.RequireEqual(m, "the person of "+subject, getPerson(m.Fixture, subject).PersonId, person.PersonId)
		}
	}
	testutil.RequireEqual(m, "unconfirmed count", len(listPeople(m.Fixture, &pb.ListPeopleRequest{UnconfirmedOnly: true})), unconfirmedCount)
}

func TestRandomProvisioningPassesOnNoRoleAndLosesNoSuspension(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &providerModel{Fixture: statetest.NewFixture(t), random: rand.New(rand.NewPCG(seed, 0)), usesNicknames: seed%2 == 0}
			for range 80 {
				m.runStep()
				m.checkInvariants()
				m.AdvanceTime(time.Duration(m.random.IntN(8)) * time.Minute)
			}
		})
	}
}
