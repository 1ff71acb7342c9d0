package provisioning_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/statetest"
)

func TestOffboardingOfManySpellingsDoesNotExceedThePositionsOfItsEntry(t *testing.T) {
	f := statetest.NewFixture(t)
	formatSpelling := func(bits int) string {
		return strings.NewReplacer("0", "a", "1", "A").Replace(fmt.Sprintf("%05b", bits))
	}
	for index := range 8 {
		f.IssueGrant(formatSpelling(1+index), time.Hour)
		f.ExpectWrite("admin", f.NewAddRole(formatSpelling(9+index), "auditor"), statetest.Succeeded)
	}
	f.RunWrite("admin", namedUserFormat, "AAAAA")
	offboarding := f.ParseWrite(`deprovision {kind: USER entry_id: "AAAAA"}`)
	writes := append(slices.Repeat([]*pb.Write{{}}, model.MaxPosition-entity.MaxBundleSize-1), offboarding)
	statetest.RequireReason(t, apierror.FromProto(f.ApplyWrites("admin", writes...)[len(writes)-1].Error), apierror.Overloaded)
	f.ExpectWrite("admin", offboarding, statetest.Succeeded)
}
