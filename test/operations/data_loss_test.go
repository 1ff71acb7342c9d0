//go:build integration || race

package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// Two disks miss the revocations, and the three that have them are lost.
func TestDataLossRevivesNoRoleCertificateSubjectOrEntitlement(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	t.Setenv("GRANTD_DIRECTORY", cluster.Directory)
	directory := t.TempDir()
	exportPath, prefix := filepath.Join(directory, "audit.jsonl"), filepath.Join(directory, "recovery")
	asRecovery := []string{"--cert-file", prefix + ".crt", "--key-file", prefix + ".key"}
	injectFault := func(fault string, nodes ...string) {
		for _, node := range nodes {
			harness.RequireCommand(t, "dev", "fault", fault, node, "--directory", cluster.Directory)
		}
	}
	asFormerAdmin, _ := issueCertificate(t, cluster, "user:former")
	asSuspendedAdmin, _ := issueCertificate(t, cluster, "user:suspended")
	withStolenKey, stolenCertFile := issueCertificate(t, cluster, "user:admin")
	revokedCallers := [][]string{asFormerAdmin, asSuspendedAdmin, withStolenKey}
	harness.RequireCommand(t, "role", "add", "user:former", "admin")
	harness.RequireCommand(t, "role", "add", "user:suspended", "admin")
	harness.RequireCommand(t, "entitlement", "create", "db", "read", "db", "--requester", "user:former", "--break-glass")
	issueGrant(t, "user:kept", "--ttl", "1h")
	survivors, lost := devcluster.Voters[:2], devcluster.Voters[2:]
	for _, node := range survivors {
		harness.RequireCommand(t, "check", "user:kept", "read", "db", "--node", node)
	}
	expectOutput(t, 2, "no node reports a cold start", "recover", "accept-data-loss", "--output", prefix)

	injectFault("stop", survivors...)
	harness.RequireCommand(t, "role", "remove", "user:former", "admin")
	harness.RequireCommand(t, "suspend-subject", "user:suspended", "--allow-unknown")
	harness.RequireCommand(t, "certificate", "revoke", readSerialNumber(t, stolenCertFile))
	harness.RequireCommand(t, "entitlement", "revoke", "db")
	harness.RequireNoError(t, os.WriteFile(exportPath, []byte(harness.RequireCommand(t, "audit", "export")), 0o600))
	injectFault("kill", lost...)
	injectFault("wipe-disk", lost...)
	injectFault("start", survivors...)

	for _, node := range devcluster.Voters {
		waitForOutput(t, "recovery_subject\":\"recovery:", "status", "--json", "--node", node)
		// The last caller is the admin that was never revoked, which no replica can tell from the others.
		for _, flags := range append(revokedCallers, nil) {
			waitForOutput(t, "requires a new certificate", slices.Concat([]string{"recover", "accept-data-loss", "--node", node}, flags)...)
		}
	}
	waitForOutput(t, "Data loss accepted", "recover", "accept-data-loss", "--output", prefix)
	for _, node := range devcluster.Voters {
		waitForOutput(t, "REVOKED", append([]string{"check", "user:kept", "read", "db", "--node", node}, asRecovery...)...)
	}
	for _, flags := range revokedCallers {
		for _, command := range [][]string{{"recover", "accept-grants"}, {"request", "db", "incident"}, {"list"}} {
			waitForOutput(t, "only the recovery certificate", slices.Concat(command, flags, []string{"--timeout", "300ms"})...)
		}
	}

	expectOutput(t, 2, "no complete replay", append([]string{"recover", "accept-grants"}, asRecovery...)...)
	expectOutput(t, 0, `"repeated_count":4`, append([]string{"recover", "replay-audit", exportPath, "--json"}, asRecovery...)...)
	harness.RequireCommand(t, append([]string{"recover", "accept-grants"}, asRecovery...)...)
	harness.RequireCommand(t, "check", "user:kept", "read", "db")
	for fragment, flags := range map[string][]string{
		`"user:former" needs the role`: asFormerAdmin, "is suspended": asSuspendedAdmin, "is revoked": withStolenKey,
		"PERMISSION_DENIED": asRecovery,
	} {
		expectOutput(t, 2, fragment, append([]string{"grant", "user:new", "read", "db", "--ttl", "1h"}, flags...)...)
	}
	expectOutput(t, 2, `"db" does not exist`, append([]string{"request", "db", "incident"}, asFormerAdmin...)...)
}
