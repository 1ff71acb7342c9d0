package scim

import (
	"net/http"
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

const twoRecordQuota = `set_quota {subject: %q limit {grant_count: 2 size_bytes: 1000000}}`

func TestAssignmentsOfInactiveUsersCountTowardTheQuota(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", twoRecordQuota, Subject)
	first := f.createResource("Users", `{"userName": "first", "active": false}`)
	second := f.createResource("Users", `{"userName": "second", "active": false}`)
	f.patchResource(f.sre, addFormat, first)
	f.expectPatch(http.StatusBadRequest, f.sre, addFormat, second)
	f.patchResource(f.sre, removalFormat, first)
	f.patchResource(f.sre, addFormat, second)
	f.deleteResource("Users/" + second)
	f.patchResource(f.sre, addFormat, first)
	f.patchResource("Users/"+first, activation)
	f.expectAccess("first", true)
}

func TestDeactivationFreesNoQuota(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", twoRecordQuota, Subject)
	f.patchResource(f.alice, deactivation)
	for range 20 {
		f.elapsed += 10 * time.Minute
		f.applyEntry(&wire.LogEntry{})
	}
	f.patchResource(f.sre, addFormat, f.createResource("Users", `{"userName": "first"}`))
	f.expectPatch(http.StatusBadRequest, f.sre, addFormat, f.createResource("Users", `{"userName": "second"}`))
}

func TestPurgeFreesTheQuotaOfAssignmentsToADeletedGroup(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", twoRecordQuota, Subject)
	inactive := f.createResource("Users", `{"userName": "inactive", "active": false}`)
	f.deleteResource("Groups/" + f.createResource("Groups", `{"displayName": "dba", "members": [{"value": %q}]}`, inactive))
	for range 8 {
		f.elapsed += 10 * time.Minute
		f.applyEntry(&wire.LogEntry{})
	}
	f.patchResource(f.sre, addFormat, inactive)
	f.expectPatch(http.StatusBadRequest, f.sre, addFormat, f.createResource("Users", `{"userName": "third"}`))
}
