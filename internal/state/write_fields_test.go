package state_test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/statetest"
)

const updateFormat = `update_entitlement {entitlement {entitlement_id: "e_00000000002a0000c0ffee42" name: "orders"
	requesters {subjects: "alice"} resource: "db" actions: "read" %s}}`

func TestIgnoredFieldsOfAWriteAreValidated(t *testing.T) {
	f := statetest.NewFixture(t)
	longText := strings.Repeat("x", 1<<16)
	for _, test := range []struct{ fields, expectedReason, expectedField string }{
		{`author {credential_expires_at {seconds: 1800000000000}}`, apierror.InvalidArgument, "entitlement.author.credential_expires_at"},
		{fmt.Sprintf("creator: %q", longText), apierror.LimitExceeded, "entitlement.creator"},
		{fmt.Sprintf("author {authority_key_fingerprints: %q}", longText), apierror.LimitExceeded, "authority_key_fingerprints[0]"},
		{fmt.Sprintf(`additional_resources {resource: "a" actions: "b" grant_id: %q}`, longText), apierror.LimitExceeded, "[0].grant_id"},
		{"issuer {" + strings.Repeat(fmt.Sprintf("subjects: %q ", longText[:500]), 2000) + "}", apierror.LimitExceeded, "update_entitlement"},
	} {
		statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite(updateFormat, test.fields)), test.expectedReason, test.expectedField)
	}
}

func newLargestUpdate(f *statetest.Fixture) *pb.Write {
	newNames := func(count, length int) (names []string) {
		for index := range count {
			names = append(names, fmt.Sprintf("%0*d", length, index))
		}
		return names
	}
	write := f.ParseWrite(updateFormat, "required_approvals: 1")
	definition := write.GetUpdateEntitlement().Entitlement
	definition.Resource, definition.Actions = strings.Repeat("r", model.MaxResourceBytes), newNames(model.MaxActions, model.MaxActionBytes)
	definition.Requesters = &pb.Principals{Subjects: newNames(256, model.MaxSubjectBytes)}
	definition.Approvers = definition.Requesters
	definition.Issuer = &pb.Principals{Groups: newNames(entity.MaxBundleSize, model.MaxSubjectBytes)}
	for range entity.MaxBundleSize - 1 {
		part := &pb.ResourceAccess{Resource: definition.Resource, Actions: definition.Actions}
		definition.AdditionalResources = append(definition.AdditionalResources, part)
	}
	return write
}

func TestLargestEntitlementIsWithinTheSizeLimit(t *testing.T) {
	statetest.RequireReason(t, state.ValidateWrite(newLargestUpdate(statetest.NewFixture(t))), statetest.Succeeded)
}

func TestLargeRefusedWriteDoesNotExceedTheAuditQuota(t *testing.T) {
	f := statetest.NewFixture(t)
	write := newLargestUpdate(f)
	f.ExpectWrite("mallory", write, apierror.PermissionDenied)
	if totalBytes := f.Machine.GetSummary().EncodeProgress().Audit.Complete.TotalBytes; totalBytes > 256<<10 {
		t.Fatalf("the audit log has %d bytes, expected at most 256 KiB", totalBytes)
	}
	page, err := f.NewReader().QueryAudit(statetest.NewCaller("mallory"), &pb.QueryAuditRequest{})
	testutil.RequireNoError(t, err)
	event := page.Matches[0].Event
	testutil.RequireEqual(t, "operation_id", event.Write.GetUpdateEntitlement().GetOperationId(), write.GetUpdateEntitlement().OperationId)
	testutil.RequireEqual(t, "refusals_omitted_until is set", event.RefusalsOmittedUntil != nil, true)
}
