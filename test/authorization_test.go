package test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

// The callers of TestEveryCallAgainstEveryRole. owner holds the grant and makes the
// request that the calls name, and approver may approve it. suspended and revoked
// have the admin role. group-name's subject is the name of a group that has it.
const (
	roleAdmin      = "admin"
	roleGroupAdmin = "group-admin"
	roleAuditor    = "auditor"
	roleChecker    = "checker"
	roleOwner      = "owner"
	roleApprover   = "approver"
	rolePlain      = "plain"
	roleGroupName  = "group-name"
	roleSuspended  = "suspended"
	roleRevoked    = "revoked"
	roleAnonymous  = "anonymous"
)

var (
	admins          = []string{roleAdmin, roleGroupAdmin}
	authenticated   = withAdmins(roleAuditor, roleChecker, roleOwner, roleApprover, rolePlain, roleGroupName)
	unauthenticated = []string{roleSuspended, roleRevoked, roleAnonymous}
	wordBoundary    = regexp.MustCompile(`([a-z0-9])([A-Z])`)
)

func withAdmins(roles ...string) []string { return slices.Concat(admins, roles) }

// authorizationFixture has a subject for each role, and the objects that the calls name.
type authorizationFixture struct {
	t                      *testing.T
	admin, owner           *client.Client
	credentials            map[string]devcluster.Credentials
	grantID, entitlementID string
}

func getRoleSubject(role string) string { return "authorization:" + role }

func requireValue[Value any](value Value, err error) func(testing.TB) Value {
	return func(t testing.TB) Value {
		t.Helper()
		harness.RequireNoError(t, err)
		return value
	}
}

