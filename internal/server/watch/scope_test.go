package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

type fakeCredentials struct{}

func (fakeCredentials) IdentifyCaller(context.Context) (*wire.Caller, *apierror.Error) {
	return statetest.NewCaller("service"), nil
}

// readFirstResponse starts a watch of the caller "service".
func readFirstResponse(f *statetest.Fixture, request *pb.WatchRequest) (*pb.WatchResponse, *apierror.Error) {
	hub := &Hub{ReadForCaller: func(_ context.Context, _ *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
		return query(f.NewReader(), f.GetInterval())
	}}
	admitted, _ := admission.NewController(2, 64<<20).StartRequest("service", admission.Watch)
	defer admitted.Finish()
	response, errReceived := &pb.WatchResponse{}, errors.New("the first response has arrived")
	w := &watcher{request: &admitted, hub: hub, credentials: fakeCredentials{}, send: func(page *Page) error {
		encoded, err := page.EncodeProtobuf()
		return errors.Join(err, response.UnmarshalVT(encoded), errReceived)
	}}
	err := w.sendPages(f.Context(), request)
	if errors.Is(err, errReceived) {
		return response, nil
	}
	return nil, apierror.From(err)
}

// accessEnd lets alice read docs/a, and returns a function that ends that access.
type accessEnd func(f *statetest.Fixture) (endAccess func())

func newWriteEnd(writes ...string) accessEnd {
	return func(f *statetest.Fixture) func() {
		for _, write := range writes[:len(writes)-1] {
			f.RunWrite("admin", "%s", write)
		}
		return func() { f.RunWrite("admin", "%s", writes[len(writes)-1]) }
	}
}

func newExpiryEnd(writes ...string) accessEnd {
	return func(f *statetest.Fixture) func() {
		newWriteEnd(writes...)(f)()
		return func() { f.AdvanceTime(2 * time.Minute) }
	}
}

const (
	ownGrant       = `grant {subject: "alice" resource: "docs/**" actions: "read" ttl {seconds: 60}}`
	groupCreation  = `create_group {group: "sre"}`
	groupGrant     = `grant {group: "sre" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`
	memberAddition = `add_member {group: "sre" subject: "alice" ttl {seconds: 60}}`
)

// accessEndsByKind has an element without cases for each kind that ends no access.
var accessEndsByKind = map[pb.Change_Kind][]accessEnd{
	pb.Change_GRANT_REVOKED: {func(f *statetest.Fixture) func() {
		grant := f.RunWrite("admin", ownGrant).Grant
		return func() { f.ExpectWrite("admin", f.NewRevoke(grant), statetest.Succeeded) }
	}},
	pb.Change_GRANT_EXPIRED:      {newExpiryEnd(ownGrant)},
	pb.Change_SUBJECT_REVOKED:    {newWriteEnd(ownGrant, `revoke_subject {subject: "alice"}`)},
	pb.Change_SUBJECT_SUSPENDED:  {newWriteEnd(ownGrant, `suspend_subject {subject: "alice"}`)},
	pb.Change_GROUP_DELETED:      {newWriteEnd(groupCreation, groupGrant, memberAddition, `delete_group {group: "sre"}`)},
	pb.Change_MEMBER_REMOVED:     {newWriteEnd(groupCreation, groupGrant, memberAddition, `remove_member {group: "sre" subject: "alice"}`)},
	pb.Change_MEMBERSHIP_EXPIRED: {newExpiryEnd(groupCreation, groupGrant, memberAddition)},
	pb.Change_ACTION_SET_CHANGED: {newWriteEnd(`put_action_set {name: "set" actions: "read"}`,
		`grant {subject: "alice" resource: "docs/**" action_sets: "set" ttl {seconds: 60}}`, `put_action_set {name: "set" actions: "write"}`)},
	pb.Change_CONDITION_CHANGED: {newWriteEnd(`put_condition {name: "open" expression: "true"}`,
		`grant {subject: "alice" resource: "docs/**" actions: "read" ttl {seconds: 60} condition: "open"}`,
		`put_condition {name: "open" expression: "false"}`)},
	pb.Change_DENY_RULE_PUT: {
		newWriteEnd(ownGrant, `put_deny_rule {name: "freeze" resource: "**" actions: "read" ttl {seconds: 60}}`),
		newWriteEnd(ownGrant, `put_action_set {name: "set" actions: "write"}`,
			`put_deny_rule {name: "freeze" resource: "docs/**" action_sets: "set" ttl {seconds: 60}}`,
			`put_action_set {name: "set" actions: ["read", "write"]}`),
	},
	pb.Change_ENTITLEMENT_REVOKED: {func(f *statetest.Fixture) func() {
		entitlement := f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded).Entitlement
		f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
		f.ExpectWrite(
			"admin",
			f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Resource = "docs/other/**" }),
			statetest.Succeeded,
		)
		return func() { f.ExpectWrite("admin", f.NewRevokeEntitlement("docs"), statetest.Succeeded) }
	}},
	pb.Change_GRANT_SHORTENED: {func(f *statetest.Fixture) func() {
		for index, team := range []string{"sre", "dba"} {
			f.RunWrite("admin", `create_group {group: %q}`, team)
			f.RunWrite("admin", `add_member {group: %q subject: "alice" ttl {seconds: %d}}`, team, 600-570*index)
		}
		f.RunWrite("admin", `create_entitlement {entitlement {
			name: "docs" requesters {stored_groups: ["dba", "sre"]} resource: "docs/a" actions: "read" max_ttl {seconds: 60}}}`)
		f.RunWrite("alice", `request_access {entitlement: "docs" justification: "x" ttl {seconds: 60}}`)
		return func() {
			f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
			f.AdvanceTime(40 * time.Second)
		}
	}},

	pb.Change_KIND_UNSPECIFIED: nil, pb.Change_GRANT_CREATED: nil, pb.Change_GRANT_RENEWED: nil, pb.Change_GRANTS_ACCEPTED: nil,
	pb.Change_GROUP_CREATED: nil, pb.Change_MEMBER_ADDED: nil, pb.Change_MEMBERSHIP_RENEWED: nil, pb.Change_SUBJECT_REINSTATED: nil,
	pb.Change_ENTITLEMENT_CREATED: nil, pb.Change_ENTITLEMENT_UPDATED: nil, pb.Change_ENTITLEMENT_NARROWED: nil,
	pb.Change_REQUEST_CREATED: nil, pb.Change_REQUEST_APPROVED: nil, pb.Change_REQUEST_DENIED: nil, pb.Change_REQUEST_CANCELED: nil,
	pb.Change_DENY_RULE_DELETED: nil,
}

