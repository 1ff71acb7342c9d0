package provider

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
)

// A restore can bring back the record that a shortened membership has replaced.
func TestEndedMembershipOwnsEachOfItsRecords(t *testing.T) {
	end := time.Unix(1e9, 0)
	item := manifest.Item{Kind: manifest.Membership, Spec: &pb.AddMemberRequest{Group: "g", Subject: "a", ExpiresAt: timestamppb.New(end)}}
	state := &manifest.State{Caller: &pb.WhoAmIResponse{TimeFloor: timestamppb.New(end.Add(time.Hour))}}
	var memory resourceMemory
	for _, id := range []string{"long", "long", "short", ""} {
		memory.recordResult(item, manifest.Result{RecordID: id}, "")
	}
	for id, expected := range map[string]bool{"long": true, "short": true, "later": false, "": false} {
		testutil.RequireEqual(t, "ownership of "+id, memory.ownsRecord(state, item, "", manifest.Record{ID: id}), expected)
	}
}
