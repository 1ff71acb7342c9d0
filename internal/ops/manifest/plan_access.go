package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
)

const (
	// timeTolerance exceeds the difference between the time floors of two serving replicas.
	timeTolerance = time.Minute
	// minRenewableTime is what must remain of a record, so that it cannot expire between the plan and its renewal.
	minRenewableTime = 10 * time.Second

	// minCreatableTime is what must remain until a fixed end, so that it cannot pass between the plan and the creation.
	minCreatableTime = time.Second

	delegationsEffect = "ends what was delegated through it"
)

// validityFields are compared by compareValidity. The reason of a grant or a membership is not compared, because it cannot change.
var validityFields = []string{"ttl", "expires_at", "not_before", "reason"}

// validity has a zero end for an item without one.
type validity struct {
	start, end time.Time
	// ttl is set if the end counts from each apply.
	ttl time.Duration
}

// resolveValidity raises the start to the cluster's time, because all earlier starts have the same effect.
func (s *State) resolveValidity(item Item) validity {
	request, hasValidity := item.Spec.(entity.ValidityRequest)
	result := validity{start: s.getTime()}
	if !hasValidity {
		return result
	}
	switch start, ttl := request.GetNotBefore(), request.GetTtl(); {
	case ttl != nil && request.GetExpiresAt() != nil: // The state machine refuses that.
	case request.GetExpiresAt() != nil:
		result.end = request.GetExpiresAt().AsTime()
	case ttl != nil && start != nil:
		result.end = start.AsTime().Add(ttl.AsDuration())
	case ttl != nil:
		result.end, result.ttl = result.start.Add(ttl.AsDuration()), ttl.AsDuration()
	}
	if start := request.GetNotBefore(); start != nil && start.AsTime().After(result.start) {
		result.start = start.AsTime()
	}
	return result
}

func (s *State) isExpired(item Item) bool {
	declared, now := s.resolveValidity(item), s.getTime()
	if declared.ttl == 0 && len(s.recordsByKey[item.GetKey()]) == 0 {
		now = now.Add(minCreatableTime)
	}
	return !declared.end.IsZero() && !declared.end.After(now)
}

// compareValidity returns no differences if record lasts as item declares. A ttl is renewed once half of it has passed.
func (s *State) compareValidity(item Item, record Record) (differences []Difference, isRenewable bool) {
	declared, present := s.resolveValidity(item), s.resolveValidity(record.Item)
	newDifference := func(field string, previous, next time.Time) Difference {
		return Difference{field, []string{previous.Format(time.RFC3339Nano)}, []string{next.Format(time.RFC3339Nano)}}
	}
	if declared.ttl != 0 && present.start.Sub(declared.start) < timeTolerance {
		present.start = declared.start
	}
	if !declared.start.Equal(present.start) {
		differences = append(differences, newDifference("not_before", present.start, declared.start))
	}
	shortfall := declared.end.Sub(present.end)
	isRenewable = len(differences) == 0 && shortfall > 0 && present.end.Sub(s.getTime()) > minRenewableTime
	if declared.ttl == 0 && shortfall != 0 {
		differences = append(differences, newDifference("expires_at", present.end, declared.end))
	} else if shortfall > declared.ttl/2 || shortfall < -timeTolerance {
		differences = append(differences, newDifference("expires_at", present.end.Truncate(time.Second), declared.end.Truncate(time.Second)))
	}
	return differences, isRenewable
}

// shortensRecord reports whether item differs from record only in a shorter ttl, which does not restore a revoked item.
func (s *State) shortensRecord(item Item, record Record) bool {
	declared, present := s.resolveValidity(item), s.resolveValidity(record.Item)
	return item.Spec.(entity.ValidityRequest).GetTtl() != nil && declared.end.Before(present.end) &&
		!declared.start.After(present.start) && item.hasSameContent(record.Item)
}

func findLastEnding(records []Record) Record {
	return slices.MaxFunc(records, func(a, b Record) int { return a.getEnd().Compare(b.getEnd()) })
}

func (p *planner) addRenewal(item Item, request *pb.RenewRequest, differences []Difference) {
	if declared := p.state.resolveValidity(item); declared.ttl != 0 {
		request.Ttl = durationpb.New(declared.ttl)
	} else {
		request.ExpiresAt = timestamppb.New(declared.end)
	}
	request.Reason = entity.FormatOwnerReason(p.Owner)
	change := p.addChange(Update, item, differences)
	change.isRenewal = true
	p.addWrite(phaseRenew, change, &pb.Write{Operation: &pb.Write_Renew{Renew: request}})
}