func connectClient(t *testing.T, cluster *devcluster.Cluster, credentials devcluster.Credentials) *client.Client {
	sdk := requireValue(cluster.NewClient("a", credentials))(t)
	t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func newAuthorizationFixture(t *testing.T, cluster *devcluster.Cluster) *authorizationFixture {
	ctx, adminGroup := harness.NewContext(t), getRoleSubject(roleGroupName)
	f := &authorizationFixture{
		t:           t,
		admin:       connectClient(t, cluster, cluster.Admin),
		credentials: map[string]devcluster.Credentials{roleAnonymous: {}},
	}
	for _, role := range append(slices.Clone(authenticated), roleSuspended, roleRevoked) {
		f.credentials[role] = issueCredentials(t, cluster, getRoleSubject(role))
	}
	f.credentials[roleGroupAdmin] = requireValue(cluster.IssueCredentials(getRoleSubject(roleGroupAdmin), "other", adminGroup))(t)
	f.owner = connectClient(t, cluster, f.credentials[roleOwner])
	requireValue(f.admin.AddRole(ctx, &pb.RoleRequest{Group: adminGroup, Role: "admin"}))(t)
	for caller, role := range map[string]string{
		roleAdmin: "admin", roleSuspended: "admin", roleRevoked: "admin", roleAuditor: "auditor", roleChecker: "checker",
	} {
		requireValue(f.admin.AddRole(ctx, &pb.RoleRequest{Subject: getRoleSubject(caller), Role: role}))(t)
	}
	serial := requireValue(connectClient(t, cluster, f.credentials[roleRevoked]).WhoAmI(ctx))(t).GetCertificateSerial()
	requireValue(f.admin.RevokeCertificate(ctx, &pb.RevokeCertificateRequest{SerialNumber: serial}))(t)
	requireValue(f.admin.SuspendSubject(ctx, &pb.SuspensionRequest{Subject: getRoleSubject(roleSuspended)}))(t)
	f.grantID = requireValue(f.admin.Grant(ctx, newOwnerGrant()))(t).GetGrant().GetGrantId()
	f.entitlementID = requireValue(f.admin.CreateEntitlement(ctx, newOwnerEntitlement()))(t).GetEntitlement().GetEntitlementId()
	return f
}

func newOwnerGrant() *pb.GrantRequest {
	return &pb.GrantRequest{
		Subject:         getRoleSubject(roleOwner),
		Resource:        "authorization/**",
		Actions:         []string{"read"},
		Ttl:             durationpb.New(time.Hour),
		DelegationDepth: 1,
	}
}

// newOwnerEntitlement lists the owner as an approver too, which must not let it approve itself.
func newOwnerEntitlement() *pb.CreateEntitlementRequest {
	return &pb.CreateEntitlementRequest{Entitlement: &pb.Entitlement{
		Name: "authorization-" + client.NewOperationID(), Resource: "authorization/**", Actions: []string{"write"}, RequiredApprovals: 1,
		Requesters: &pb.Principals{Subjects: []string{getRoleSubject(roleOwner)}},
		Approvers:  &pb.Principals{Subjects: []string{getRoleSubject(roleApprover), getRoleSubject(roleOwner)}},
	}}
}

func (f *authorizationFixture) newAccessRequest() *pb.RequestAccessRequest {
	return &pb.RequestAccessRequest{Entitlement: f.entitlementID, AllActions: true, Justification: "test"}
}

func (f *authorizationFixture) newReview() *pb.ReviewRequest {
	result := requireValue(f.owner.RequestAccess(harness.NewContext(f.t), f.newAccessRequest()))(f.t)
	return &pb.ReviewRequest{RequestId: result.GetRequest().GetRequestId()}
}

// authorizationCase is one call. Roles that are not permitted must get PERMISSION_DENIED.
type authorizationCase struct {
	method    string
	request   proto.Message
	permitted []string
}

func (f *authorizationFixture) listCases() []authorizationCase {
	owner, other := getRoleSubject(roleOwner), getRoleSubject("other")
	check := &pb.CheckRequest{Subject: owner, Action: "read", Resource: "authorization/a"}
	batchedGrant := newOwnerGrant()
	batchedGrant.OperationId = client.NewOperationID()
	listed := requireValue(f.admin.ListEntitlements(harness.NewContext(f.t), &pb.ListEntitlementsRequest{Entitlement: f.entitlementID}))(f.t)
	visible, update := f.newReview(), &pb.UpdateEntitlementRequest{Entitlement: listed.Entitlements[0]}
	return slices.Concat(f.listGroupCases(), []authorizationCase{
		{"Grant", newOwnerGrant(), admins},
		{"BatchWrite", &pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_Grant{Grant: batchedGrant}}}}, admins},
		{
			"Delegate",
			&pb.DelegateRequest{ParentGrantId: f.grantID, Subject: other, Resource: "authorization/a", Actions: []string{"read"}},
			[]string{roleOwner},
		},
		{"Check", check, withAdmins(roleChecker, roleOwner)},
		{"BatchCheck", &pb.BatchCheckRequest{Checks: []*pb.CheckRequest{check}}, withAdmins(roleChecker, roleOwner)},
		{
			"SessionStream", &pb.SessionStreamRequest{Registrations: []*pb.SessionRegistration{{Id: 1, Check: check}}},
			withAdmins(roleChecker, roleOwner),
		},
		{"CheckStream", &pb.CheckStreamRequest{FirstId: 1, Checks: []*pb.CheckRequest{check}}, withAdmins(roleChecker, roleOwner)},
		{"Explain", check, withAdmins(roleAuditor, roleChecker, roleOwner)},
		{"ListSubjects", &pb.ListSubjectsRequest{Action: check.Action, Resource: check.Resource}, withAdmins(roleAuditor)},
		{"ListResources", &pb.ListResourcesRequest{Subject: owner, Action: check.Action}, withAdmins(roleAuditor, roleOwner)},
		{"ListActions", &pb.ListActionsRequest{Subject: owner, Resource: check.Resource}, withAdmins(roleAuditor, roleChecker, roleOwner)},
		{"GetGrant", &pb.GetGrantRequest{GrantId: f.grantID}, withAdmins(roleAuditor, roleOwner)},
		{"ListGrants", &pb.ListGrantsRequest{Subject: owner}, withAdmins(roleAuditor, roleOwner)},
		{"ListGrants", &pb.ListGrantsRequest{ParentGrantId: f.grantID}, withAdmins(roleAuditor, roleOwner)},
		{"Revoke", &pb.RevokeRequest{GrantId: f.grantID}, withAdmins(roleOwner)},
		{"RevokeSubject", &pb.RevokeSubjectRequest{Subject: owner}, withAdmins(roleOwner)},

		{"AddRole", &pb.RoleRequest{Subject: other, Role: "checker"}, admins},
		{"AddRole", &pb.RoleRequest{Group: "authorization-other", Role: "checker"}, admins},
		{"RemoveRole", &pb.RoleRequest{Subject: other, Role: "checker"}, admins},
		{"ListRoles", &pb.ListRolesRequest{}, withAdmins(roleAuditor)},
		{"RevokeCertificate", &pb.RevokeCertificateRequest{SerialNumber: "1"}, admins},
		{"RevokeToken", &pb.RevokeTokenRequest{TokenId: strings.Repeat("0", 48)}, admins},
		{"RecordAuthorityScopes", &pb.RecordAuthorityScopesRequest{Node: "a1"}, admins},
		{"RetireAuthority", &pb.RetireAuthorityRequest{KeyFingerprint: strings.Repeat("0", 64)}, admins},
		{"ListRevokedCertificates", &pb.ListRevokedCertificatesRequest{}, withAdmins(roleAuditor)},
		{"SuspendSubject", &pb.SuspensionRequest{Subject: other}, admins},
		{"ReinstateSubject", &pb.SuspensionRequest{Subject: other}, admins},
		{"ListSuspendedSubjects", &pb.ListSuspendedSubjectsRequest{}, withAdmins(roleAuditor)},
		{"LinkSubject", &pb.LinkSubjectRequest{Subject: "user:linked", OtherSubject: "oidc:linked"}, admins},
		{"UnlinkSubject", &pb.UnlinkSubjectRequest{Subject: "user:linked"}, admins},
		{"ConfirmPerson", &pb.ConfirmPersonRequest{Subject: other, Identity: pb.ConfirmPersonRequest_RETURNING}, admins},
		{"ListPeople", &pb.ListPeopleRequest{}, withAdmins(roleAuditor)},
		{"GetStatus", &pb.GetStatusRequest{}, authenticated},
		// An admin is refused for the node's voter flag, so the shared cluster does not change.
		{"PutNode", &pb.PutNodeRequest{Node: &pb.Node{
			Name:        "z1",
			Site:        "z",
			Voter:       true,
			PeerAddress: "127.0.0.1:1",
			GrpcAddress: "127.0.0.1:1",
			PeerKeys:    [][]byte{make([]byte, 32)},
			WitnessKeys: [][]byte{make([]byte, 32)},
		}}, admins},
		{"StageNode", &pb.StageNodeRequest{}, admins},
		{"RemoveNode", &pb.RemoveNodeRequest{Name: "z1"}, admins},
		{"ReportNodeKeys", &pb.ReportNodeKeysRequest{Node: "z1", ServerKey: make([]byte, 32)}, admins},
		// No cold start is waiting, so no caller gets as far as the test of its certificate.
		{"ConfirmDisks", &pb.ConfirmDisksRequest{}, authenticated},
		{"AcceptDataLoss", &pb.AcceptDataLossRequest{}, authenticated},
		{"AcceptGrants", &pb.AcceptGrantsRequest{}, admins},
		{"AcceptTime", newAcceptTimeRequest(), admins},
		{"CreateBackup", &pb.CreateBackupRequest{}, admins},
		{"ReadLogSegment", &pb.ReadLogSegmentRequest{}, admins},
		{"ReadAuditSegment", &pb.ReadAuditSegmentRequest{}, admins},

		{"WhoAmI", &pb.WhoAmIRequest{}, authenticated},
		{"CreateEntitlement", newOwnerEntitlement(), admins},
		{"ListEntitlements", &pb.ListEntitlementsRequest{}, authenticated},
		{"RequestAccess", f.newAccessRequest(), []string{roleOwner}},
		{"GetRequest", &pb.GetRequestRequest{RequestId: visible.RequestId}, withAdmins(roleAuditor, roleOwner, roleApprover)},
		{"ListRequests", &pb.ListRequestsRequest{}, authenticated},
		{"ListRequests", &pb.ListRequestsRequest{Scope: pb.ListRequestsRequest_ALL}, withAdmins(roleAuditor)},
		{"ApproveRequest", f.newReview(), []string{roleApprover}},
		{"DenyRequest", f.newReview(), withAdmins(roleApprover, roleOwner)},
		{"CancelRequest", f.newReview(), withAdmins(roleOwner)},
		{"RecordImport", &pb.RecordImportRequest{LastExpiresAt: &timestamppb.Timestamp{Seconds: 1}}, admins},
		{"RecordNotification", &pb.RecordNotificationRequest{RequestId: visible.RequestId}, admins},
		{"UpdateEntitlement", update, admins},
		{"RevokeEntitlement", &pb.RevokeEntitlementRequest{Entitlement: f.entitlementID}, admins},

		{"QueryAudit", &pb.QueryAuditRequest{Subject: owner}, withAdmins(roleAuditor, roleOwner)},
		{"ExportAudit", &pb.ExportAuditRequest{}, withAdmins(roleAuditor)},
		{"SetQuota", &pb.SetQuotaRequest{Subject: owner, ClearLimit: true}, admins},
		{"ListQuotas", &pb.ListQuotasRequest{}, withAdmins(roleAuditor)},
		{"SetAuditRetention", &pb.SetAuditRetentionRequest{Retention: &pb.AuditRetention{MaxAge: durationpb.New(24 * time.Hour)}}, admins},
		{"Watch", &pb.WatchRequest{}, withAdmins(roleAuditor, roleChecker)},
	})
}

