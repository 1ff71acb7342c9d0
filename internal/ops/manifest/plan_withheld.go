package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// This file keeps a scheduled run from returning what an admin or SCIM has taken from a subject.

const (
	suspendedCause   = "its subject is suspended"
	revokedCause     = "it was revoked by hand or by a suspension; remove or change the item, or give --restore-revoked"
	unconfirmedCause = `the subject waits for "grantd person confirm"`
	// scimSubject is the caller of the writes of SCIM.
	scimSubject = "service:scim"
)

// listPrincipals returns the administrators, the requesters and the approvers of spec. Each can be nil.
func listPrincipals(spec proto.Message) []*pb.Principals {
	group, _ := spec.(*pb.Group)
	entitlement, _ := spec.(*pb.Entitlement)
	return []*pb.Principals{group.GetAdmins(), entitlement.GetRequesters(), entitlement.GetApprovers()}
}

// ListSubjects returns the subjects to which i gives a right.
func (i Item) ListSubjects() (subjects []string) {
	if subject := i.GetText("subject"); subject != "" {
		return []string{subject}
	}
	for _, principals := range listPrincipals(i.Spec) {
		subjects = append(subjects, principals.GetSubjects()...)
	}
	entitlement, _ := i.Spec.(*pb.Entitlement)
	return append(subjects, slices.DeleteFunc(slices.Clone(entitlement.GetDelegates()), isDelegatePattern)...)
}

func isDelegatePattern(delegate string) bool { return strings.HasSuffix(delegate, "*") }

// omitWithheldSubjects deletes from subjects, which are a list of item, the withheld ones that presentSubjects lacks.
func omitWithheldSubjects(p *planner, item Item, subjects, presentSubjects []string) []string {
	presentSubjects = slices.Sorted(slices.Values(presentSubjects))
	return slices.DeleteFunc(subjects, func(subject string) bool {
		_, isPresent := slices.BinarySearch(presentSubjects, subject)
		return !isPresent && p.withholdFromSubject(item, fmt.Sprintf("the subject %s of %s", quoteIfNeeded(subject), item.GetKey()), subject)
	})
}

// acceptReuses decides which of the reused subjects the configuration means the present user of.
// AcceptReusedNames covers only those that a plan without it reports, because the admin has seen no others.
func (p *planner) acceptReuses(items []Item) {
	var isReported map[string]bool
	if options := p.Options; options.AcceptReusedNames {
		options.AcceptReusedNames = false
		plan, _ := NewPlan(p.state, items, options) // p reports the same errors.
		isReported = plan.reportedReuses
	}
	for subject, index := range p.state.reuseIndexesBySubject {
		key, value := p.getReuseKey(subject), strconv.FormatUint(index, 10)
		if isReported[subject] || p.Options.AcceptedReuses[subject] == index || p.state.ownersByKey[key] == value {
			p.Plan.AcceptedReuses[subject], p.markers[key] = index, value
		}
	}
}

// withholdFromSubject reports the omission of name, which is item or a part of it, if subject may be another person than item means.
func (p *planner) withholdFromSubject(item Item, name, subject string) (isWithheld bool) {
	switch {
	case p.state.unconfirmedSubjects[model.LowercaseASCII(subject)]:
		p.Warnings = append(p.Warnings, formatOmission(item, name, unconfirmedCause))
	case p.state.reuseIndexesBySubject[subject] != p.Plan.AcceptedReuses[subject]:
		p.reportedReuses[subject] = true
		advice := "give --accept-reused-names"
		if p.Owner == "" {
			advice = fmt.Sprintf("set accepted_reuses = { %q = %d }", subject, p.state.reuseIndexesBySubject[subject])
		}
		p.Withheld = append(p.Withheld, formatOmission(item, name,
			"SCIM has given the subject of a former user to another one; remove the subject, or "+advice+" if it means the new user"))
	default:
		return false
	}
	return true
}

// withholdCreation reports the omission of a role, a membership or a grant that the plan must not create.
func (p *planner) withholdCreation(item Item) (isWithheld bool) {
	subject := item.GetText("subject")
	finder := revocationFinder{p}
	isRevoked := !finder.isRestoredByReuse(item) && finder.isRevokedByHand(item)
	switch {
	case deletedGroupFilter{p}.withholdForDeletedGroup(item):
	case p.state.isSuspended(subject):
		p.addWarning(item, suspendedCause)
	case len(p.state.recordsByKey[item.GetKey()]) == 0 && p.withholdFromSubject(item, item.GetKey(), subject):
	case isRevoked:
		p.Withheld = append(p.Withheld, formatOmission(item, item.GetKey(), revokedCause))
	default:
		return false
	}
	return true
}

// revocationFinder decides which declared grants and memberships were revoked by hand.
type revocationFinder struct{ *planner }

