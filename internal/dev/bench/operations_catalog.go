package bench

import (
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	operationTimeout = 2 * time.Minute
	// fixtureSize is the number of grants of the ordinary subject, of the shared resource and below the parent.
	fixtureSize        = 20
	operationBatchSize = 100
	// largePageSize is the largest that the API admits, and the one that the CLI uses.
	largePageSize = 1000
)

// operation is one row of the report.
type operation struct {
	name string
	// method is the full gRPC method name.
	method string
	// newRequest is not timed, and may write what the request needs.
	newRequest func(context.Context) (proto.Message, error)
	isExpected func(response proto.Message) bool

	isWrite bool
	// isPaginated follows page tokens to the end. Such an operation is slow, and runs in the first round only.
	isPaginated  bool
	lacksCommand bool
}

func (o *operation) getCallCount(round int) int {
	switch {
	case o.isPaginated && round > 0:
		return 0
	case o.isWrite || o.isPaginated:
		return 1
	default:
		return readsPerRound
	}
}

// operationFixture holds grants that the background load does not change, so that every answer is known.
type operationFixture struct {
	writer Writer
	// largeSubject is the caller, which holds one in familySize of the workload's grants.
	namespace, largeSubject string
	// listed has the fixtureSize children of the fixture, and growing receives the timed delegations.
	listed, growing *pb.Grant
	child           *pb.Grant
	// With groups, the largest holds largeGroupResource, and wideSubject is in the most.
	largeGroupResource, wideSubject string
	nameCount                       int
}

func newOperationFixture(ctx context.Context, driver *Driver) (*operationFixture, error) {
	f := &operationFixture{
		writer:       driver.sites[0].writer,
		namespace:    driver.population.namespace + "-operations",
		largeSubject: driver.population.caller,
	}
	parents, err := f.createGrants(ctx, f.newGrant(f.largeSubject, "listed/**"), f.newGrant(f.largeSubject, "growing/**"))
	if err != nil {
		return nil, err
	}
	f.listed, f.growing = parents[0], parents[1]
	var writes []*pb.Write
	for i := range fixtureSize {
		delegation := f.newDelegation(f.listed, "user:ordinary@"+f.namespace, "listed/"+strconv.Itoa(i))
		writes = append(writes, &pb.Write{Operation: &pb.Write_Delegate{Delegate: delegation}}, f.newGrant(f.newSubject(), "shared"))
	}
	if p := driver.population; p.teams.groupCount > 0 {
		f.largeGroupResource, f.wideSubject = history.GraphPrefix+f.namespace+"/pods/1/logs", p.formatSubject(
			min(wideSubjectPeriod, len(p.subjects)-1),
		)
		write := f.newGrant("", "")
		write.GetGrant().Group, write.GetGrant().Resource = p.teams.getGroupName(0), f.largeGroupResource
		writes = append(writes, write)
	}
	created, err := f.createGrants(ctx, writes...)
	if err != nil {
		return nil, err
	}
	f.child = created[0]
	return f, nil
}

func (f *operationFixture) newSubject() string {
	f.nameCount++
	return "user:" + strconv.Itoa(f.nameCount) + "@" + f.namespace
}

func (f *operationFixture) newGrant(subject, path string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: client.NewOperationID(), Subject: subject, Resource: f.namespace + "/" + path, Actions: []string{"read"},
		Ttl: durationpb.New(maxDuration + time.Hour), DelegationDepth: 1,
	}}}
}

func (f *operationFixture) newDelegation(parent *pb.Grant, subject, path string) *pb.DelegateRequest {
	return &pb.DelegateRequest{
		OperationId:   client.NewOperationID(),
		ParentGrantId: parent.GetGrantId(),
		Subject:       subject,
		Resource:      f.namespace + "/" + path,
		Actions:       []string{"read"},
	}
}

func (f *operationFixture) createGrants(ctx context.Context, writes ...*pb.Write) ([]*pb.Grant, error) {
	results, err := f.writer.Write(ctx, writes)
	if err != nil {
		return nil, err
	}
	grants := make([]*pb.Grant, len(results))
	for i, result := range results {
		if failure := apierror.FromProto(result.GetError()); failure != nil {
			return nil, failure
		}
		grants[i] = result.GetGrant()
	}
	return grants, nil
}

func (f *operationFixture) listOperations() []*operation {
	return slices.Concat(f.listWrites(), f.listChecks(), f.listQueries(), f.listLookups())
}