// listGroupCases uses a group that approver administers and that owner joins.
func (f *authorizationFixture) listGroupCases() []authorizationCase {
	name, owner, ttl := "authorization-"+client.NewOperationID(), getRoleSubject(roleOwner), durationpb.New(2*time.Hour)
	adminRequest := &pb.GroupAdminRequest{Group: name, Subject: getRoleSubject(roleApprover)}
	actionSet := &pb.ActionSetRequest{Name: name, Actions: []string{"read"}}
	return []authorizationCase{
		{"Renew", &pb.RenewRequest{GrantId: f.grantID, Ttl: ttl}, admins},
		{"CreateGroup", &pb.CreateGroupRequest{Group: name}, admins},
		{"AddGroupAdmin", adminRequest, admins},
		{"AddMember", &pb.AddMemberRequest{Group: name, Subject: owner, Ttl: ttl}, withAdmins(roleApprover)},
		{"ListGroups", &pb.ListGroupsRequest{}, withAdmins(roleAuditor)},
		{"ListGrants", &pb.ListGrantsRequest{Group: name}, withAdmins(roleAuditor, roleApprover, roleOwner)},
		{"ListMemberships", &pb.ListMembershipsRequest{Group: name}, withAdmins(roleAuditor, roleApprover)},
		{"ListMemberships", &pb.ListMembershipsRequest{Subject: owner}, withAdmins(roleAuditor, roleOwner)},
		{"RemoveMember", &pb.RemoveMemberRequest{Group: name, Subject: owner}, withAdmins(roleApprover, roleOwner)},
		{"RemoveGroupAdmin", adminRequest, admins},
		{"UpdateGroup", &pb.UpdateGroupRequest{Group: name}, admins},
		{"DeleteGroup", &pb.DeleteGroupRequest{Group: name}, admins},
		{"PutDirectoryEntry", &pb.PutDirectoryEntryRequest{
			Entry: &pb.DirectoryEntry{Kind: pb.DirectoryEntry_GROUP, EntryId: name, Name: name, Target: name},
		}, admins},
		{"ListDirectoryEntries", &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_GROUP}, withAdmins(roleAuditor)},
		{"PutDirectoryEntry", &pb.PutDirectoryEntryRequest{
			Entry: &pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: name, Name: name, Target: name, Active: true},
		}, admins},
		{"AddDirectoryMember", &pb.DirectoryMemberRequest{GroupId: name, MemberKind: pb.DirectoryEntry_USER, MemberId: name}, admins},
		{"RemoveDirectoryMember", &pb.DirectoryMemberRequest{GroupId: name, MemberKind: pb.DirectoryEntry_USER, MemberId: name}, admins},
		{"Deprovision", &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: name, KeepEntry: true}, admins},
		{"DeleteDirectoryEntry", &pb.DeleteDirectoryEntryRequest{Kind: pb.DirectoryEntry_GROUP, EntryId: name}, admins},
		{"PutActionSet", actionSet, admins},
		{"ListActionSets", &pb.ListActionSetsRequest{}, authenticated},
		{"RemoveActions", actionSet, admins},
		{"DeleteActionSet", &pb.DeleteActionSetRequest{Name: name}, admins},
		{"PutDenyRule", &pb.PutDenyRuleRequest{Name: name, Resource: name, Actions: []string{name}, Ttl: durationpb.New(time.Hour)}, admins},
		{"ListDenyRules", &pb.ListDenyRulesRequest{}, withAdmins(roleAuditor, roleChecker)},
		{"DeleteDenyRule", &pb.DeleteDenyRuleRequest{Name: name}, admins},
		{"PutCondition", &pb.PutConditionRequest{Name: name, Expression: "true"}, admins},
		{"ListConditions", &pb.ListConditionsRequest{}, authenticated},
		{"DeleteCondition", &pb.DeleteConditionRequest{Name: name}, admins},
		{"SetOwner", &pb.SetOwnerRequest{Items: []string{"group " + name}, Owner: name}, admins},
		{"ListOwnedItems", &pb.ListOwnedItemsRequest{}, withAdmins(roleAuditor)},
		{"AtomicWrite", &pb.AtomicWriteRequest{Writes: []*pb.AtomicStep{
			{Operation: &pb.AtomicStep_PutCondition{PutCondition: &pb.PutConditionRequest{Name: name, Expression: "true"}}},
		}}, admins},
		{"MigrateDelegations", &pb.MigrateDelegationsRequest{}, admins},
	}
}

