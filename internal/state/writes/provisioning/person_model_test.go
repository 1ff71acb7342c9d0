package provisioning_test

import (
	"flag"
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

// externalIDKind is what the provider of a model sends as externalId.
type externalIDKind int

const (
	idOfHuman externalIDKind = iota
	idOfEntry                // A new hire gets a leaver's account together with its generated ID.
	nicknameID
	externalIDKindCount
)

// modelHuman is the truth that the cluster cannot see. Each of its role scopes starts with scopePrefix.
type modelHuman struct {
	externalID, scopePrefix string
	// certificate is its linked subject, or empty.
	certificate string
	// isSuspended follows an admin's suspension of this human.
	isSuspended bool
}

// modelUser is a SCIM entry, and the human that has it.
type modelUser struct {
	entry *pb.DirectoryEntry
	human *modelHuman
	// hiringIndex is that of the write with which the entry last passed to a new hire.
	hiringIndex uint64
}

// peopleModel sends random changes of a few users with few names, and decides as an admin who knows every human.
type peopleModel struct {
	*statetest.Fixture
	random         *rand.Rand
	idKind         externalIDKind
	users          []*modelUser
	humans         []*modelHuman
	isScopeRemoved map[string]bool
	stepCount      int
}

var modelNames = []string{"ann", "Ann", "bob", "BOB", "cy", "dee", "eve"}

func chooseElement[T any](m *peopleModel, elements []T) T {
	return elements[m.random.IntN(len(elements))]
}

func (m *peopleModel) runWrite(format string, arguments ...any) *pb.WriteResult {
	m.Logf(format, arguments...)
	return m.RunWrite("admin", format, arguments...)
}

func (m *peopleModel) isAdmitted(subject string) bool {
	return !m.Machine.GetSummary().Access.IsSuspendedInAnyCase(subject)
}

func (m *peopleModel) addHuman() *modelHuman {
	human := &modelHuman{externalID: fmt.Sprint("00u", m.stepCount), scopePrefix: fmt.Sprintf("human/%d/", m.stepCount)}
	m.humans = append(m.humans, human)
	return human
}

// listSubjects returns the subjects under which human can get a credential.
func (m *peopleModel) listSubjects(human *modelHuman) (subjects []string) {
	for _, user := range m.users {
		if user.human == human {
			subjects = append(subjects, user.entry.Target)
		}
	}
	if human.certificate != "" {
		subjects = append(subjects, human.certificate)
	}
	return subjects
}

// putUser returns the index of the write, or 0 if another user has name.
func (m *peopleModel) putUser(user *modelUser, name string, isActive bool) uint64 {
	if slices.ContainsFunc(m.users, func(other *modelUser) bool { return other != user && strings.EqualFold(other.entry.Name, name) }) {
		return 0
	}
	entry := user.entry
	entry.Name, entry.Target, entry.Active = name, name, isActive
	if entry.Revision == 0 {
		m.users = append(m.users, user)
		if sendsIDLater := m.random.IntN(2) == 0; sendsIDLater {
			m.runWrite(`put_directory_entry {entry {%s}}`, entry)
			entry.Revision++
		}
	}
	entry.ExternalId = []string{
		idOfHuman: user.human.externalID, idOfEntry: "00u" + entry.EntryId, nicknameID: name + strings.Repeat("2", m.random.IntN(2)),
	}[m.idKind]
	index := m.runWrite(`put_directory_entry {entry {%s}}`, entry).Index
	entry.Revision++
	return index
}

// createUser creates the entry of a new human, or another entry of an earlier one that its external ID identifies.
func (m *peopleModel) createUser() {
	human := m.addHuman()
	if m.idKind == idOfHuman && m.random.IntN(2) == 0 {
		human = chooseElement(m, m.humans)
	}
	entry := &pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: fmt.Sprint(m.stepCount)}
	m.putUser(&modelUser{entry: entry, human: human}, chooseElement(m, modelNames), true)
}

func (m *peopleModel) renameUser(user *modelUser) {
	m.putUser(user, chooseElement(m, modelNames), user.entry.Active != (m.random.IntN(4) == 0))
}

