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
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

const deletionFormat = `deprovision {kind: USER entry_id: %q}`

// runInFormats5And6 runs test in a cluster of each format. hasRule is true in format 6.
func runInFormats5And6(t *testing.T, test func(f *statetest.Fixture, hasRule bool)) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(statetest.NewFixtureOfFormat(t, format), format == migration.Format6) })
	}
}

func expectAccess(f *statetest.Fixture, subject string, expected bool) {
	f.Helper()
	testutil.RequireEqual(f, subject+" has access", f.DecideCheck(subject, "docs/a").Reason == pb.Reason_ALLOWED, expected)
}

func getReasonIf(isRefused bool, reason string) string {
	if isRefused {
		return reason
	}
	return statetest.Succeeded
}

// requestWithToken records userID as the token ID of subject.
func requestWithToken(f *statetest.Fixture, subject, userID, reason string) {
	f.Helper()
	name := "e" + f.NewID()
	f.RunWrite("admin", `create_entitlement {entitlement {name: %q resource: "other" actions: "read"
		requesters {subjects: %q}}}`, name, subject)
	request := f.ParseWrite(`request_access {entitlement: %q actions: "read" justification: "x"}`, name)
	f.ExpectWriteBy(newTokenCaller(subject, userID), request, reason)
}

// keyModel lists the writes that make several names one person by the rules of docs/people.md, in any order.
type keyModel struct {
	// names belong to one person, and strangers to others.
	names, strangers []string
	// directoryWrites are possible in format 4.
	directoryWrites, laterWrites []func()
}

func newKeyModel(f *statetest.Fixture, random *rand.Rand) *keyModel {
	m := &keyModel{}
	addUser := func(subjects *[]string, externalID, name string) {
		*subjects = append(*subjects, name)
		m.directoryWrites = append(m.directoryWrites, func() { putActiveUser(f, name, externalID, name, 0) })
	}
	addName := func(name string, write func()) {
		if random.IntN(3) > 0 {
			m.names, m.laterWrites = append(m.names, name), append(m.laterWrites, write)
		}
	}
	externalID, domain := oktaID, ""
	if random.IntN(2) == 0 {
		externalID, domain = "employee-7", "@a.example"
		addUser(&m.strangers, externalID, "bob@b.example")
		addUser(&m.strangers, externalID, "employee-7@a.example")
	} else {
		addName("new@a.example", func() { requestWithToken(f, "new@a.example", oktaID, statetest.Succeeded) })
	}
	addUser(&m.strangers, "00u99999", "carl"+domain)
	addUser(&m.names, externalID, "Ann"+domain)
	addUser(&m.names, externalID, "Ann.Admin"+domain)
	m.directoryWrites = append(m.directoryWrites, func() {
		putActiveUser(f, "former", externalID, "former"+domain, 0)
		f.RunWrite("admin", deletionFormat, "former")
	})
	m.names = append(m.names, "former"+domain)
	addName("user:ann", func() { f.RunWrite("admin", linkFormat, "ann"+domain, "user:ann") })
	addName("user:root", func() { f.RunWrite("admin", linkFormat, "user:root", "ANN.ADMIN"+domain) })
	addName("alias", func() {
		requestWithToken(f, "alias", "pairwise", statetest.Succeeded)
		requestWithToken(f, "Ann"+domain, "pairwise", statetest.Succeeded)
	})
	return m
}

func TestEveryKeyLeadsToTheWholePersonInAnyOrderOfWritesAndUpgrades(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random := statetest.NewFixtureOfFormat(t, migration.Format4), rand.New(rand.NewPCG(seed, 0))
			m := newKeyModel(f, random)
			runShuffled := func(writes []func()) {
				for _, index := range random.Perm(len(writes)) {
					writes[index]()
				}
			}
			random.Shuffle(len(m.directoryWrites), func(a, b int) {
				m.directoryWrites[a], m.directoryWrites[b] = m.directoryWrites[b], m.directoryWrites[a]
			})
			earlyCount := random.IntN(len(m.directoryWrites) + 1)
			runShuffled(m.directoryWrites[:earlyCount])
			if random.IntN(2) == 0 {
				f.RaiseFormat(migration.Format5)
			}
			f.RaiseFormat(migration.Format6)
			runShuffled(slices.Concat(m.directoryWrites[earlyCount:], m.laterWrites))
			// The deletion of the only user so far has offboarded the subject of its token.
			if f.Machine.GetSummary().Access.IsSuspended("new@a.example") {
				f.ExpectWrite("admin", f.NewReinstatement("new@a.example"), statetest.Succeeded)
			}
			f.ReopenMachine(state.Options{})

			isFormer := func(name string) bool { return strings.HasPrefix(name, "former") }
			present := slices.DeleteFunc(slices.Clone(m.names), isFormer)
			for _, name := range present {
				for _, other := range slices.Concat(present, m.strangers) {
					isSame := f.OpenTables().Requests.MayBeSamePerson(name, statetest.NewCaller(other))
					testutil.RequireEqual(t, name+" counts as "+other, isSame, slices.Contains(present, other))
				}
			}
			for _, suspended := range m.names {
				for _, name := range slices.Concat(present, m.strangers) {
					f.IssueGrant(name, time.Hour)
				}
				t.Log("suspending", suspended)
				f.ExpectWrite("admin", f.NewSuspension(suspended), statetest.Succeeded)
				for _, name := range slices.Concat(present, m.strangers) {
					expectAccess(f, name, !slices.Contains(present, name))
				}
				f.ExpectWrite("admin", f.NewReinstatement(present[random.IntN(len(present))]), statetest.Succeeded)
			}
		})
	}
}

