package provider

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/ops/manifest"
)

func TestRefusedClaimOfANameBlocksNoOtherCreation(t *testing.T) {
	tracker := ruleNameTracker{usesByKey: map[string]ruleNameUse{}}
	rule := manifest.Item{Kind: manifest.DenyRule, Spec: &pb.PutDenyRuleRequest{Name: "freeze"}}
	if tracker.claimName(rule) == nil {
		t.Fatal("the claim of a name that no resource has read succeeded")
	}
	if err := tracker.addCreation(nil); err != nil {
		t.Errorf("the creation of another rule failed: %v", err)
	}
}