func newWriteOperation(name, method string, newRequest func() proto.Message) *operation {
	return &operation{
		name: name, method: method, isWrite: true,
		newRequest: func(context.Context) (proto.Message, error) { return newRequest(), nil },
		isExpected: func(response proto.Message) bool {
			batch, isBatch := response.(*pb.BatchWriteResponse)
			if !isBatch {
				return response.(*pb.WriteResult).GetIndex() > 0
			}
			return len(batch.GetResults()) == operationBatchSize &&
				!slices.ContainsFunc(batch.GetResults(), func(result *pb.WriteResult) bool { return result.GetGrant() == nil })
		},
	}
}

func (f *operationFixture) listWrites() []*operation {
	newRevocation := func(name, method string, newRequest func(*pb.Grant) proto.Message) *operation {
		revocation := newWriteOperation(name, method, nil)
		revocation.newRequest = func(ctx context.Context) (proto.Message, error) {
			created, err := f.createGrants(ctx, f.newGrant(f.newSubject(), "revoked"))
			if err != nil {
				return nil, err
			}
			return newRequest(created[0]), nil
		}
		return revocation
	}
	// Each round adds one binding per interface and then removes them, oldest first.
	var boundSubjects []string
	return []*operation{
		newWriteOperation(
			"grant",
			pb.PermissionService_Grant_FullMethodName,
			func() proto.Message { return f.newGrant(f.newSubject(), "granted").GetGrant() },
		),
		newWriteOperation("delegate", pb.PermissionService_Delegate_FullMethodName, func() proto.Message {
			return f.newDelegation(f.growing, f.newSubject(), "growing/child")
		}),
		newRevocation("revoke", pb.PermissionService_Revoke_FullMethodName, func(target *pb.Grant) proto.Message {
			return &pb.RevokeRequest{OperationId: client.NewOperationID(), GrantId: target.GetGrantId()}
		}),
		newRevocation("revoke-subject", pb.PermissionService_RevokeSubject_FullMethodName, func(target *pb.Grant) proto.Message {
			return &pb.RevokeSubjectRequest{OperationId: client.NewOperationID(), Subject: target.GetSubject()}
		}),
		newWriteOperation("batch-write of 100", pb.PermissionService_BatchWrite_FullMethodName, func() proto.Message {
			batch := &pb.BatchWriteRequest{}
			for range operationBatchSize {
				batch.Writes = append(batch.Writes, f.newGrant(f.newSubject(), "batched"))
			}
			return batch
		}),
		newWriteOperation("add-role", pb.AdminService_AddRole_FullMethodName, func() proto.Message {
			subject := f.newSubject()
			boundSubjects = append(boundSubjects, subject)
			return &pb.RoleRequest{OperationId: client.NewOperationID(), Subject: subject, Role: "checker", Scopes: []string{"bench/**"}}
		}),
		newWriteOperation("remove-role", pb.AdminService_RemoveRole_FullMethodName, func() proto.Message {
			subject := boundSubjects[0]
			boundSubjects = boundSubjects[1:]
			return &pb.RoleRequest{OperationId: client.NewOperationID(), Subject: subject, Role: "checker"}
		}),
	}
}

func newReadOperation[Response proto.Message](name, method string, request proto.Message, isExpected func(Response) bool) *operation {
	return &operation{
		name: name, method: method,
		newRequest: func(context.Context) (proto.Message, error) { return proto.Clone(request), nil },
		isExpected: func(response proto.Message) bool { return isExpected(response.(Response)) },
	}
}

func (f *operationFixture) listChecks() []*operation {
	ordinary := &pb.CheckRequest{Subject: f.child.GetSubject(), Action: "read", Resource: f.child.GetResource()}
	large := &pb.CheckRequest{Subject: f.largeSubject, Action: "read", Resource: f.child.GetResource()}
	quorum := proto.CloneOf(ordinary)
	quorum.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	isAllowed := (*pb.CheckResponse).GetAllowed
	isExplained := func(response *pb.ExplainResponse) bool {
		return response.GetDecision().GetAllowed() && len(response.GetCandidates()) > 0
	}
	batch := newReadOperation("batch-check of 100", pb.PermissionService_BatchCheck_FullMethodName,
		&pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{ordinary}, operationBatchSize)},
		func(response *pb.BatchCheckResponse) bool {
			return len(response.GetResults()) == operationBatchSize &&
				!slices.ContainsFunc(response.GetResults(), func(result *pb.CheckResponse) bool { return !result.GetAllowed() })
		})
	batch.lacksCommand = true
	return []*operation{
		newReadOperation("check", pb.PermissionService_Check_FullMethodName, ordinary, isAllowed),
		newReadOperation("check, large subject", pb.PermissionService_Check_FullMethodName, large, isAllowed),
		newReadOperation("check, quorum", pb.PermissionService_Check_FullMethodName, quorum, isAllowed),
		batch,
		newReadOperation("explain", pb.PermissionService_Explain_FullMethodName, ordinary, isExplained),
		newReadOperation("explain, large subject", pb.PermissionService_Explain_FullMethodName, large, isExplained),
	}
}