// isRestoredByReuse reports whether this run is the first to accept the new user of the subject of item. That decision covers
// the records that the former user lost, but none that was created after the reuse.
func (p revocationFinder) isRestoredByReuse(item Item) bool {
	subject := item.GetText("subject")
	index := p.Plan.AcceptedReuses[subject]
	if !p.AcceptReusedNames || index == 0 || p.state.ownersByKey[p.getReuseKey(subject)] == strconv.FormatUint(index, 10) {
		return false
	}
	record, isRevoked := p.findRevokedRecord(item, getGrantContent(item))
	mayFollowReuse := func(t entity.Tombstone) bool { return isReplayed(t) || t.CreatedIndex >= index }
	return (!isRevoked || record.createdIndex < index) && !slices.ContainsFunc(p.listTombstones(item), mayFollowReuse)
}

func (p *planner) getReuseKey(subject string) string {
	return entity.NewMarkerKey(p.Owner, reuseMarker, hashValues(subject))
}

// inheritsRevocations reports whether the plan takes item over from other owners, and no equal record is in force.
func (p revocationFinder) inheritsRevocations(item Item) bool {
	records := slices.Concat(p.state.recordsByKey[item.GetKey()], p.state.foreignRecordsByKey[item.GetKey()])
	return p.TakeOwnership && !slices.ContainsFunc(records, func(record Record) bool { return record.hasSameContent(item) })
}

// revokedItem is the owner and the reason's digest of one revoked marker.
type revokedItem struct{ owner, reasonDigest string }

// listRevokedItems returns the markers of all owners for the items with itemDigest.
func (p revocationFinder) listRevokedItems(itemDigest string) []revokedItem {
	if p.revokedItemsByDigest == nil {
		p.revokedItemsByDigest = map[string][]revokedItem{}
		for key := range p.state.ownersByKey {
			if parts := strings.Fields(key); strings.HasPrefix(key, entity.MarkerKeyPrefix) && len(parts) == 5 && parts[2] == revokedMarker {
				p.revokedItemsByDigest[parts[3]] = append(p.revokedItemsByDigest[parts[3]], revokedItem{parts[1], parts[4]})
			}
		}
	}
	return p.revokedItemsByDigest[itemDigest]
}

func hashReason(item Item) string { return hashValues(flattenSpec(item.Spec)["reason"]) }

// hasChangedReason reports whether the owner has a marker for item whose reason the file no longer declares.
func (p revocationFinder) hasChangedReason(item Item, itemDigest string) bool {
	return slices.ContainsFunc(p.listRevokedItems(itemDigest), func(revoked revokedItem) bool {
		return revoked.owner == p.Owner && !slices.ContainsFunc(p.itemsByKey[item.GetKey()], func(declared Item) bool {
			return declared.hasSameContent(item) && hashReason(declared) == revoked.reasonDigest
		})
	})
}

// listTombstones returns those of the records that item has had since it last changed.
func (p revocationFinder) listTombstones(item Item) []entity.Tombstone {
	declared, hasValidity := item.Spec.(entity.ValidityRequest)
	if len(p.state.tombstonesByDigest) == 0 || !hasValidity {
		return nil
	}
	grant, _ := item.Spec.(*pb.GrantRequest)
	start := declared.GetNotBefore().AsTime()
	return slices.DeleteFunc(slices.Clone(p.state.tombstonesByDigest[entity.HashAccess(describeAccess(item))]), func(t entity.Tombstone) bool {
		return t.Owner != p.Owner && !p.inheritsRevocations(item) || !start.Before(t.ExpiresAt.ToTime()) ||
			t.DelegationDepth != entity.UnknownDepth && t.DelegationDepth != int(grant.GetDelegationDepth()) ||
			declared.GetTtl() != nil && t.NotBefore.ToTime().Before(start) ||
			declared.GetExpiresAt() != nil && model.TimeFromProto(declared.GetExpiresAt()) != t.ExpiresAt
	})
}

// describeAccess takes a grant or a membership.
func describeAccess(item Item) *pb.Change {
	grant, _ := item.Spec.(*pb.GrantRequest)
	return &pb.Change{
		Subject: item.GetText("subject"), Group: item.GetText("group"), MemberGroup: item.GetText("member_group"),
		Resource: grant.GetResource(), Actions: grant.GetActions(), ActionSets: grant.GetActionSets(), Condition: grant.GetCondition(),
	}
}

// isReplayed reports whether t comes from the replay of an audit export. The other markers can then be older than its revocation.
func isReplayed(t entity.Tombstone) bool { return t.CreatedIndex == 0 }

