package provisioning_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// getSpelling returns one of 256 letter cases of a name. Index 0 is the lowercase one.
func getSpelling(index int) string {
	return strings.NewReplacer("0", "a", "1", "A").Replace(fmt.Sprintf("%08b", index))
}

func TestSpellingBeyondTheLimitOfItsIssuerIsRefused(t *testing.T) {
	const maxCount = 8
	for name, newWrite := range map[string]func(f *statetest.Fixture, subject string) *pb.Write{
		"grant": func(f *statetest.Fixture, subject string) *pb.Write { return f.NewGrant(subject, time.Hour) },
		"delegation": func(f *statetest.Fixture, subject string) *pb.Write {
			return f.NewDelegation(f.IssueGrant("admin", time.Hour), subject)
		},
		"membership": func(f *statetest.Fixture, subject string) *pb.Write {
			return f.ParseWrite(`add_member {group: "sre" subject: %q ttl {seconds: 3600}}`, subject)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
				f.RunWrite("admin", `create_group {group: "sre"}`)
				f.RunWrite("admin", `grant {group: "sre" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`)
				putActiveUser(f, "u", "", getSpelling(255), 0)
				for index := 1; index <= maxCount+1; index++ {
					f.ExpectWrite("admin", newWrite(f, getSpelling(index)), getReasonIf(hasRule && index > maxCount, apierror.LimitExceeded))
				}
				for _, index := range []int{0, 1, 255} {
					f.ExpectWrite("admin", newWrite(f, getSpelling(index)), statetest.Succeeded)
				}
				f.ExpectWrite("admin", f.NewAddRole("other", "admin"), statetest.Succeeded)
				f.ExpectWrite("other", f.NewGrant(getSpelling(maxCount+1), time.Hour), statetest.Succeeded)
				f.RunWrite("admin", statetest.Deactivation)
				isAllowed := func(index int) bool { return f.DecideCheck(getSpelling(index), "docs/a").Reason == pb.Reason_ALLOWED }
				testutil.RequireEqual(f, "a spelling keeps its access", isAllowed(maxCount) || isAllowed(maxCount+1), !hasRule)
				f.RaiseFormat(migration.Format6)
				for index := range 256 {
					expectAccess(f, getSpelling(index), false)
				}
			})
		})
	}
}

func TestAtomicWriteCannotExceedTheLimitOfSpellings(t *testing.T) {
	f := statetest.NewFixture(t)
	var steps []*pb.Write
	for index := 1; index <= 9; index++ {
		steps = append(steps, f.NewGrant(getSpelling(index), time.Hour))
	}
	atomic := statetest.NewAtomicSample(steps...)
	atomic.GetAtomicWrite().OperationId = f.NewID()
	f.ExpectWrite("admin", atomic, apierror.LimitExceeded)
	expectAccess(f, getSpelling(1), false)
}

func TestOffboardingFindsASpellingThatFormat5DidNotRecord(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	putActiveUser(f, "u", "", getSpelling(0), 0)
	for index := range 40 {
		f.IssueGrant(getSpelling(index), time.Hour)
	}
	f.RaiseFormat(migration.Format6)
	f.RunWrite("admin", statetest.Deactivation)
	for index := range 40 {
		expectAccess(f, getSpelling(index), false)
	}
}

func TestNewUserInheritsTheRoleOfNoSpelling(t *testing.T) {
	const maxCount = 64
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		putActiveUser(f, "u", "", getSpelling(0), 0)
		for index := 1; index <= maxCount+1; index++ {
			f.ExpectWrite("admin", f.NewAddRole(getSpelling(index), "auditor"), getReasonIf(hasRule && index > maxCount, apierror.LimitExceeded))
		}
		f.RunWrite("admin", deletionFormat, "u")
		putActiveUser(f, "v", "", getSpelling(0), 0)
		roleCount := 0
		for index := range 256 {
			roleCount += len(f.Machine.GetSummary().Access.ListBindings(getSpelling(index)))
		}
		testutil.RequireEqual(f, "no role remains", roleCount == 0, hasRule)
	})
}

func TestResumedImportGivesNoAccessToAReusedName(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		putActiveUser(f, "u", "", "ann", 0)
		f.RunWrite("admin", `create_group {group: "sre"}`)
		f.ExpectWrite("admin", f.NewImport("first", time.Hour), statetest.Succeeded)
		f.RunWrite("admin", deletionFormat, "u")
		putActiveUser(f, "v", "", "ann", 0)
		f.RunWrite("admin", `delete_group {group: "sre"}`)
		f.RunWrite("admin", `create_group {group: "sre" reuse_name: true}`)
		for _, row := range []*pb.Write{
			f.NewImport("Ann", time.Hour),
			f.NewImport("", time.Hour, func(request *pb.GrantRequest) { request.Group = "sre" }),
			f.ParseWrite(`add_member {group: "sre" subject: "bob" expires_at {%s} import_options {}}`, f.Now.Add(time.Hour).ToProto()),
		} {
			f.ExpectWrite("admin", row, getReasonIf(hasRule, apierror.SubjectRevoked))
		}
	})
}