// listMethods returns every method of every service in the API's package.
func listMethods() map[string]protoreflect.MethodDescriptor {
	methods := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("grantd.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				methods[string(service.Methods().Get(j).Name())] = service.Methods().Get(j)
			}
		}
		return true
	})
	return methods
}

// callGRPC returns the error of the call, or of the first item of its first response.
func callGRPC(
	ctx context.Context,
	connection *grpc.ClientConn,
	method protoreflect.MethodDescriptor,
	request proto.Message,
) *apierror.Error {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, model.UnscopedRolesHeader, "true"))
	defer cancel()
	description := &grpc.StreamDesc{ClientStreams: method.IsStreamingClient(), ServerStreams: method.IsStreamingServer()}
	stream, err := connection.NewStream(ctx, description, "/"+string(method.Parent().FullName())+"/"+string(method.Name()))
	if err != nil {
		return apierror.From(err)
	}
	if err := stream.SendMsg(request); err != nil && !errors.Is(err, io.EOF) {
		return apierror.From(err)
	}
	response := dynamicpb.NewMessage(method.Output())
	if err := stream.RecvMsg(response); err != nil {
		return apierror.From(err)
	}
	return findItemError(response)
}

func findItemError(response protoreflect.Message) *apierror.Error {
	fields := response.Descriptor().Fields()
	field := cmp.Or(fields.ByName("results"), fields.ByName("updates"))
	if field == nil || field.Message().Fields().ByName("error") == nil || response.Get(field).List().Len() == 0 {
		return nil
	}
	item, errorField := response.Get(field).List().Get(0).Message(), field.Message().Fields().ByName("error")
	if !item.Has(errorField) {
		return nil
	}
	failure := &pb.Error{}
	proto.Merge(failure, item.Get(errorField).Message().Interface())
	return apierror.FromProto(failure)
}