func (f *operationFixture) listQueries() []*operation {
	newList := func(name string, request *pb.ListGrantsRequest, minCount, maxCount int) *operation {
		return newReadOperation(name, pb.PermissionService_ListGrants_FullMethodName, request, func(response *pb.ListGrantsResponse) bool {
			return len(response.GetGrants()) >= minCount && len(response.GetGrants()) <= maxCount
		})
	}
	firstPage := newList("list large subject, first page", &pb.ListGrantsRequest{Subject: f.largeSubject, PageSize: operationBatchSize},
		1, operationBatchSize)
	allPages := newList("list large subject, all pages", &pb.ListGrantsRequest{Subject: f.largeSubject, PageSize: largePageSize}, 2,
		maxGrantCount)
	narrowed := newList("list large subject and resource",
		&pb.ListGrantsRequest{Subject: f.largeSubject, Resource: f.listed.GetResource()}, 1, 1)
	firstPage.lacksCommand, allPages.isPaginated, narrowed.isPaginated = true, true, true
	return []*operation{
		newReadOperation("get", pb.PermissionService_GetGrant_FullMethodName, &pb.GetGrantRequest{GrantId: f.child.GetGrantId()},
			func(response *pb.GetGrantResponse) bool { return proto.Equal(response.GetGrant(), f.child) }),
		newList("list by subject", &pb.ListGrantsRequest{Subject: f.child.GetSubject()}, fixtureSize, fixtureSize),
		newList("list by resource", &pb.ListGrantsRequest{Resource: f.namespace + "/shared"}, fixtureSize, fixtureSize),
		newList("list by parent", &pb.ListGrantsRequest{ParentGrantId: f.listed.GetGrantId()}, fixtureSize, fixtureSize),
		firstPage, allPages, narrowed,
		newReadOperation("list-roles", pb.AdminService_ListRoles_FullMethodName, &pb.ListRolesRequest{},
			func(response *pb.ListRolesResponse) bool { return len(response.GetBindings()) > 0 }),
		newReadOperation("status", pb.AdminService_GetStatus_FullMethodName, &pb.GetStatusRequest{},
			func(response *pb.GetStatusResponse) bool { return response.GetAppliedIndex() > 0 }),
	}
}

// listLookups times first pages, which no command prints alone.
func (f *operationFixture) listLookups() []*operation {
	newResourceLookup := func(name, subject string, minCount int) *operation {
		return newReadOperation(
			name,
			pb.PermissionService_ListResources_FullMethodName,
			&pb.ListResourcesRequest{Subject: subject, Action: "read"},
			func(response *pb.ListResourcesResponse) bool { return len(response.GetResources()) >= minCount },
		)
	}
	newSubjectLookup := func(name, resource string, minCount int) *operation {
		return newReadOperation(
			name,
			pb.PermissionService_ListSubjects_FullMethodName,
			&pb.ListSubjectsRequest{Resource: resource, Action: "read"},
			func(response *pb.ListSubjectsResponse) bool { return len(response.GetSubjects()) >= minCount },
		)
	}
	lookups := []*operation{
		newSubjectLookup("list-subjects", f.namespace+"/shared", fixtureSize),
		newResourceLookup("list-resources", f.child.GetSubject(), fixtureSize),
		newResourceLookup("list-resources, large subject", f.largeSubject, 2),
	}
	if f.largeGroupResource != "" {
		lookups = append(lookups, newSubjectLookup("list-subjects, large group", f.largeGroupResource, 1),
			newResourceLookup("list-resources, many groups", f.wideSubject, 0))
	}
	for _, lookup := range lookups {
		lookup.lacksCommand = true
	}
	return lookups
}
