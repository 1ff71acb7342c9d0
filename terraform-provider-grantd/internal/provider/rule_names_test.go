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

func TestUnknownNameConflictsWithTheReleaseByAnotherResourceInEitherOrder(t *testing.T) {
	rule := manifest.Item{Kind: manifest.DenyRule, Spec: &pb.PutDenyRuleRequest{Name: "freeze"}}
	for priorKey, hasConflict := range map[string]bool{"": true, "other": true, rule.GetKey(): false} {
		first, second := ruleNameTracker{usesByKey: map[string]ruleNameUse{}}, ruleNameTracker{usesByKey: map[string]ruleNameUse{}}
		for _, errs := range [][2]error{
			{first.releaseName(rule), first.claimUnknownName(priorKey)}, {second.claimUnknownName(priorKey), second.releaseName(rule)},
		} {
			if errs[0] != nil || (errs[1] != nil) != hasConflict {
				t.Errorf("the errors for the prior key %q are %v, expected a conflict: %t", priorKey, errs, hasConflict)
			}
		}
	}
}

func TestRefusedClaimOfANameBlocksTheDeletionOfItsRule(t *testing.T) {
	tracker := ruleNameTracker{usesByKey: map[string]ruleNameUse{}}
	rule := manifest.Item{Kind: manifest.DenyRule, Spec: &pb.PutDenyRuleRequest{Name: "freeze"}}
	if err := tracker.checkDeletion(rule); err != nil {
		t.Fatalf("the deletion before the claim failed: %v", err)
	}
	if tracker.claimName(rule) == nil || tracker.checkDeletion(rule) == nil {
		t.Error("the claim or the deletion after it succeeded, expected two errors")
	}
}
