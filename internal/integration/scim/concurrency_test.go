package scim

import (
	"fmt"
	"net/http"
	"testing"

	"polaris.example/grantd/internal/model/apierror"
)

// runInterleavings runs inner before each API call of outer in turn, each time on a new fixture, and then verifyState.
func runInterleavings(t *testing.T, createFixture func(*testing.T) *fixture, outer, inner, verifyState func(*fixture)) {
	for callIndex := 0; ; callIndex++ {
		f := createFixture(t)
		hasRun := f.interceptCall(callIndex, func() error {
			inner(f)
			return nil
		})
		outer(f)
		if !hasRun() {
			return
		}
		verifyState(f)
	}
}

// offboardings are the requests that end the access of alice. Each requires a response that reports success.
var offboardings = map[string]func(*fixture){
	"deactivation":   func(f *fixture) { f.patchResource(f.alice, deactivation) },
	"deletion":       func(f *fixture) { f.deleteResource(f.alice) },
	"member removal": func(f *fixture) { f.patchResource(f.sre, removalFormat, f.aliceID) },
	"replacement":    func(f *fixture) { f.patchResource(f.sre, `{"op": "replace", "path": "members", "value": []}`) },
	"group deletion": func(f *fixture) { f.deleteResource(f.sre) },
}

func TestNoConcurrentUpdateRefusesOrUndoesAnOffboarding(t *testing.T) {
	updates := map[string]func(*fixture){
		"rename": func(f *fixture) { f.sendRequest(http.MethodPatch, f.alice, formatPatch(renameFormat, "alice2")) },
		"externalId": func(f *fixture) {
			f.sendRequest(http.MethodPatch, f.alice, formatPatch(`{"op": "replace", "path": "externalId", "value": "y"}`))
		},
		"group rename": func(f *fixture) {
			f.sendRequest(http.MethodPatch, f.sre, formatPatch(`{"op": "replace", "path": "displayName", "value": "ops"}`))
		},
	}
	verifyState := func(f *fixture) {
		f.expectAccess("alice", false)
		f.expectAccess("alice2", false)
	}
	for offboardingName, offboarding := range offboardings {
		for updateName, update := range updates {
			t.Run(offboardingName+" and "+updateName, func(t *testing.T) {
				for _, createFixture := range []func(*testing.T) *fixture{newFixture, newUpgradedFixture} {
					runInterleavings(t, createFixture, offboarding, update, verifyState)
					runInterleavings(t, createFixture, update, offboarding, verifyState)
				}
			})
		}
	}
}

func TestConcurrentReactivationDoesNotUndoARemoval(t *testing.T) {
	reactivateUser := func(f *fixture) {
		f.patchResource(f.alice, deactivation)
		f.patchResource(f.alice, activation)
	}
	verifyState := func(f *fixture) { f.expectAccess("alice", false) }
	for _, name := range []string{"member removal", "replacement"} {
		runInterleavings(t, newUpgradedFixture, offboardings[name], reactivateUser, verifyState)
		runInterleavings(t, newUpgradedFixture, reactivateUser, offboardings[name], verifyState)
	}
}

func TestConcurrentUpdatesAreBothApplied(t *testing.T) {
	renameUser := func(f *fixture) { f.patchResource(f.alice, renameFormat, "alice2") }
	changeOthers := func(f *fixture) {
		f.patchResource(f.alice, `{"op": "replace", "path": "externalId", "value": "changed"}`)
		f.patchResource(f.sre, removalFormat, f.aliceID)
		f.patchResource(f.sre, addFormat, f.aliceID)
	}
	verifyState := func(f *fixture) {
		f.expectResponse(http.StatusOK, http.MethodGet, f.alice, "", "alice2", "changed")
		f.expectAccess("alice2", true)
		f.expectAccess("alice", false)
	}
	runInterleavings(t, newFixture, renameUser, changeOthers, verifyState)
	runInterleavings(t, newFixture, changeOthers, renameUser, verifyState)
}

func TestRetryCompletesTheCreationOfAGroup(t *testing.T) {
	for callIndex := 0; ; callIndex++ {
		f := newFixture(t)
		body := fmt.Sprintf(`{"displayName": "dba", "members": [{"value": %q}]}`, f.aliceID)
		hasRun := f.interceptCall(callIndex, func() error { return apierror.New(apierror.NoQuorum, "injected") })
		recorder := f.sendRequest(http.MethodPost, "Groups?excludedAttributes=members", body)
		if !hasRun() {
			return
		}
		if recorder.Code != http.StatusServiceUnavailable || recorder.Header().Get("Retry-After") == "" {
			t.Fatalf("the failure of call %d returned %d %v, expected 503 with Retry-After", callIndex, recorder.Code, recorder.Header())
		}
		f.expectMemberCount("Groups/"+f.createResource("Groups", "%s", body), 1)
		f.expectResponse(http.StatusConflict, http.MethodPost, "Groups", body, uniqueness)
	}
}
