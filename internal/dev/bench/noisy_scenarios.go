package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
)

type noisyAction func(*noisyCaller, context.Context) error

// noisyScenario is one of the most expensive uses of the API.
type noisyScenario struct {
	name string
	// roles has only those that the API requires.
	roles []string
	// personCount is the number of subjects of the ordinary load whose credentials the caller also gets.
	personCount int
	// prepare, unless nil, runs before the measurement.
	prepare func(*noisySetup)
	// readAsNeighbor is what a third caller repeats at the same replica. The default is an explanation.
	readAsNeighbor noisyAction
	// runOnce ends by itself. runFlood follows it, and runs until its context ends. Either may be nil.
	runOnce, runFlood noisyAction
}

func (s noisyScenario) getSetupName() string {
	if s.runFlood != nil {
		return s.name + "-setup"
	}
	return s.name
}

var agentRoles = []string{"checker", "agent"}

var noisyScenarios = []noisyScenario{
	{name: "idle", runFlood: func(_ *noisyCaller, ctx context.Context) error { <-ctx.Done(); return nil }},
	{name: "windows", runOnce: (*noisyCaller).delegateWindows, runFlood: (*noisyCaller).floodBatchChecks},
	{name: "prefixes", runOnce: (*noisyCaller).delegatePrefixes, runFlood: (*noisyCaller).floodBatchChecks},
	{name: "explain", runOnce: (*noisyCaller).delegatePrefixes, runFlood: (*noisyCaller).floodExplanations},
	{name: "query-audit", runFlood: (*noisyCaller).floodAuditQueries},
	{name: "unary-checks", runFlood: (*noisyCaller).floodUnaryChecks},
	{name: "invalid-json", runFlood: (*noisyCaller).floodInvalidJSON},
	{name: "refused-revokes", runFlood: (*noisyCaller).floodRefusedRevokes},
	{name: "stalled-uploads", runFlood: (*noisyCaller).stallUploads},
	{name: "large-batches", runFlood: (*noisyCaller).floodLargeBatches},
	{name: "large-grants", runOnce: (*noisyCaller).delegateLargeGrants},
	{name: "stalled-watches", roles: []string{"checker"}, runFlood: (*noisyCaller).stallWatches},
	{name: "reconnect", runOnce: (*noisyCaller).connectAtOnce},
	deniedChecks{groupCount: 40, directCount: 40, shapeGroupCount: 40, batchSize: 1000}.newScenario("denied-shapes"),
	deniedChecks{groupCount: 2000, directCount: 20, batchSize: 1000}.newScenario("denied-groups"),
	deniedChecks{groupCount: 20_000, directCount: 20, shapeGroupCount: 4000, batchSize: 100}.newScenario("denied-graph"),
	{name: "membership-churn", prepare: (*noisySetup).prepareTeam, runOnce: (*noisyCaller).churnMembership},
	{name: "graph-writes", prepare: (*noisySetup).prepareOrganization, runOnce: (*noisyCaller).nestOrganization},
	{name: "group-delegations", prepare: (*noisySetup).prepareWideMember, runOnce: (*noisyCaller).delegateReads},
	{name: "graph-searches", prepare: (*noisySetup).prepareWideMember, runOnce: (*noisyCaller).searchRemainingPaths},
	{name: "action-sets", prepare: (*noisySetup).prepareLargeSets, runOnce: (*noisyCaller).delegateReads},
	{name: "audit-neighbors", personCount: 12, runFlood: (*noisyCaller).floodOwnHistories},
	{name: "slow-agent", roles: agentRoles, runFlood: (*noisyCaller).readSnapshotSlowly, readAsNeighbor: (*noisyCaller).readSmallSnapshot},
	{name: "many-agents", roles: agentRoles, runFlood: (*noisyCaller).floodSnapshots, readAsNeighbor: (*noisyCaller).readSmallSnapshot},
	{name: "bulk-load", roles: []string{"admin"}, runOnce: (*noisyCaller).loadGrants},
}

