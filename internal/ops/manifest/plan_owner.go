package manifest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
)

// TerraformLabelPrefix starts the owner of each grant that the Terraform provider creates.
const TerraformLabelPrefix = "terraform.resource."

// IsTerraformLabel reports whether owner stands for a Terraform resource instead of a file.
func IsTerraformLabel(owner string) bool { return strings.HasPrefix(owner, TerraformLabelPrefix) }

// keepsOwnerAfterDeletion is true for the key of an action set or a condition. The grants that name one apply again once it returns.
func keepsOwnerAfterDeletion(key string) bool {
	return strings.HasPrefix(key, ActionSet.Name+" ") || strings.HasPrefix(key, Condition.Name+" ")
}

// ownerChange is the previous and the next owner of some keys.
type ownerChange struct{ previous, next string }

// planOwners claims each name before its object is created, and releases it after the deletion. An interrupted apply thus loses none.
func (p *planner) planOwners() {
	claims, releases := map[ownerChange][]string{}, map[ownerChange][]string{}
	for key, items := range p.itemsByKey {
		switch owner, exists := p.state.ownersByKey[key], len(p.state.recordsByKey[key]) > 0; {
		case items[0].Kind.hasOwnerField() || owner == p.Owner || p.state.isExpired(items[0]):
		case owner != "" && !p.TakeOwnership && !exists && keepsOwnerAfterDeletion(key):
			p.errors.addError(items[0].Line, "%s belonged to the file with the owner %q, and earlier grants that name it would apply again; "+
				"choose another name, or give --take-ownership", key, owner)
		case owner != "" && !p.TakeOwnership:
			p.errors.addError(items[0].Line, "%s belongs to the file with the owner %q; remove it from this file, or give --take-ownership",
				key, owner)
		case p.state.provisionedKeys[key] && !p.TakeOwnership:
			p.errors.addError(items[0].Line, "%s belongs to SCIM; name it without declaring it, and list it in fixtures for tests, "+
				"or give --take-ownership to manage its description and its other administrators", key)
		case exists:
			p.addChange(Adopt, items[0], []Difference{{"owner", omitValues([]string{owner}, []string{""}), []string{p.Owner}}})
			fallthrough
		default:
			claims[ownerChange{owner, p.Owner}] = append(claims[ownerChange{owner, p.Owner}], key)
		}
	}
	for key, owner := range p.state.ownersByKey {
		isDeclared := len(p.itemsByKey[key]) > 0 && !p.state.isExpired(p.itemsByKey[key][0])
		// With its marker, the plan either deletes an ended deny rule, or knows that the present one is another's.
		isDecided := len(p.itemsByKey[key]) > 0 && p.state.ownersByKey[p.getRuleEndKey(p.itemsByKey[key][0])] != ""
		isGone := len(p.state.recordsByKey[key]) == 0 || p.Prune || p.state.provisionedKeys[key] || isDecided
		if owner == p.Owner && !isDeclared && isGone && !keepsOwnerAfterDeletion(key) && !isBookkeepingKey(key) {
			releases[ownerChange{owner, ""}] = append(releases[ownerChange{owner, ""}], key)
		}
	}
	p.addOwnerWrites(phaseClaim, claims)
	p.addOwnerWrites(phaseRelease, releases)
}

func (p *planner) addOwnerWrites(target phase, keysByChange map[ownerChange][]string) {
	for change, keys := range keysByChange {
		slices.Sort(keys)
		for chunk := range slices.Chunk(keys, accesscontrol.MaxOwnedItemCount) {
			request := &pb.SetOwnerRequest{Items: chunk, Owner: change.next, PreviousOwner: change.previous}
			p.addWrite(target, &Change{Key: "owner " + p.Owner}, &pb.Write{Operation: &pb.Write_SetOwner{SetOwner: request}})
		}
	}
}

// planTransfers ends the grants and memberships that the declared ones replace under TakeOwnership: those of the same content,
// and under a declared key all of an owner from which the plan takes a named object.
func (p *planner) planTransfers() {
	if !p.TakeOwnership {
		return
	}
	isFormerOwner := map[string]bool{}
	for key := range p.itemsByKey {
		if owner := p.state.ownersByKey[key]; owner != "" && owner != p.Owner {
			isFormerOwner[owner] = true
		}
	}
	reportedOwners := maps.Clone(isFormerOwner)
	for _, key := range slices.Sorted(maps.Keys(p.state.foreignRecordsByKey)) {
		items := slices.DeleteFunc(slices.Clone(p.itemsByKey[key]), p.state.isExpired)
		for _, record := range p.state.foreignRecordsByKey[key] {
			if len(items) == 0 || !isFormerOwner[record.owner] && !slices.ContainsFunc(items, record.hasSameContent) {
				continue
			}
			reportedOwners[record.owner] = true
			change := p.addChange(Adopt, items[0], []Difference{{"owner", []string{record.owner}, []string{p.Owner}}})
			change.Effect = "ends the former owner's record, and what was delegated through it"
			if membership, isMembership := record.Spec.(*pb.AddMemberRequest); isMembership {
				p.addMemberRemoval(phaseTransfer, change, membership, record.owner, record)
			} else {
				p.addRevoke(change, record)
			}
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(reportedOwners)) {
		p.Warnings = append(p.Warnings, fmt.Sprintf("the owner %q keeps whatever this file does not declare; "+
			"if its file is gone, apply one with only the line \"owner: %s\" with --prune", owner, owner))
	}
}