// isRevokedByHand reports whether anything but a plan has revoked the last record of item, and item has not changed since.
// It then keeps a marker, because the cluster forgets the record after its end.
func (p revocationFinder) isRevokedByHand(item Item) bool {
	if !item.Kind.hasOwnerField() || p.Owner == "" || p.RestoreRevoked && !p.state.isSuspended(item.GetText("subject")) {
		return false
	}
	content, values := getGrantContent(item), flattenSpec(item.Spec)
	// A ttl is omitted, because a new default_ttl is no decision about this item.
	itemDigest, reasonDigest := hashValues(content, values["not_before"], values["expires_at"]), hashReason(item)
	key := entity.NewMarkerKey(p.Owner, revokedMarker, itemDigest+" "+reasonDigest)
	record, isRevoked := p.findRevokedRecord(item, content)
	tombstones := p.listTombstones(item)
	isRevoked = isRevoked || len(tombstones) > 0 || p.inheritsRevocations(item) &&
		slices.ContainsFunc(p.listRevokedItems(itemDigest), func(revoked revokedItem) bool { return revoked.reasonDigest == reasonDigest })
	if p.state.ownersByKey[key] == "" && (!isRevoked || p.hasChangedReason(item, itemDigest)) && !slices.ContainsFunc(tombstones, isReplayed) {
		return false
	}
	p.markers[key], p.withheldRecordIDs[record.ID] = revokedMarker, true
	return true
}

// findRevokedRecord returns the last ended record of item, if that was revoked, and neither by a plan nor with its group.
func (p revocationFinder) findRevokedRecord(item Item, content string) (_ Record, exists bool) {
	declared, _ := item.Spec.(entity.ValidityRequest) // Only an item with a validity has ended records.
	records := slices.Clone(p.state.endedRecordsByKey[item.GetKey()])
	if p.inheritsRevocations(item) {
		records = append(records, p.state.foreignEndedRecordsByKey[item.GetKey()]...)
	}
	records = slices.DeleteFunc(records, func(record Record) bool {
		// The cluster can have raised a start in the past.
		startsEarlier := record.Spec.(entity.ValidityRequest).GetNotBefore().AsTime().Before(declared.GetNotBefore().AsTime())
		return getGrantContent(record.Item) != content || declared.GetTtl() != nil && startsEarlier ||
			declared.GetExpiresAt() != nil && !record.getEnd().Equal(declared.GetExpiresAt().AsTime())
	})
	if len(records) == 0 {
		return Record{}, false
	}
	last := slices.MaxFunc(records, func(a, b Record) int { return cmp.Compare(a.createdIndex, b.createdIndex) })
	hasLostGroup := slices.ContainsFunc(listNamedGroups(item), func(name string) bool {
		groups := p.state.recordsByKey[newNamedKey(Group, name)]
		return len(groups) == 0 || groups[0].Spec.(*pb.Group).CreatedIndex > last.createdIndex
	})
	if !last.isRevokedByOthers() || hasLostGroup || p.state.isMarkedEnded(last) {
		return Record{}, false
	}
	return last, true
}

// resolvePrincipals returns item without the withheld subjects that present lacks, and with the administrator through which
// SCIM manages a group. present may be nil. isUsable is false if an entitlement is invalid without those subjects.
func (p *planner) resolvePrincipals(item Item, present proto.Message) (_ Item, isUsable bool) {
	if item.Kind != Group && item.Kind != Entitlement {
		return item, true
	}
	resolved := Item{item.Kind, proto.Clone(item.Spec), item.Line}
	if entitlement, _ := present.(*pb.Entitlement); entitlement != nil && p.needsReplacement(item, entitlement) {
		present = nil // A new entitlement would end the dormancy of the subjects that it names.
	}
	presentLists, reportedCount := listPrincipals(present), p.countReportedItems()
	for index, principals := range listPrincipals(resolved.Spec) {
		if principals != nil {
			principals.Subjects = omitWithheldSubjects(p, item, principals.Subjects, presentLists[index].GetSubjects())
			principals.StoredGroups = deletedGroupFilter{p}.omitDeletedGroups(item, "a group", principals.StoredGroups)
		}
	}
	if entitlement, isEntitlement := resolved.Spec.(*pb.Entitlement); isEntitlement {
		stored, _ := present.(*pb.Entitlement)
		entitlement.Delegates = omitWithheldSubjects(p, item, entitlement.Delegates, stored.GetDelegates())
	}
	if group, _ := resolved.Spec.(*pb.Group); p.state.provisionedKeys[item.GetKey()] && present != nil {
		group.Admins = cmp.Or(group.Admins, &pb.Principals{})
		group.Admins.Subjects = append(group.Admins.Subjects, p.state.listProvisioners(present.(*pb.Group))...)
	}
	switch {
	case item.Kind != Entitlement || p.countReportedItems() == reportedCount:
	case ValidateItem(item) != nil:
		return item, true // An omission must not make it valid, for example by removing approvers who would never be asked.
	case ValidateItem(resolved) != nil:
		p.Withheld = append(p.Withheld, formatOmission(item, item.GetKey(), "it lacks requesters or approvers without those subjects"))
		return resolved, false
	}
	return resolved, true
}

// listProvisioners returns the administrators without which a provider could not remove the members of group.
func (s *State) listProvisioners(group *pb.Group) []string {
	return slices.DeleteFunc(slices.Clone(group.Admins.GetSubjects()), func(subject string) bool {
		role := Item{Kind: Role, Spec: &pb.RoleBinding{Role: "provisioner", Subject: subject}}
		return subject != scimSubject && len(s.recordsByKey[role.GetKey()]) == 0
	})
}
