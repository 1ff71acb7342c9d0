package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func Example() {
	sdk, err := client.New(client.Config{
		Endpoints: []client.Endpoint{{Address: "a1.polaris.example:7400", Site: "a"}, {Address: "b1.polaris.example:7400", Site: "b"}},
		Site:      "a",
		CAFile:    "ca.crt", CertFile: "admin.crt", KeyFile: "admin.key",
	})
	if err != nil {
		log.Print(err)
		return
	}
	defer sdk.Close()

	ctx := context.Background()
	result, err := sdk.Grant(ctx, &pb.GrantRequest{
		Subject: "user:alice", Actions: []string{"read"}, Resource: "reports/**", Ttl: durationpb.New(15 * time.Minute),
	})
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println("granted until", result.GetGrant().GetExpiresAt().AsTime())
}

func ExampleClient_Check() {
	var sdk *client.Client // From client.New.

	decision, err := sdk.Check(context.Background(), client.Query{Subject: "user:alice", Action: "read", Resource: "reports/q1"})
	switch {
	case err != nil:
		fmt.Println("cannot decide:", client.AsError(err).Reason)
	case decision.Allowed:
		fmt.Println("allowed by", decision.GrantID)
	default:
		fmt.Println("denied:", decision.Reason)
	}
}

// A write with an unknown outcome is repeated with the same request, which holds its operation ID.
func ExampleClient_Revoke() {
	var sdk *client.Client // From client.New.
	var grantID string     // From Client.Grant.

	request := &pb.RevokeRequest{GrantId: grantID, Reason: "left the team"}
	_, err := sdk.Revoke(context.Background(), request)
	if err != nil && client.AsError(err).Reason == client.ReasonOutcomeUnknown {
		_, err = sdk.Revoke(context.Background(), request)
	}
	if err != nil {
		log.Printf("operation %s: %v", request.GetOperationId(), err)
	}
}

func ExampleClient_ListAllGrants() {
	var sdk *client.Client // From client.New.

	for grant, err := range sdk.ListAllGrants(context.Background(), &pb.ListGrantsRequest{Subject: "user:alice"}) {
		if err != nil {
			log.Print(err)
			return
		}
		fmt.Println(grant.GetGrantId(), grant.GetResource())
	}
}