func callJSON(
	ctx context.Context,
	connection *harness.JSONClient,
	method protoreflect.MethodDescriptor,
	request proto.Message,
) *apierror.Error {
	path := "/v1/" + strings.ToLower(wordBoundary.ReplaceAllString(string(method.Name()), "$1-$2"))
	statusCode, body, err := connection.Send(ctx, http.MethodPost, path, protojson.Format(request))
	if err != nil {
		// A replica closes the connection of a certificate that was revoked, possibly during a call.
		return apierror.New(apierror.Unreachable, "%v", err)
	}
	if statusCode != http.StatusOK {
		return harness.DecodeError(body)
	}
	response := dynamicpb.NewMessage(method.Output())
	if err := protojson.Unmarshal(body, response); err != nil {
		return apierror.From(err)
	}
	return findItemError(response)
}

// expectAuthorization accepts from a permitted caller the refusals that an earlier call of the same case causes.
func expectAuthorization(t *testing.T, test authorizationCase, role, transport string, call func(request proto.Message) *apierror.Error) {
	request := proto.Clone(test.request)
	if field := request.ProtoReflect().Descriptor().Fields().ByName("operation_id"); field != nil {
		request.ProtoReflect().Set(field, protoreflect.ValueOfString(client.NewOperationID()))
	}
	var reason string
	harness.WaitUntil(t, func() error {
		failure := call(request)
		if reason = ""; failure == nil {
			return nil
		} else if reason = failure.Reason; failure.IsRetryable() {
			return failure
		}
		return nil
	})
	expected := []string{apierror.PermissionDenied}
	if slices.Contains(unauthenticated, role) {
		expected = []string{apierror.Unauthenticated}
	} else if slices.Contains(test.permitted, role) {
		expected = []string{"", apierror.FailedPrecondition, apierror.NotFound}
	}
	if !slices.Contains(expected, reason) {
		t.Errorf("%s(%v) by %s over %s: reason %q, expected one of %q", test.method, test.request, role, transport, reason, expected)
	}
}

