package storage_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
)

// authorWriteCount counts the log entries, and the audit records, of writeFrozenAuthor.
const authorWriteCount = 2

// frozenCredentialGroups has the groups that the credential of a subject names.
var frozenCredentialGroups = map[string][]string{"team-lead": {"team-leads"}}

// writeFrozenAuthor leaves an entitlement that depends on the certificate of its author.
func writeFrozenAuthor(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 3300)
	runWrite("admin", `add_role {group: "team-leads" role: "issuer" scopes: "team/**" max_ttl {seconds: 3600}}`)
	runWrite("team-lead", `create_entitlement {entitlement {name: "team" requesters {subjects: "member"} resource: "team" actions: "read"}}`)
}

func verifyFrozenAuthor(t *testing.T, disk *storage.Disk) {
	reader, err := disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	response, err := reader.ListEntitlements(newFrozenCaller("admin"), &pb.ListEntitlementsRequest{Entitlement: "team"})
	testutil.RequireNoError(t, err)
	author := response.Entitlements[0].Author
	testutil.RequireEqual(t, "author", author.GetSubject(), "team-lead")
	testutil.RequireEqual(t, "serial number of the author", author.GetCertificateSerial(), "1")
}