func (p *planner) planMembership(item Item, records []Record) {
	request := proto.CloneOf(item.Spec.(*pb.AddMemberRequest))
	request.Owner = p.Owner
	write := &pb.Write{Operation: &pb.Write_AddMember{AddMember: request}}
	if len(records) == 0 {
		if !p.withholdCreation(item) {
			p.addWrite(phaseAddMember, p.addCreation(item), write)
		}
		return
	}
	record := findLastEnding(records)
	differences, isRenewable := p.state.compareValidity(item, record)
	// Two concurrent applies can leave a second record that starts before the declared one.
	for _, other := range records {
		if p.state.resolveValidity(other.Item).start.Before(p.state.resolveValidity(record.Item).start) &&
			p.state.resolveValidity(item).start.After(p.state.getTime()) {
			differences, _ = p.state.compareValidity(item, other)
			isRenewable = false
		}
	}
	switch {
	case len(differences) == 0:
	// Without an owner, records can be what an admin has given to another user of the subject.
	case p.Owner == "" && p.withholdFromSubject(item, item.GetKey(), request.Subject):
	case isRenewable:
		p.addRenewal(item, &pb.RenewRequest{MembershipId: record.ID}, differences)
	default:
		change := p.addChange(Replace, item, differences)
		change.Effect = delegationsEffect
		if p.Owner != "" && p.state.shortensRecord(item, record) {
			change.precondition = &pb.Precondition{Group: request.Group, Subject: request.Subject, MemberGroup: request.MemberGroup}
		}
		p.addMemberRemoval(phaseClear, change, request, p.Owner, records...)
		p.addWrite(phaseAddMember, change, write)
	}
}

func (p *planner) addMemberRemoval(target phase, change *Change, member entity.MemberRequest, owner string, records ...Record) {
	request := &pb.RemoveMemberRequest{
		Group:       member.GetGroup(),
		Subject:     member.GetSubject(),
		MemberGroup: member.GetMemberGroup(),
		Owner:       owner,
		Reason:      entity.FormatOwnerReason(cmp.Or(owner, p.Owner)),
	}
	p.addRevocation(target, change, &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: request}}, records...)
}

func (p *planner) addRevoke(change *Change, record Record) {
	request := &pb.RevokeRequest{GrantId: record.ID}
	if p.Owner != "" {
		request.Reason = entity.FormatOwnerReason(record.owner)
	}
	p.addRevocation(phaseRevoke, change, &pb.Write{Operation: &pb.Write_Revoke{Revoke: request}}, record)
}

// addRevocation adds write, which ends records.
func (p *planner) addRevocation(target phase, change *Change, write *pb.Write, records ...Record) {
	p.addWrite(target, change, write)
	if keys := p.state.listEndedMarkerKeys(records...); p.Owner != "" && len(keys) > 0 {
		p.endedMarkerKeys[write] = keys
	}
}

// getGrantContent returns equal texts for two grants that differ only in their validity and their reason.
func getGrantContent(item Item) string {
	return fmt.Sprintf("%q", listDifferences(nil, flattenSpec(item.Spec), validityFields...))
}

func (i Item) hasSameContent(other Item) bool { return getGrantContent(i) == getGrantContent(other) }

// planGrants takes the items and the records of one grantee and pattern. It revokes the records that match no item even without
// Prune, because a change from "deploy" to "read" would otherwise leave "deploy" allowed.
func (p *planner) planGrants(items []Item, records []Record) {
	recordsByContent := map[string][]Record{}
	for _, record := range records {
		content := getGrantContent(record.Item)
		recordsByContent[content] = append(recordsByContent[content], record)
	}
	// Unchanged records are matched first, so that none of them is renewed or replaced for another item.
	isMatched := map[string]bool{}
	for _, acceptsRenewal := range []bool{false, true} {
		items = slices.DeleteFunc(items, func(item Item) bool {
			if len(records) == 0 {
				return false
			}
			content := getGrantContent(item)
			for index, record := range recordsByContent[content] {
				switch differences, isRenewable := p.state.compareValidity(item, record); {
				case len(differences) == 0:
					p.UnchangedCount++
				case isRenewable && acceptsRenewal:
					p.addRenewal(item, &pb.RenewRequest{GrantId: record.ID}, differences)
				default:
					continue
				}
				isMatched[record.ID], recordsByContent[content] = true, slices.Delete(recordsByContent[content], index, index+1)
				return true
			}
			return false
		})
	}
	records = slices.DeleteFunc(slices.Clone(records), func(record Record) bool { return isMatched[record.ID] })
	for _, item := range items {
		if p.withholdCreation(item) {
			continue
		}
		var change *Change
		if len(records) > 0 {
			// The record that item only shortens comes first.
			index := max(0, slices.IndexFunc(records, func(record Record) bool { return p.state.shortensRecord(item, record) }))
			records[0], records[index] = records[index], records[0]
			differences, _ := p.state.compareValidity(item, records[0])
			change = p.addChange(Replace, item,
				append(listDifferences(flattenSpec(records[0].Spec), flattenSpec(item.Spec), validityFields...), differences...))
			if records[0].Spec.(*pb.GrantRequest).DelegationDepth > 0 {
				change.Effect = delegationsEffect
			}
			if p.Owner != "" && p.state.shortensRecord(item, records[0]) {
				change.precondition = &pb.Precondition{GrantId: records[0].ID}
			}
			p.addRevoke(change, records[0])
			records = records[1:]
		} else {
			change = p.addCreation(item)
		}
		request := proto.CloneOf(item.Spec.(*pb.GrantRequest))
		request.Owner = cmp.Or(p.Owner, p.GrantLabel)
		p.addWrite(phaseGrant, change, &pb.Write{Operation: &pb.Write_Grant{Grant: request}})
	}
	p.planDeletions(records)
}