func TestScopedWatchReportsEveryEndOfAccess(t *testing.T) {
	for number := range pb.Change_Kind_name {
		kind := pb.Change_Kind(number)
		ends, isKnown := accessEndsByKind[kind]
		if !isKnown || ends == nil && kind != pb.Change_KIND_UNSPECIFIED && model.CanEndAccess(kind) {
			t.Errorf("accessEndsByKind has no case for %s", kind)
		}
		for _, grantAccess := range ends {
			t.Run(kind.String(), func(t *testing.T) {
				f := statetest.NewFixture(t)
				f.RunWrite("admin", `add_role {subject: "service" role: "checker" scopes: "docs/a"}`)
				endAccess := grantAccess(f)
				f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
				start, _ := readFirstResponse(f, &pb.WatchRequest{})
				endAccess()
				testutil.RequireEqual(t, "the check allows", f.DecideCheck("alice", "docs/a").Reason == pb.Reason_ALLOWED, false)
				requests := []*pb.WatchRequest{{Cursor: start.GetCursor()}}
				if model.CanEndAccess(kind) {
					check := &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "docs/a"}
					requests = append(requests, &pb.WatchRequest{Cursor: start.GetCursor(), Check: check})
				}
				for _, request := range requests {
					response, failure := readFirstResponse(f, request)
					statetest.RequireReason(t, failure, statetest.Succeeded)
					if !slices.ContainsFunc(response.Events, func(event *pb.WatchEvent) bool { return event.GetChange().GetKind() == kind }) {
						t.Errorf("the watch with the check %v has the events %v, expected %s", request.Check, response.Events, kind)
					}
					for _, event := range response.Events {
						if event.GetChange().GetKind() == pb.Change_DENY_RULE_PUT {
							testutil.RequireEqual(t, "rule count of DENY_RULE_PUT", len(event.GetChange().GetDenyRules()), 1)
						}
					}
					if text := response.String(); strings.Contains(text, "docs/other") || strings.Contains(text, "sre") {
						t.Errorf("the response %s names an object outside the scope", text)
					}
				}
			})
		}
	}
}

func TestResumedWatchEndsOnlyIfItsCallerHasLostAScope(t *testing.T) {
	var manyScopes []string
	for index := range 12 {
		manyScopes = append(manyScopes, fmt.Sprint(strings.Repeat("a", 100), index))
	}
	for name, test := range map[string]struct {
		before, after  []string
		expectedReason string
	}{
		"equal":                {[]string{"docs/**"}, []string{"docs/**"}, statetest.Succeeded},
		"added":                {[]string{"docs/**"}, []string{"docs/**", "logs/**"}, statetest.Succeeded},
		"widened":              {[]string{"docs/a"}, []string{"docs/**"}, statetest.Succeeded},
		"widened to unlimited": {[]string{"docs/**"}, nil, statetest.Succeeded},
		"added to many":        {manyScopes[1:], manyScopes, statetest.Succeeded},
		"removed":              {[]string{"docs/**", "logs/**"}, []string{"docs/**"}, apierror.PermissionDenied},
		"narrowed":             {[]string{"docs/**"}, []string{"docs/a"}, apierror.PermissionDenied},
		"limited":              {nil, []string{"docs/**"}, apierror.PermissionDenied},
		"removed from many":    {manyScopes, manyScopes[1:], apierror.PermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			addRole := func(scopes []string) {
				write := f.ParseWrite(`add_role {subject: "service" role: "checker"}`)
				write.GetAddRole().Scopes = scopes
				f.ExpectWrite("admin", write, statetest.Succeeded)
			}
			addRole(test.before)
			start, _ := readFirstResponse(f, &pb.WatchRequest{})
			f.ExpectWrite("admin", f.NewRemoveRole("service", "checker"), statetest.Succeeded)
			addRole(test.after)
			_, failure := readFirstResponse(f, &pb.WatchRequest{Cursor: start.GetCursor()})
			statetest.RequireReason(t, failure, test.expectedReason)
			earlierCursor, _, _ := strings.Cut(start.GetCursor(), scopeSeparator)
			_, failure = readFirstResponse(f, &pb.WatchRequest{Cursor: earlierCursor})
			statetest.RequireReason(t, failure, statetest.Succeeded)
			_, failure = readFirstResponse(f, &pb.WatchRequest{Cursor: start.GetCursor() + ".!"})
			statetest.RequireReason(t, failure, apierror.InvalidArgument)
		})
	}
}
