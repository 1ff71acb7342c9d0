package cluster_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

var retirementSignature = strings.Repeat("S", 64)

func formatServerKeys(keyFingerprints ...string) string {
	return fmt.Sprintf(`server_keys {retirements {key_fingerprints: ["%s"] authority_public_key: "authority" signature: %q}}`,
		strings.Join(keyFingerprints, `", "`), retirementSignature)
}

func TestRefusedWriteLeavesNoSignedRetirementInTheAuditLog(t *testing.T) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		f, serverKeys := statetest.NewFixtureOfFormat(t, format), formatServerKeys(strings.Repeat("K", 32))
		putNode := f.ParseWrite(`put_node {expected_node {} %s}`, serverKeys)
		putNode.GetPutNode().Node = f.Machine.GetSummary().Nodes[0]
		f.ExpectWrite("admin", putNode, apierror.FailedPrecondition)
		f.ExpectRefusal("admin", apierror.FailedPrecondition, `remove_node {name: "a1" %s}`, serverKeys)
		f.ExpectRefusal("alice", apierror.PermissionDenied, `retire_authority {key_fingerprint: %q %s}`, strings.Repeat("0", 64), serverKeys)
		exported, failure := f.ExportAudit(0)
		statetest.RequireReason(t, failure, statetest.Succeeded)
		encoded, err := exported.MarshalVT()
		testutil.RequireNoError(t, err)
		expectedCount := map[migration.Format]int{migration.Format5: 3}[format]
		testutil.RequireEqual(t, "signatures in the export", bytes.Count(encoded, []byte(retirementSignature)), expectedCount)
	}
}

func TestRetirementReplacesAnEarlierOneThatItIncludes(t *testing.T) {
	first, second := strings.Repeat("1", 32), strings.Repeat("2", 32)
	for format, expectedCount := range map[migration.Format]int{migration.Format5: 2, migration.Format6: 1} {
		f := statetest.NewFixtureOfFormat(t, format)
		for _, serverKeys := range []string{formatServerKeys(first), formatServerKeys(second, first)} {
			f.RunWrite("admin", `retire_authority {key_fingerprint: %q %s}`, strings.Repeat("0", 64), serverKeys)
		}
		testutil.RequireEqual(t, "the retirement count", len(f.Machine.GetSummary().Trust.Retirements), expectedCount)
	}
}
