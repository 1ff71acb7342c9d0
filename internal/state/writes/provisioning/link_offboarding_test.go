package provisioning_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/statetest"
)

// runDirectorySteps runs steps of the form "VERB NAME [VALUE]".
// A user is named by its first subject, and VALUE follows "10000" in an external ID.
func runDirectorySteps(f *statetest.Fixture, steps string) {
	f.Helper()
	users := map[string]*pb.DirectoryEntry{}
	for step := range strings.SplitSeq(steps, ", ") {
		fields := append(strings.Fields(step), "")
		verb, name, value := fields[0], fields[1], fields[2]
		user := users[name]
		switch verb {
		case "create", "stage":
			user = &pb.DirectoryEntry{
				Kind: pb.DirectoryEntry_USER, EntryId: "u" + f.NewID(), Name: name, Target: name, ExternalId: "10000" + value, Active: verb == "create",
			}
			users[name] = user
		case "activate", "deactivate":
			user.Active = verb == "activate"
		case "rename":
			user.Name, user.Target = value, value
		case "return":
			user.Name, user.Target, user.Active = value, value, true
		case "deprovision":
			f.RunWrite("admin", `deprovision {kind: USER entry_id: %q keep_entry: true}`, user.EntryId)
			user.Active, user.Revision = false, f.OpenTables().GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, user.EntryId).Revision
			continue
		case "correct":
			user.ExternalId = "10000" + value
		default:
			runAdminStep(f, verb, name, value, user.GetEntryId())
			continue
		}
		f.RunWrite("admin", `put_directory_entry {entry {%s}}`, user)
		user.Revision++
	}
}

func runAdminStep(f *statetest.Fixture, verb, subject, value, entryID string) {
	f.Helper()
	switch verb {
	case "delete":
		f.RunWrite("admin", deletionFormat, entryID)
	case "link":
		f.RunWrite("admin", linkFormat, subject, value)
	case "confirm":
		f.RunWrite("admin", confirmationFormat, subject, value)
	case "override":
		f.RunWrite("admin", `reinstate_subject {subject: %q overrides_offboarding: true}`, subject)
	default:
		f.RunWrite("admin", `%s_subject {subject: %q}`, verb, subject)
	}
}

func TestInactiveUserSuspendsTheLinksOfItsName(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		f.IssueGrant("ann-key", time.Hour)
		runDirectorySteps(f, "link ann ann-key, stage ann 1")
		expectAccess(f, "ann-key", !hasRule)
	})
}

func TestUserThatStaysJoinedDoesNotKeepALeaversLink(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		f.IssueGrant("ann-key", time.Hour)
		runDirectorySteps(f, "create ann 1, create bob 1, create cal 1, link ann ann-key, delete cal, correct bob 2, deactivate ann")
		expectAccess(f, "ann-key", !hasRule)
	})
}

func TestLinkedSubjectIsSuspendedWhileItsUsersAreInactive(t *testing.T) {
	const joined = "link ann key, create ann 1, create bob 1, create cal 1, delete cal, "
	for steps, isSuspended := range map[string]bool{
		"link ann key, stage ann 1, activate ann":                                                         false,
		"link Ann key, stage ann 1":                                                                       true,
		"link Ann key, stage ann 1, rename ann anne, activate ann":                                        false,
		"link ann key, create new 1, stage ann 1":                                                         false,
		"link ann key, stage ann 1, create new 1":                                                         false,
		"link ann key, stage new 1, stage ann 1, activate new":                                            false,
		"link ann key, stage ann 1, create new 1, deactivate new, activate ann":                           true,
		"link ann key, stage ann 1, suspend key, activate ann":                                            true,
		"link ann key, stage ann 1, unlink key, activate ann":                                             true,
		"link ann key, stage ann 1, delete ann, create new 1":                                             true,
		"link ann key, stage ann 1, correct ann 2, activate ann":                                          true,
		"link ann key, create old 1, deactivate old, rename old ann":                                      true,
		"link ann key, create old 1, deactivate old, rename old ann, activate old":                        true,
		"link ann key, create old 1, deactivate old, rename old ann, activate old, confirm ann RETURNING": false,
		"link ann key, stage ann 1, create bob 1, correct bob 2":                                          true,
		"link ann key, stage ann 1, create bob 1, correct bob 2, activate ann":                            false,
		joined + "deactivate ann":                                                                         false,
		joined + "deactivate ann, correct bob 2":                                                          true,
		joined + "deactivate ann, correct bob 2, override key, correct bob 3":                             false,
		joined + "correct bob 2, delete ann":                                                              true,
		joined + "correct bob 2, deactivate bob":                                                          false,
		joined + "link bob key, correct bob 2, deactivate ann":                                            false,
		joined + "link bob cal, correct bob 2, deactivate ann":                                            false,
		joined + "correct bob 2, create anne 1, deactivate ann":                                           false,
		joined + "correct bob 2, deactivate ann, activate ann, confirm ann RETURNING":                     false,
		joined + "correct bob 2, deactivate ann, deactivate bob, activate bob, confirm bob RETURNING":     true,
	} {
		t.Run(steps, func(t *testing.T) {
			f := statetest.NewFixture(t)
			runDirectorySteps(f, steps)
			expectSuspension(f, "key", isSuspended)
		})
	}
}

func TestUserOfALinkThatAwaitsAnActivationNeedsNoConfirmation(t *testing.T) {
	for _, linkedName := range []string{"main@example.com", "Main@example.com"} {
		for _, steps := range []string{"create main@example.com 2", "stage main@example.com 2, activate main@example.com"} {
			f := statetest.NewFixture(t)
			f.ExpectWrite("admin", f.NewAddRole(linkedName, "auditor"), statetest.Succeeded)
			runDirectorySteps(f, "link old key, link old "+linkedName+", stage old 1, "+steps)
			expectSamePerson(f, "old", "main@example.com", true)
			expectRoleCount(f, linkedName, 1)
			for _, subject := range []string{linkedName, "main@example.com", "key"} {
				expectSuspension(f, subject, false)
			}
		}
	}
}