// toggleUser deactivates an active user. It activates an inactive one for the same human or for a new hire.
func (m *peopleModel) toggleUser(user *modelUser) {
	if entry := user.entry; entry.Active || m.random.IntN(2) == 0 {
		m.putUser(user, entry.Name, !entry.Active)
	} else {
		user.human = m.addHuman()
		user.hiringIndex = m.putUser(user, entry.Name, true)
		// The activation can continue one that a change of the inactive user has started.
		user.hiringIndex = min(user.hiringIndex, m.getLatestActivationIndex(user))
	}
}

func (m *peopleModel) deleteUser(user *modelUser) {
	m.runWrite(`deprovision {kind: USER entry_id: %q}`, user.entry.EntryId)
	m.users = slices.DeleteFunc(m.users, func(other *modelUser) bool { return other == user })
}

func (m *peopleModel) addRole(user *modelUser) {
	m.runWrite(`add_role {subject: %q role: "agent" scopes: "%s%d"}`, user.entry.Target, user.human.scopePrefix, m.stepCount)
}

// removeRole removes, under the present subject of user, a scope that is in force there or is dormant under any of its names.
func (m *peopleModel) removeRole(user *modelUser) {
	snapshot := m.OpenTables()
	bindings := snapshot.Summary.Access.ListBindings(user.entry.Target)
	for _, dormancy := range snapshot.GetPersonTable().ListUserDormancies(user.entry) {
		bindings = append(bindings, dormancy.Rights.Roles...)
	}
	if len(bindings) > 0 {
		binding, subject := chooseElement(m, bindings), user.entry.Target
		if strings.EqualFold(binding.Subject, subject) {
			subject = binding.Subject // A role never moves between letter cases.
		}
		scope := chooseElement(m, binding.Scopes).Resource
		m.runWrite(`remove_role {subject: %q role: "agent" scopes: %q}`, subject, scope)
		m.isScopeRemoved[scope] = true
	}
}

func (m *peopleModel) linkCertificate(user *modelUser) {
	if user.human.certificate != "" {
		return
	}
	certificate := fmt.Sprint("certificate:", m.stepCount)
	if !m.isAdmitted(user.entry.Target) {
		m.runWrite(`suspend_subject {subject: %q}`, certificate)
	}
	m.Logf(linkFormat, user.entry.Target, certificate)
	if m.ApplyWrites("admin", m.ParseWrite(linkFormat, user.entry.Target, certificate))[0].Error == nil {
		user.human.certificate, user.human.isSuspended = certificate, user.human.isSuspended || !m.isAdmitted(certificate)
	}
}

// toggleSuspension suspends or reinstates the human of user, or any other, under one of its subjects.
func (m *peopleModel) toggleSuspension(user *modelUser) {
	human := chooseElement(m, []*modelHuman{user.human, chooseElement(m, m.humans)})
	if len(m.listSubjects(human)) == 0 {
		return
	}
	subject := chooseElement(m, m.listSubjects(human))
	human.isSuspended = !m.Machine.GetSummary().Access.IsSuspended(subject) || m.random.IntN(4) == 0
	switch {
	case !human.isSuspended:
		m.runWrite(`reinstate_subject {subject: %q overrides_offboarding: true}`, subject)
		if index := slices.IndexFunc(m.users, func(u *modelUser) bool { return u.entry.Target == subject && !u.entry.Active }); index >= 0 {
			m.putUser(m.users[index], subject, false) // The provider repeats the deactivation that the admin has overruled.
		}
	case subject == human.certificate:
		m.runWrite(`suspend_subject {subject: %q}`, subject)
	default:
		m.runWrite(`suspend_subject {subject: %q}`, strings.ToUpper(subject))
	}
}

// getLatestActivationIndex returns 0 if user has no unconfirmed activation.
func (m *peopleModel) getLatestActivationIndex(user *modelUser) (index uint64) {
	for _, activation := range m.OpenTables().GetPersonTable().ListUnconfirmedActivations(user.entry) {
		index = activation.Index
	}
	return index
}