func TestEveryCallAgainstEveryRole(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	f, ctx, methods := newAuthorizationFixture(t, cluster), harness.NewContext(t), listMethods()
	cases := f.listCases()
	for name := range methods {
		if !slices.ContainsFunc(cases, func(test authorizationCase) bool { return test.method == name }) {
			t.Errorf("the method %s has no case", name)
		}
	}
	grpcConnections, jsonConnections := map[string]*grpc.ClientConn{}, map[string]*harness.JSONClient{}
	for role, credentials := range f.credentials {
		grpcConnections[role], jsonConnections[role] = harness.DialGRPC(
			t,
			cluster,
			"a1",
			credentials,
		), harness.NewJSONClient(
			t,
			cluster,
			"b1",
			credentials,
		)
	}
	for _, test := range cases {
		method := methods[test.method]
		runCallers := func(roles []string) {
			t.Run(test.method, func(t *testing.T) {
				for _, role := range roles {
					t.Run(role, func(t *testing.T) {
						t.Parallel()
						expectAuthorization(t, test, role, "gRPC", func(request proto.Message) *apierror.Error {
							return callGRPC(ctx, grpcConnections[role], method, request)
						})
						// The JSON form of Watch is tested with the watch. The other streams and BackupService have none.
						if !method.IsStreamingServer() && method.Parent().Name() != "BackupService" {
							expectAuthorization(t, test, role, "JSON", func(request proto.Message) *apierror.Error {
								return callJSON(ctx, jsonConnections[role], method, request)
							})
						}
					})
				}
			})
		}
		// The refused callers go first, while the call would still have an effect.
		runCallers(
			slices.DeleteFunc(
				slices.Concat(authenticated, unauthenticated),
				func(role string) bool { return slices.Contains(test.permitted, role) },
			),
		)
		runCallers(test.permitted)
	}

	// No refused call took effect: only the permitted callers appear in the audit log with a success.
	for _, role := range []string{roleAuditor, roleChecker, rolePlain, roleGroupName, roleSuspended, roleRevoked} {
		events := requireValue(f.admin.QueryAudit(ctx, &pb.QueryAuditRequest{Subject: getRoleSubject(role), PageSize: 1000}))(t)
		for _, match := range events.GetMatches() {
			if match.GetCaller().GetSubject() == getRoleSubject(role) && match.GetEvent().GetErrorReason() == "" {
				t.Errorf("%s changed the state: %v", role, match)
			}
		}
	}
}

func newAcceptTimeRequest() *pb.AcceptTimeRequest {
	now := &pb.Interval{Earliest: timestamppb.Now(), Latest: timestamppb.Now()}
	return &pb.AcceptTimeRequest{Time: now.Latest, WitnessInterval: now, ReferenceInterval: now}
}