// ListScenarioNames returns the scenarios of the workload Noisy.
func ListScenarioNames() (names []string) {
	for _, scenario := range noisyScenarios {
		names = append(names, scenario.name)
	}
	return names
}

// deepResource has the most segments that a path may have, and longResource nearly the most bytes.
var (
	deepResource = "noisy" + strings.Repeat("/s", 63)
	longResource = "noisy/" + strings.Repeat("x", 2000)
)

// newActions returns the most actions that a grant may have, each of byteCount bytes.
func newActions(byteCount int) (actions []string) {
	for index := range 64 {
		actions = append(actions, fmt.Sprintf("a%0*d", byteCount-1, index))
	}
	return actions
}

func (c *noisyCaller) newCheck(resource string) *pb.CheckRequest {
	return &pb.CheckRequest{Subject: c.Subject, Action: "a63", Resource: resource}
}

func (c *noisyCaller) newFullBatch(resource string) *pb.BatchCheckRequest {
	return &pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{c.newCheck(resource)}, 10_000)}
}

// delegateWindows puts 100,000 disjoint validities on one key, in random order.
func (c *noisyCaller) delegateWindows(ctx context.Context) error {
	offsets, actions, start := rand.Perm(100_000), newActions(3), time.Now().Add(time.Hour)
	return c.sendWrites(ctx, len(offsets), func(index int) *pb.Write {
		notBefore := start.Add(time.Duration(offsets[index]) * 4 * time.Second)
		return c.newDelegation(&pb.DelegateRequest{
			Resource: deepResource, Actions: actions,
			NotBefore: timestamppb.New(notBefore), ExpiresAt: timestamppb.New(notBefore.Add(2 * time.Second)),
		})
	})
}

// delegatePrefixes puts two grants, neither of which allows the check, on each prefix of deepResource.
func (c *noisyCaller) delegatePrefixes(ctx context.Context) error {
	return c.sendWrites(ctx, 128, func(index int) *pb.Write {
		resource := "noisy" + strings.Repeat("/s", index%63) + "/**"
		return c.newDelegation(&pb.DelegateRequest{Resource: resource, Actions: newActions(3)[index/64 : 63], Ttl: durationpb.New(time.Hour)})
	})
}

func (c *noisyCaller) delegateLargeGrants(ctx context.Context) error {
	actions, reason := newActions(128), strings.Repeat("r", 1024)
	return c.sendWrites(ctx, 40_000, func(index int) *pb.Write {
		return c.newDelegation(&pb.DelegateRequest{
			Resource: longResource + strconv.Itoa(index), Actions: actions, Reason: reason, Ttl: durationpb.New(time.Hour),
		})
	})
}

func (c *noisyCaller) loadGrants(ctx context.Context) error {
	return c.sendWrites(ctx, c.GrantCount, func(index int) *pb.Write {
		return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
			OperationId: client.NewOperationID(), Subject: "user:loaded-" + strconv.Itoa(index%100_000),
			Resource: "noisy/datasets/" + strconv.Itoa(index), Actions: []string{"read"}, Ttl: durationpb.New(time.Hour),
		}}}
	})
}

func (c *noisyCaller) floodBatchChecks(ctx context.Context) error {
	return c.repeatRequest(ctx, 4, pb.PermissionService_BatchCheck_FullMethodName, c.newFullBatch(deepResource))
}

func (c *noisyCaller) floodLargeBatches(ctx context.Context) error {
	return c.repeatRequest(ctx, 300, pb.PermissionService_BatchCheck_FullMethodName, c.newFullBatch(longResource))
}

func (c *noisyCaller) floodUnaryChecks(ctx context.Context) error {
	return c.repeatRequest(ctx, 2000, pb.PermissionService_Check_FullMethodName, c.newCheck(deepResource))
}

func (c *noisyCaller) floodExplanations(ctx context.Context) error {
	return c.repeatRequest(ctx, 256, pb.PermissionService_Explain_FullMethodName, c.newCheck(deepResource))
}