func (m *peopleModel) confirmUser(user *modelUser) {
	if index := m.getLatestActivationIndex(user); index != 0 {
		identity := map[bool]string{true: "NEW_HIRE", false: "RETURNING"}[index == user.hiringIndex]
		m.runWrite(`confirm_person {subject: %q identity: %s activation_index: %d}`, user.entry.Target, identity, index)
	}
}

func (m *peopleModel) runStep() {
	if m.stepCount++; len(m.users) < 3 {
		m.createUser()
		return
	}
	chooseElement(m, []func(*modelUser){
		m.renameUser, m.renameUser, m.toggleUser, m.toggleUser, m.toggleUser, m.toggleUser, m.toggleUser, m.deleteUser, m.addRole, m.addRole,
		m.removeRole, m.linkCertificate, m.toggleSuspension, m.toggleSuspension, m.toggleSuspension, m.confirmUser, m.confirmUser,
	})(chooseElement(m, m.users))
}

// checkRoles requires that no human has another's role, and that no removed role returns.
func (m *peopleModel) checkRoles(user *modelUser) {
	for _, name := range modelNames {
		if !strings.EqualFold(name, user.entry.Target) || !m.isAdmitted(name) {
			continue
		}
		testutil.RequireEqual(m, "the admitted "+name+" is active", user.entry.Active, true)
		testutil.RequireEqual(m, "the admitted "+name+" is suspended", user.human.isSuspended, false)
		for _, binding := range m.Machine.GetSummary().Access.ListBindings(name) {
			for _, scope := range binding.Scopes {
				if !strings.HasPrefix(scope.Resource, user.human.scopePrefix) || m.isScopeRemoved[scope.Resource] {
					m.Fatalf("%s has the scope %s, which was removed or belongs to another human than %s", name, scope.Resource, user.human.scopePrefix)
				}
			}
		}
	}
}

// checkHuman requires that a suspension holds until an admin ends it for this human, and that the human cannot approve its own request.
func (m *peopleModel) checkHuman(human *modelHuman) {
	subjects := m.listSubjects(human)
	for _, subject := range subjects {
		testutil.RequireEqual(m, subject+" is admitted although suspended", human.isSuspended && m.isAdmitted(subject), false)
		if subject != subjects[0] && !m.OpenTables().Requests.MayBeSamePerson(subjects[0], statetest.NewCaller(subject)) {
			m.Fatalf("%s can approve a request of %s, which is the same human", subject, subjects[0])
		}
	}
}

func (m *peopleModel) checkIndexes() {
	unconfirmedCount, dormantRoleCount := 0, 0
	for _, person := range listPeople(m.Fixture, &pb.ListPeopleRequest{}) {
		unconfirmedCount += min(len(person.DormantRights), 1)
		for _, rights := range person.DormantRights {
			dormantRoleCount += len(rights.Roles)
		}
		for _, subject := range tables.ListPersonSubjects(person) {
			testutil.RequireEqual(m, "the person of "+subject, getPerson(m.Fixture, subject).PersonId, person.PersonId)
		}
	}
	testutil.RequireEqual(m, "unconfirmed count", len(listPeople(m.Fixture, &pb.ListPeopleRequest{UnconfirmedOnly: true})), unconfirmedCount)
	testutil.RequireEqual(m, "dormant role count", len(m.OpenTables().GetPersonTable().ListDormantRoles("")), dormantRoleCount)
}

var seedCount = flag.Uint64("seed-count", 90, "the number of random histories of people")

func TestRandomHistoriesKeepTheInvariantsOfPeople(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &peopleModel{
				Fixture: statetest.NewFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
				idKind: externalIDKind(seed) % externalIDKindCount, isScopeRemoved: map[string]bool{},
			}
			for range 100 {
				m.runStep()
				for _, user := range m.users {
					m.checkRoles(user)
				}
				for _, human := range m.humans {
					m.checkHuman(human)
				}
				m.checkIndexes()
				m.AdvanceTime(time.Duration(m.random.IntN(8)) * time.Minute)
			}
		})
	}
}
