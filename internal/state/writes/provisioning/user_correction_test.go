package provisioning_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestSuspensionCoversATokenSubjectThatHasWritten(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
		putActiveUser(f, "u", oktaID, "ann", 0)
		parent := f.IssueGrant("new", time.Hour)
		f.ExpectWriteBy(newTokenCaller("new", oktaID), f.NewDelegation(parent, "bot"), statetest.Succeeded)
		f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
		expectAccess(f, "new", !isFormat6)
		expectAccess(f, "bot", !isFormat6)
	})
}

// In each order, "s" suspends the first user, "d" deletes it, "r" reinstates it, and "6" upgrades.
func TestRecreatedUserWithANicknameKeepsItsSuspension(t *testing.T) {
	for order, isInherited := range map[string]bool{
		"6sd": true, "6ds": true, "s6": true, "s6d": true, "sd6": true, "sd": false, "6d": false, "6s": true, "6sdr": false,
	} {
		for name, isSameDomain := range map[string]bool{"ann.lee@example.com": true, "lee@example.com": true, "ann@example.org": false} {
			t.Run(order+"/"+name, func(t *testing.T) {
				f := statetest.NewFixtureOfFormat(t, migration.Format5)
				putActiveUser(f, "u", "ann", "ann@example.com", 0)
				for _, step := range order {
					map[rune]func(){
						's': func() { f.ExpectWrite("admin", f.NewSuspension("ann@example.com"), statetest.Succeeded) },
						'd': func() { f.RunWrite("admin", deletionFormat, "u") },
						'r': func() {
							f.RunWrite("admin", `reinstate_subject {subject: "ann@example.com" overrides_offboarding: true}`)
						},
						'6': func() { f.RaiseFormat(migration.Format6) },
					}[step]()
				}
				putActiveUser(f, "v", "ann", name, 0)
				testutil.RequireEqual(t, "suspension", f.Machine.GetSummary().Access.IsSuspended(name), isInherited && isSameDomain)
				if isInherited && isSameDomain {
					f.ExpectWrite("admin", f.NewReinstatement(name), statetest.Succeeded)
					testutil.RequireEqual(t, "suspension of the first user", f.Machine.GetSummary().Access.IsSuspended("ann@example.com"), true)
				}
			})
		}
	}
}

func TestCorrectedExternalIDSeparatesUsersThatNoAdminHasLinked(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
			putActiveUser(f, "u", "100001", "ann", 0)
			putActiveUser(f, "v", "100001", "robert", 0)
			putActiveUser(f, "v", "100001", "bob", 1)
			putActiveUser(f, "w", "100002", "bob-admin", 0)
			if isLinked {
				f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "bob"}`)
			}
			putActiveUser(f, "v", "100002", "bob", 2)
			putActiveUser(f, "x", "100001", "ann-admin", 0)
			isSeparated := isFormat6 && !isLinked
			for _, subject := range []string{"ann", "ann-admin", "bob", "bob-admin"} {
				f.IssueGrant(subject, time.Hour)
			}
			f.ExpectWrite("admin", f.NewSuspension("robert"), statetest.Succeeded)
			for subject, expected := range map[string]bool{"ann": isSeparated, "bob": false, "bob-admin": false} {
				expectAccess(f, subject, expected)
			}
			if isSeparated {
				f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
				expectAccess(f, "ann-admin", false)
			}
		})
	}
}

func TestActivationBeyondTheLimitMergesTheTwoOldest(t *testing.T) {
	const limit = 32
	runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
		roles := []string{"auditor", "checker"}
		for index := range limit + 1 {
			putActiveUser(f, "u", "", "ann", 2*index)
			if index < len(roles) {
				f.ExpectWrite("admin", f.NewAddRole("ann", roles[index]), statetest.Succeeded)
			}
			f.RunWrite("admin", statetest.Deactivation)
		}
		result := f.ApplyWrites("admin", f.ParseWrite(statetest.PutUserFormat, "u", "ann", 2*limit+2))[0]
		testutil.RequireEqual(f, "success of the activation", result.Error == nil, isFormat6)
		if !isFormat6 {
			return
		}
		testutil.RequireEqual(f, "count of dormant rights", len(getPerson(f, "ann").DormantRights), limit)
		for range limit {
			testutil.RequireEqual(f, "role count before the last confirmation", len(f.Machine.GetSummary().Access.ListBindings("ann")), 0)
			f.RunWrite("admin", `confirm_person {subject: "ann" identity: RETURNING}`)
		}
		testutil.RequireEqual(f, "role count", len(f.Machine.GetSummary().Access.ListBindings("ann")), len(roles))
		expectAuthentication(f, "ann", time.Hour, true)
	})
}

// In each order, "u" and "v" create the two users, "l" links them, and "6" upgrades.
func TestCorrectedExternalIDKeepsALinkFromFormat5(t *testing.T) {
	for _, order := range []string{"luv6", "ulv6", "uvl6", "l6uv", "ul6v"} {
		t.Run(order, func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, migration.Format5)
			for _, step := range order {
				map[rune]func(){
					'u': func() { putActiveUser(f, "u", "100001", "ann", 0) },
					'v': func() { putActiveUser(f, "v", "100001", "ann-admin", 0) },
					'l': func() { f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-admin"}`) },
					'6': func() { f.RaiseFormat(migration.Format6) },
				}[step]()
			}
			putActiveUser(f, "v", "100002", "ann-admin", 1)
			f.IssueGrant("ann-admin", time.Hour)
			f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
			expectAccess(f, "ann-admin", false)
		})
	}
}

