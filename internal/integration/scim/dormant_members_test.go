package scim

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
)

// expectListedAlice reads the group "sre" both as a whole and with a filter for one member.
func (f *fixture) expectListedAlice(expected bool) {
	f.Helper()
	members, _ := f.expectResponse(http.StatusOK, http.MethodGet, f.sre, "")["members"].([]any)
	testutil.RequireEqual(f, "the group lists alice", len(members) == 1, expected)
	filter := url.QueryEscape(fmt.Sprintf(`id eq %q and members[value eq %q]`, f.sreID, f.aliceID))
	matchCount := f.expectResponse(http.StatusOK, http.MethodGet, "Groups?filter="+filter, "")["totalResults"]
	testutil.RequireEqual(f, "the filter matches alice", matchCount == 1.0, expected)
}

func TestProviderSeesAndRemovesADormantMember(t *testing.T) {
	const (
		removal     = `{"op": "remove", "path": "members", "value": [{"value": "%s"}]}`
		addition    = `{"op": "add", "path": "members", "value": [{"value": "%s"}]}`
		replacement = `{"op": "replace", "path": "members", "value": [{"value": "%s"}]}`
		omission    = `{"op": "replace", "path": "members", "value": [{"value": "other-than-%s"}]}`
	)
	for name, c := range map[string]struct {
		operation            string
		isListed, isAssigned bool
	}{
		"read":        {"", true, false},
		"removal":     {removal, false, false},
		"omission":    {omission, false, false},
		"replacement": {replacement, true, false},
		"addition":    {addition, true, true},
	} {
		for _, identity := range []string{"RETURNING", "NEW_HIRE"} {
			t.Run(name+"/"+identity, func(t *testing.T) {
				f := newFixture(t)
				f.patchResource(f.alice, deactivation)
				f.patchResource(f.alice, activation)
				f.expectListedAlice(true)
				if c.operation != "" {
					f.patchResource(f.sre, c.operation, f.aliceID)
				}
				f.expectListedAlice(c.isListed)
				f.expectAccess("alice", c.isAssigned)
				f.confirmAlice(identity)
				isMember := c.isAssigned || c.isListed && identity == "RETURNING"
				f.expectListedAlice(isMember)
				f.expectAccess("alice", isMember)
			})
		}
	}
}

func TestDormantMemberIsListedUntilItsOwnActivationIsDecided(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		f.patchResource(f.alice, deactivation)
		f.patchResource(f.alice, activation)
	}
	for _, hasAccess := range []bool{false, true} {
		f.expectListedAlice(true)
		f.confirmAlice("RETURNING")
		f.expectAccess("alice", hasAccess)
	}
}

func TestDormantMemberIsListedFromFormat6(t *testing.T) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		f := newProvisionedFixture(t, format)
		f.patchResource(f.alice, deactivation)
		f.patchResource(f.alice, `{"op": "replace", "value": {"externalId": "x-other", "active": true}}`)
		f.expectAccess("alice", false)
		f.expectListedAlice(format.HasRule(migration.DormantMembersAreListed))
		f.raiseFormat()
		f.expectListedAlice(true)
	}
}
