package client_test

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/coalesce"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

// concurrentGrantCount fills two groups.
const concurrentGrantCount = coalesce.BurstCount + 2*writekind.MaxGroupLength

// Grant passes request to onBatch, as a batch of one.
func (r *fakeReplica) Grant(_ context.Context, request *pb.GrantRequest) (*pb.WriteResult, error) {
	response, err := r.onBatch(&pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_Grant{Grant: request}}}})
	if err != nil {
		return nil, err
	}
	if failure := apierror.FromProto(response.Results[0].Error); failure != nil {
		return nil, failure
	}
	return response.Results[0], nil
}

func acceptGrants(request *pb.BatchWriteRequest) *pb.BatchWriteResponse {
	response := &pb.BatchWriteResponse{}
	for _, write := range request.Writes {
		response.Results = append(response.Results, &pb.WriteResult{Grant: &pb.Grant{Subject: write.GetGrant().Subject}})
	}
	return response
}

// sendConcurrentGrants gives every tenth grant the resource "marked". An expected reason is "" for a success.
func sendConcurrentGrants(t *testing.T, sdk *client.Client, expectedReason, expectedMarkedReason string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var callers sync.WaitGroup
	defer callers.Wait()
	for index := range concurrentGrantCount {
		callers.Go(func() {
			request, expected := &pb.GrantRequest{Subject: strconv.Itoa(index)}, expectedReason
			if index%10 == 0 {
				request.Resource, expected = "marked", expectedMarkedReason
			}
			result, err := sdk.Grant(ctx, request)
			if err != nil && client.AsError(err).Reason != expected || err == nil && (expected != "" || result.Grant.Subject != request.Subject) {
				t.Errorf("grant %d has the result {%v} and the error %v, expected the reason %q", index, result, err, expected)
			}
			request.Reset() // The race detector reports a later read by the SDK.
		})
	}
}

func isMarkedGrant(write *pb.Write) bool { return write.GetGrant().Resource == "marked" }

func TestConcurrentGrantsShareCallsAndKeepTheirOwnResults(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		var callCount atomic.Int64
		cluster.addReplica("a").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			callCount.Add(1)
			response := acceptGrants(request)
			for index, write := range request.Writes {
				if isMarkedGrant(write) {
					response.Results[index] = &pb.WriteResult{Error: apierror.New(apierror.PermissionDenied, "refused").ToProto()}
				}
			}
			return response, nil
		}
		sendConcurrentGrants(t, cluster.newReadyClient(), "", client.ReasonPermissionDenied)
		testutil.RequireEqual(t, "calls", callCount.Load(), coalesce.BurstCount+2)
	})
}

func TestRefusalOfASharedCallFailsOnlyTheGrantThatCausedIt(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.addReplica("a").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			if slices.ContainsFunc(request.Writes, isMarkedGrant) {
				return nil, apierror.NewInvalid("body", "cannot be decoded")
			}
			return acceptGrants(request), nil
		}
		sendConcurrentGrants(t, cluster.newReadyClient(), "", client.ReasonInvalidArgument)
	})
}

func TestGrantsOfAFailedSharedCallAreRepeatedWithTheirOperationIDs(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		var seenIDs sync.Map
		cluster.addReplica("a").onBatch = func(request *pb.BatchWriteRequest) (response *pb.BatchWriteResponse, err error) {
			for _, write := range request.Writes {
				if _, isRetry := seenIDs.LoadOrStore(client.GetOperationID(write), true); !isRetry {
					err = errOutcomeUnknown
				}
			}
			return acceptGrants(request), err
		}
		sendConcurrentGrants(t, cluster.newReadyClient(), "", "")
	})
}

func TestGrantsOfAnUnansweredSharedCallHaveAnUnknownOutcome(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T, cluster *fakeCluster) {
		release := make(chan struct{})
		defer close(release)
		cluster.addReplica("a").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
			<-release
			return acceptGrants(request), nil
		}
		sendConcurrentGrants(t, cluster.newReadyClient(), client.ReasonOutcomeUnknown, client.ReasonOutcomeUnknown)
	})
}
