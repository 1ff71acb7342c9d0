package scim

import (
	"fmt"
	"net/http"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestEarlierRequestAddsNoMemberThatALaterReplacementOmitted(t *testing.T) {
	var bobID string
	createFixture := func(t *testing.T) *fixture {
		f := newFixture(t)
		bobID = f.createResource("Users", `{"userName": "bob"}`)
		return f
	}
	omitBob := func(f *fixture) {
		f.expectResponse(http.StatusOK, http.MethodPut, f.sre, fmt.Sprintf(`{"members": [{"value": %q}]}`, f.aliceID))
	}
	for method, bodyFormat := range map[string]string{
		http.MethodPut: `{"members": [{"value": %q}]}`, http.MethodPatch: formatPatch("%s", addFormat),
	} {
		t.Run(method, func(t *testing.T) {
			addBob := func(f *fixture) { f.sendRequest(method, f.sre, fmt.Sprintf(bodyFormat, bobID)) }
			runInterleavings(t, createFixture, addBob, omitBob, func(f *fixture) {
				f.expectAccess("bob", false)
				addBob(f)
				f.expectAccess("bob", true)
			})
		})
	}
}

func TestFailedAnnouncementOfAReplacementStillRemovesMembers(t *testing.T) {
	// The calls before it read the arrival index, the group and the floor.
	const announcementCallIndex = 3
	f := newFixture(t)
	f.interceptCall(announcementCallIndex, func() error { return apierror.New(apierror.NoQuorum, "injected") })
	testutil.RequireEqual(t, "status", f.sendRequest(http.MethodPut, f.sre, `{"members": []}`).Code, http.StatusServiceUnavailable)
	f.expectAccess("alice", false)
}
