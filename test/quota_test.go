//go:build integration

package test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

func TestAdminAdjustsAQuota(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	admin, alice, parent := newCommandLine(t, cluster, ""), newCommandLine(t, cluster, "quota:alice"), &pb.WriteResult{}
	admin.requireJSON(parent, "grant", "quota:alice", "read", "quota/db", "--ttl", "1h", "--delegation-depth", "1")
	delegation := []string{"delegate", parent.GetGrant().GetGrantId(), "quota:bob", "read", "quota/db"}
	admin.requireOutput("quota", "set", "--subject", "quota:alice", "--max-grants", "1")
	alice.requireOutput(delegation...)
	alice.expectExit(2, "QUOTA_EXCEEDED", delegation...)
	alice.expectExit(0, "100%", "quota", "list", "--subject", "quota:alice")
	alice.expectExit(2, "PERMISSION_DENIED", "quota", "set", "--subject", "quota:alice", "--clear")
	admin.expectExit(0, "quota:alice", "quota", "list")
	admin.requireOutput("quota", "set", "--subject", "quota:alice", "--clear")
	alice.requireOutput(delegation...)
}

func TestReplicasShortOfResourcesRefuseOnlyNewGrants(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	admin := newCommandLine(t, cluster, "")
	restartNode := func(node string, diskMebibytes, memoryMebibytes uint32) {
		harness.RequireNoError(t, config.UpdateFile(deployment.Deployment(cluster.Directory).GetConfigPath(node), func(c *config.Config) error {
			c.ReservedDiskMiB, c.ReservedMemoryMiB = diskMebibytes, memoryMebibytes
			return nil
		}))
		harness.RequireNoError(t, cluster.Stop(harness.NewContext(t), node))
		harness.RequireNoError(t, cluster.Start(harness.NewContext(t), node))
		harness.RequireNoError(t, cluster.WaitUntilReady(harness.NewContext(t)))
	}
	waitForGrant := func(node, expectedError string) {
		caller := requireValue(cluster.NewNodeClient(node, cluster.Admin))(t)
		defer caller.Close()
		harness.WaitUntil(t, func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			request := &pb.GrantRequest{Subject: "user:alice", Resource: "db", Actions: []string{"read"}, Ttl: durationpb.New(time.Hour)}
			if _, err := caller.Grant(ctx, request); !strings.Contains(fmt.Sprint(err), expectedError) {
				return fmt.Errorf("a grant at %s returned %q, expected %q", node, fmt.Sprint(err), expectedError)
			}
			return nil
		})
	}
	restartNode("a1", math.MaxUint32, 1)
	restartNode("b1", 1, math.MaxUint32)
	waitForGrant("a1", "RESOURCES_LOW")
	waitForGrant("a2", "<nil>")

	retriedGrant := []string{"grant", "user:bob", "read", "db", "--ttl", "1h", "--node", "a2", "--operation-id", client.NewOperationID()}
	admin.requireOutput(retriedGrant...)
	batch := &pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: client.NewOperationID(), Subject: "user:carol", Resource: "db", Actions: []string{"read"}, Ttl: durationpb.New(time.Hour),
	}}}}}
	sendBatch := func() (reasons string) {
		caller := requireValue(cluster.NewNodeClient("a2", cluster.Admin))(t)
		defer caller.Close()
		for _, result := range requireValue(caller.BatchWrite(harness.NewContext(t), batch))(t).GetResults() {
			reasons += cmp.Or(result.GetError().GetReason(), "OK") + " "
		}
		return strings.TrimSpace(reasons)
	}
	testutil.RequireEqual(t, "result of the first attempt", sendBatch(), "OK")
	restartNode("c1", math.MaxUint32, 1)
	waitForGrant("a2", "low on a1, b1, c1")
	batch.Writes = append(batch.Writes,
		&pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: &pb.CreateGroupRequest{OperationId: client.NewOperationID(), Group: "team"}}},
		&pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: &pb.DeleteGroupRequest{OperationId: client.NewOperationID(), Group: "team"}}})
	testutil.RequireEqual(t, "results of a batch with a retry", sendBatch(), "OK RESOURCES_LOW NOT_FOUND")
	admin.requireOutput(retriedGrant...)
	admin.expectExit(1, "disk space is below its reserve", "doctor")
	admin.expectExit(1, "memory is below its reserve", "doctor")
	admin.requireOutput("check", "user:alice", "read", "db", "--node", "a1")
	admin.requireOutput("revoke-subject", "user:alice", "--node", "a1")
	admin.expectExit(1, "REVOKED", "check", "user:alice", "read", "db", "--node", "b1")

	restartNode("c1", 1, 1)
	waitForGrant("a2", "<nil>")
}