func (c *noisyCaller) floodAuditQueries(ctx context.Context) error {
	return c.repeatRequest(ctx, 256, pb.AuditService_QueryAudit_FullMethodName, &pb.QueryAuditRequest{Subject: c.Subject, PageSize: 1000})
}

// floodInvalidJSON sends batches of 3 MB whose last value has the wrong type.
func (c *noisyCaller) floodInvalidJSON(ctx context.Context) error {
	item := fmt.Sprintf(`{"subject":%q,"action":"read","resource":%q},`, c.Subject, longResource[:200])
	body := `{"checks":[` + strings.Repeat(item, 9999) + `{"subject":1}]}`
	return c.repeatCall(ctx, 64, func() error {
		return sendHTTP(ctx, c.httpClient, c.Node.HTTPURL+"/v1/batch-check", "application/json", strings.NewReader(body), len(body))
	})
}

// floodRefusedRevokes resends 5,000 revocations of a grant that does not exist.
func (c *noisyCaller) floodRefusedRevokes(ctx context.Context) error {
	request := &pb.BatchWriteRequest{}
	for range 5000 {
		revoke := &pb.RevokeRequest{OperationId: client.NewOperationID(), GrantId: model.NewID(1, 0, [16]byte{}).String()}
		request.Writes = append(request.Writes, &pb.Write{Operation: &pb.Write_Revoke{Revoke: revoke}})
	}
	return c.repeatRequest(ctx, 8, pb.PermissionService_BatchWrite_FullMethodName, request)
}

// stallUploads sends all but the last byte of 100 requests of 30 MiB, half of them as JSON and half over gRPC.
func (c *noisyCaller) stallUploads(ctx context.Context) error {
	const messageBytes, headerBytes = 30 << 20, 5
	data := make([]byte, headerBytes+messageBytes-1)
	binary.BigEndian.PutUint32(data[1:], messageBytes)
	http2Client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), ForceAttemptHTTP2: true}}
	defer http2Client.CloseIdleConnections()
	var callCount atomic.Int64
	return c.repeatCall(ctx, 100, func() error {
		stalled, writer := io.Pipe()
		defer writer.Close()
		defer context.AfterFunc(ctx, func() { _ = writer.Close() })()
		body := io.MultiReader(bytes.NewReader(data), stalled)
		if callCount.Add(1)%2 == 0 {
			return sendHTTP(ctx, c.httpClient, c.Node.HTTPURL+"/v1/batch-write", "application/json", body, len(data)+1)
		}
		url := "https://" + c.Node.GRPCAddress + pb.PermissionService_BatchCheck_FullMethodName
		return sendHTTP(ctx, http2Client, url, "application/grpc", body, -1)
	})
}

// stallWatches opens 3,000 watches, and reads only the first message of each.
func (c *noisyCaller) stallWatches(ctx context.Context) error {
	return c.repeatCall(ctx, 3000, func() error {
		stream, err := pb.NewAuditServiceClient(c.selectConnection()).Watch(ctx, &pb.WatchRequest{})
		if err == nil {
			_, err = stream.Recv()
		}
		if err == nil {
			c.recordOutcome(nil)
			<-ctx.Done()
		}
		return err
	})
}

// connectAtOnce starts 5,000 clients. Each connects again at once after a failure or a timeout, until it has an answer to one check.
func (c *noisyCaller) connectAtOnce(ctx context.Context) error {
	var clients errgroup.Group
	for range 5000 {
		clients.Go(func() (err error) {
			for range maxAttemptCount {
				err = c.checkOnNewConnection(ctx)
				if c.recordOutcome(err); err == nil {
					break
				}
			}
			return err
		})
	}
	return clients.Wait()
}

func (c *noisyCaller) checkOnNewConnection(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig, TLSHandshakeTimeout: checkTimeout}}
	defer httpClient.CloseIdleConnections()
	body := fmt.Sprintf(`{"subject":%q,"action":"read","resource":"noisy"}`, c.Subject)
	return sendHTTP(ctx, httpClient, c.Node.HTTPURL+"/v1/check", "application/json", strings.NewReader(body), len(body))
}
