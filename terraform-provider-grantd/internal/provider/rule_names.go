package provider

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-go/tftypes"

	"polaris.example/grantd/internal/ops/manifest"
)

// ruleNameUse is a set of what the resources of one plan or one apply do with the name of a deny rule.
type ruleNameUse int

const (
	// nameRead is the refresh of a resource that has the rule.
	nameRead ruleNameUse = 1 << iota
	// nameClaimed is the plan of a new, tainted or renamed resource whose name is in use.
	nameClaimed
	// nameReleased is the plan of a destruction or a renaming. The replacement of a tainted resource has none.
	nameReleased
	// nameReserved is the plan of a new, tainted or renamed resource whose name is free.
	nameReserved
)

// ruleNameTracker fails a plan in which the name of a deny rule passes from one resource to another. Terraform would destroy the
// resource that has the name now, although the creation under the other one fails, and so lift the rule.
// Terraform plans resources in any order, so the second of the two fails.
type ruleNameTracker struct {
	mutex     sync.Mutex
	usesByKey map[string]ruleNameUse
	// creationCount counts the plans without a prior state. claimedRule is that of the one whose name is in use, if any.
	creationCount int
	claimedRule   *manifest.Item
	// unknownNamePriorKeys has the prior key of each resource whose planned name is unknown, and "" for one without a prior state.
	unknownNamePriorKeys []string
}

// addUse returns the earlier uses of key.
func (t *ruleNameTracker) addUse(key string, use ruleNameUse) ruleNameUse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	earlierUses := t.usesByKey[key]
	t.usesByKey[key] |= use
	return earlierUses
}

func (t *ruleNameTracker) recordRead(key string) { t.addUse(key, nameRead) }

// claimName accepts a tainted resource, which Terraform refreshes just before its plan.
func (t *ruleNameTracker) claimName(rule manifest.Item) error {
	if t.addUse(rule.GetKey(), nameClaimed) != nameRead {
		return newRuleExistsError(rule)
	}
	return t.addCreation(&rule)
}

// reserveName fails for the second resource with one free name. The apply would create either, and leave it at an address
// that the corrected configuration may lack.
func (t *ruleNameTracker) reserveName(rule manifest.Item) error {
	if t.addUse(rule.GetKey(), nameReserved)&nameReserved != 0 {
		return fmt.Errorf("%s %w in the plan, in another resource; give each rule its own name", rule.GetKey(), errExists)
	}
	return nil
}

// checkDeletion fails if this apply has refused the name of rule to another resource. Terraform plans each resource again
// during the apply, which is the first plan with a name that was unknown.
func (t *ruleNameTracker) checkDeletion(rule manifest.Item) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.usesByKey[rule.GetKey()]&nameClaimed != 0 {
		return fmt.Errorf("%s is kept, because another resource declares its name and has failed", rule.GetKey())
	}
	return nil
}

// addCreation takes a plan without a prior state, and its rule if that has a name in use. Such a plan must be the only one,
// because Terraform does not say which of several is the tainted resource, whose name could so pass to another.
func (t *ruleNameTracker) addCreation(claimedRule *manifest.Item) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.creationCount++
	if t.claimedRule = cmp.Or(t.claimedRule, claimedRule); t.claimedRule != nil && t.creationCount > 1 {
		return newRuleExistsError(*t.claimedRule)
	}
	return nil
}

func (t *ruleNameTracker) releaseName(rule manifest.Item) error {
	if t.addUse(rule.GetKey(), nameReleased)&nameClaimed != 0 {
		return newRuleExistsError(rule)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(t.unknownNamePriorKeys, func(key string) bool { return key != rule.GetKey() }) {
		return newUnknownNameError(rule.GetKey())
	}
	return nil
}

// claimUnknownName takes a resource whose planned name is unknown. priorKey is empty if it has no prior state.
func (t *ruleNameTracker) claimUnknownName(priorKey string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unknownNamePriorKeys = append(t.unknownNamePriorKeys, priorKey)
	for key, uses := range t.usesByKey {
		if uses&nameReleased != 0 && key != priorKey {
			return newUnknownNameError(key)
		}
	}
	return nil
}

func newUnknownNameError(releasedKey string) error {
	return fmt.Errorf("the plan destroys or renames %s, whose name could pass to another rule whose name is unknown until the apply; "+
		"add a moved block, or first apply the source of that name with -target", releasedKey)
}

func newRuleExistsError(rule manifest.Item) error {
	return fmt.Errorf("%w, or add a moved block if another resource has it. With for_each instead of count, no rule moves. "+
		"A tainted rule needs untaint, or a plan with a refresh, without create_before_destroy and without another new rule",
		newExistsError(rule, manifest.Record{}))
}

// checkRuleName takes the comparison of any kind of item. It fails if a new or renamed deny rule has a name that is in use.
func (r *itemResource) checkRuleName(c comparison, diagnostics *diag.Diagnostics) error {
	if r.kind != manifest.DenyRule || c.state == nil || c.prior.GetKey() == c.item.GetKey() {
		return nil
	}
	isInUse, hasPrior := c.otherRecord != nil && !c.state.HasEnded(c.item), c.prior.GetText("name") != ""
	switch {
	case isInUse && hasPrior:
		r.ruleNames.addUse(c.item.GetKey(), nameClaimed)
		return newRuleExistsError(c.item)
	case hasPrior:
		return cmp.Or(r.ruleNames.releaseName(c.prior), r.reserveRuleName(c))
	case !isInUse:
		return cmp.Or(r.ruleNames.addCreation(nil), r.reserveRuleName(c))
	}
	err := r.ruleNames.claimName(c.item)
	if err == nil {
		diagnostics.AddWarning("The plan creates "+c.item.GetKey()+", which exists",
			"If this resource is tainted, the rule denies nothing between its destruction and its creation. "+
				"Run untaint to keep it. Otherwise the creation will fail.")
	}
	return err
}

// reserveRuleName ignores a rule that has ended, whose name another resource can use.
func (r *itemResource) reserveRuleName(c comparison) error {
	if c.state.HasEnded(c.item) {
		return nil
	}
	return r.ruleNames.reserveName(c.item)
}

// lockRuleName orders the plan of a deny rule and the deletion of one with its name: the plan finds the name free,
// or the deletion finds the claim. It does nothing for another kind.
func (r *itemResource) lockRuleName(declaration tftypes.Value) (unlock func()) {
	if r.kind == manifest.DenyRule {
		if rule, err := r.decodeItem(declaration); err == nil {
			return lockItem(rule)
		}
	}
	return func() {}
}