func TestTokenIDConnectsItsSubjectToTheLinkedSubjectsOfItsPerson(t *testing.T) {
	for write, ended := range map[string]string{
		`suspend_subject {subject: "new"}`: "user:ann", `suspend_subject {subject: "user:ann"}`: "new", statetest.Deactivation: "new",
	} {
		runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
			putActiveUser(f, "u", oktaID, "ann", 0)
			f.RunWrite("admin", linkFormat, "ann", "user:ann")
			isSame := f.OpenTables().Requests.MayBeSamePerson("user:ann", newTokenCaller("new", oktaID))
			testutil.RequireEqual(f, "the token counts as the certificate", isSame, hasRule)
			requestWithToken(f, "new", oktaID, statetest.Succeeded)
			f.IssueGrant(ended, time.Hour)
			f.RunWrite("admin", "%s", write)
			expectAccess(f, ended, !hasRule)
		})
	}
}

func TestSuspensionOfATokensSubjectCoversALaterUserWithItsID(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		requestWithToken(f, "new", oktaID, statetest.Succeeded)
		f.ExpectWrite("admin", f.NewSuspension("new"), statetest.Succeeded)
		putActiveUser(f, "u", oktaID, "ann", 0)
		expectAuthentication(f, "ann", 0, !hasRule)
	})
}

func TestTokenIDUndoesNoUnlink(t *testing.T) {
	for _, unlinked := range []string{"ann", "bob"} {
		for suspended, other := range map[string]string{"ann": "bob", "bob": "ann"} {
			f := statetest.NewFixture(t)
			putActiveUser(f, "ann", oktaID, "ann", 0)
			putActiveUser(f, "bob", oktaID, "bob", 0)
			f.RunWrite("admin", `unlink_subject {subject: %q}`, unlinked)
			requestWithToken(f, "ann", oktaID, statetest.Succeeded)
			requestWithToken(f, "new", oktaID, statetest.Succeeded)
			f.ExpectWrite("admin", f.NewSuspension(suspended), statetest.Succeeded)
			expectAuthentication(f, other, 0, true)
		}
	}
}

func TestOffboardingCoversALinkOfAnotherLetterCase(t *testing.T) {
	for _, earlierNames := range [][]string{nil, {"lee"}} {
		runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
			f.RunWrite("admin", linkFormat, "ann", "user:ann")
			for revision, name := range append(earlierNames, "Ann") {
				putActiveUser(f, "u", "", name, revision)
			}
			f.RunWrite("admin", statetest.Deactivation)
			expectAuthentication(f, "user:ann", 0, !hasRule)
		})
	}
}

func TestUserOfAnotherDomainHidesNoSuspensionOfADeletedUser(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		for _, name := range []string{"ann@a.example", "bob@b.example"} {
			putActiveUser(f, name, "employee-7", name, 0)
			f.ExpectWrite("admin", f.NewSuspension(name), statetest.Succeeded)
			f.RunWrite("admin", deletionFormat, name)
		}
		putActiveUser(f, "u", "employee-7", "ann.lee@a.example", 0)
		expectAuthentication(f, "ann.lee@a.example", 0, !hasRule)
	})
}

func TestUserBeyondTheSubjectsOfItsPersonIsRefused(t *testing.T) {
	const userFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %[1]q target: %[1]q active: true
		external_id: %q revision: %d}}`
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		for index := range tables.MaxPersonSubjectCount {
			putActiveUser(f, fmt.Sprint(index), oktaID, fmt.Sprint("ann", index), 0)
		}
		putActiveUser(f, "0", oktaID, "renamed", 1)
		putActiveUser(f, "updated", "", "updated", 0)
		for revision, name := range []string{"created", "updated"} {
			f.ExpectWrite("admin", f.ParseWrite(userFormat, name, oktaID, revision), getReasonIf(hasRule, apierror.LimitExceeded))
		}
	})
}

func TestTokenBeyondTheSubjectsOfItsIDIsRefused(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		const maxCount = 32
		for index := range maxCount + 1 {
			requestWithToken(f, fmt.Sprint("ann", index), oktaID, getReasonIf(hasRule && index == maxCount, apierror.LimitExceeded))
		}
		requestWithToken(f, "ann0", oktaID, statetest.Succeeded)
	})
}

func TestReinstatementLiftsAnOffboardingOnlyOnRequest(t *testing.T) {
	for _, offboarding := range []string{statetest.Deactivation, fmt.Sprintf(deletionFormat, "u")} {
		for _, subject := range []string{"ann", "user:ann"} {
			runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
				putActiveUser(f, "u", "", "ann", 0)
				f.RunWrite("admin", linkFormat, "ann", "user:ann")
				f.RunWrite("admin", "%s", offboarding)
				f.ExpectWrite("admin", f.NewReinstatement(subject), getReasonIf(hasRule, apierror.FailedPrecondition))
				f.ExpectWrite("admin", f.NewSuspension(subject), statetest.Succeeded)
				f.ExpectWrite("admin", f.NewReinstatement(subject), getReasonIf(hasRule, apierror.FailedPrecondition))
				expectAuthentication(f, subject, 0, !hasRule)
				override := f.ParseWrite(`reinstate_subject {subject: %q overrides_offboarding: true}`, subject)
				f.ExpectWrite("admin", override, getReasonIf(!hasRule, apierror.FailedPrecondition))
				expectAuthentication(f, subject, 0, true)
			})
		}
	}
}