func TestSuspensionRefusesOnlyTheCorrectedExternalID(t *testing.T) {
	const correctedID = "00u22222bbbbbbbbbbbb"
	for _, firstName := range []string{"bob", "robert"} {
		f := statetest.NewFixture(t)
		putActiveUser(f, "u", oktaID, "ann", 0)
		putActiveUser(f, "v", oktaID, firstName, 0)
		putActiveUser(f, "v", oktaID, "bob", 1)
		f.ExpectWrite("admin", f.NewSuspension("bob"), statetest.Succeeded)
		putActiveUser(f, "v", correctedID, "bob", 2)
		f.ExpectWrite("admin", f.NewReinstatement("ann"), statetest.Succeeded)
		f.RunWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db" actions: "read" requesters {subjects: ["ann", "new"]}}}`)
		f.ExpectWriteBy(newTokenCaller("ann", oktaID), f.NewRequest("db"), statetest.Succeeded)
		f.ExpectWriteBy(newTokenCaller("new", correctedID), f.NewRequest("db"), apierror.Unauthenticated)
	}
}

func TestCorrectedExternalIDSeparatesUsersWithTheirLinkedSubjects(t *testing.T) {
	// Each step links two subjects, or unlinks one. expected has the subjects of the corrected user's person.
	for _, test := range []struct{ steps, expected string }{
		{"bob=bob-key ann=ann-key", "bob bob-key"},
		{"laptop=bob-key bob-key=bob ann-key=ann", "bob bob-key laptop"},
		{"bob=bob-key bob-key=ann", "ann bob bob-key"},
		{"bob=bob-key bob-key=ann bob-key", "bob"},
		{"bob=bob-key bob-key=laptop bob-key", "ann bob laptop"},
	} {
		f := statetest.NewFixture(t)
		putActiveUser(f, "u", "100001", "ann", 0)
		putActiveUser(f, "v", "100001", "bob", 0)
		for step := range strings.FieldsSeq(test.steps) {
			if subject, other, isLink := strings.Cut(step, "="); isLink {
				f.RunWrite("admin", `link_subject {subject: %q other_subject: %q}`, subject, other)
			} else {
				f.RunWrite("admin", `unlink_subject {subject: %q}`, subject)
			}
		}
		putActiveUser(f, "v", "100002", "bob", 1)
		subjects := slices.Sorted(slices.Values(tables.ListPersonSubjects(getPerson(f, "bob"))))
		testutil.RequireEqual(t, "the subjects after "+test.steps, strings.Join(subjects, " "), test.expected)
	}
}

func TestLinksOutlastARenameAndAnEarlierCorrection(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "100001", "ann", 0)
	putActiveUser(f, "v", "100001", "robert", 0)
	f.RunWrite("admin", `link_subject {subject: "robert" other_subject: "bob-key"}`)
	putActiveUser(f, "v", "100001", "bob", 1)
	putActiveUser(f, "w", "100002", "carol", 0)
	putActiveUser(f, "v", "100002", "bob", 2)
	putActiveUser(f, "v", "100003", "bob", 3)
	for _, subject := range []string{"ann", "bob-key", "carol"} {
		f.IssueGrant(subject, time.Hour)
	}
	f.ExpectWrite("admin", f.NewSuspension("bob"), statetest.Succeeded)
	for subject, expected := range map[string]bool{"ann": true, "bob-key": false, "carol": true} {
		expectAccess(f, subject, expected)
	}
}

// A provider can rename a user by a deletion and a creation, in either order, so a deleted user may be an earlier account.
func TestCorrectedExternalIDKeepsADeletedUserAndItsLinks(t *testing.T) {
	// In each order, "d" deletes the first user, "v" creates its new account, and "w" creates a stranger with the same external ID.
	for _, order := range []string{"vd", "dv", "vdw", "wvd"} {
		f := statetest.NewFixture(t)
		putActiveUser(f, "u", "100001", "ann", 0)
		f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-key"}`)
		for _, step := range order {
			map[rune]func(){
				'd': func() { f.RunWrite("admin", deletionFormat, "u") },
				'v': func() { putActiveUser(f, "v", "100001", "anne", 0) },
				'w': func() { putActiveUser(f, "w", "100001", "bob", 0) },
			}[step]()
		}
		putActiveUser(f, "v", "100002", "anne", 1)
		testutil.RequireEqual(t, "the person of the certificate after "+order, getPerson(f, "ann-key").PersonId, getPerson(f, "anne").PersonId)
		f.IssueGrant("anne", time.Hour)
		f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
		expectAccess(f, "anne", false)
	}
}

func TestCorrectedExternalIDOffboardsTheLinksOfAnInactiveUser(t *testing.T) {
	const userFormat = `put_directory_entry {entry {kind: USER entry_id: "u" external_id: %q name: "ann" target: "ann" revision: 1}}`
	for _, isOwnCorrection := range []bool{false, true} {
		f := statetest.NewFixture(t)
		putActiveUser(f, "u", "100001", "ann", 0)
		putActiveUser(f, "v", "100001", "bob", 0)
		for _, name := range []string{"ann", "bob"} {
			f.RunWrite("admin", `link_subject {subject: %q other_subject: "%[1]s-key"}`, name)
			f.IssueGrant(name+"-key", time.Hour)
		}
		if isOwnCorrection {
			f.RunWrite("admin", userFormat, "100002")
		} else {
			f.RunWrite("admin", userFormat, "100001")
			putActiveUser(f, "v", "100002", "bob", 1)
		}
		expectAccess(f, "ann-key", false)
		expectAccess(f, "bob-key", true)
	}
}

func TestSuspensionCoversATokenSubjectWhoseWriteWasRefused(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.IssueGrant("new", time.Hour)
	f.ExpectWriteBy(newTokenCaller("new", oktaID), f.NewRevokeSubject("other"), apierror.PermissionDenied)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectAccess(f, "new", false)
}
