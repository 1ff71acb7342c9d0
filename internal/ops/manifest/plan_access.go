package manifest

import (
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
func (p *planner) resolveValidity(item Item) validity {
	request, hasValidity := item.Spec.(entity.ValidityRequest)
	result := validity{start: p.state.getTime()}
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

func (p *planner) isExpired(item Item) bool {
	end := p.resolveValidity(item).end
	return !end.IsZero() && !end.After(p.state.getTime())
}

// compareValidity returns no differences if record lasts as item declares. A ttl is renewed once half of it has passed.
func (p *planner) compareValidity(item Item, record Record) (differences []Difference, isRenewable bool) {
	declared, present := p.resolveValidity(item), p.resolveValidity(record.Item)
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
	isRenewable = len(differences) == 0 && shortfall > 0 && present.end.Sub(p.state.getTime()) > minRenewableTime
	if declared.ttl == 0 && shortfall != 0 {
		differences = append(differences, newDifference("expires_at", present.end, declared.end))
	} else if shortfall > declared.ttl/2 || shortfall < -timeTolerance {
		differences = append(differences, newDifference("expires_at", present.end.Truncate(time.Second), declared.end.Truncate(time.Second)))
	}
	return differences, isRenewable
}

func findLastEnding(records []Record) Record {
	getEnd := func(record Record) time.Time {
		if request, hasValidity := record.Spec.(entity.ValidityRequest); hasValidity {
			return request.GetExpiresAt().AsTime()
		}
		return time.Time{}
	}
	return slices.MaxFunc(records, func(a, b Record) int { return getEnd(a).Compare(getEnd(b)) })
}

func (p *planner) addRenewal(item Item, request *pb.RenewRequest, differences []Difference) {
	if declared := p.resolveValidity(item); declared.ttl != 0 {
		request.Ttl = durationpb.New(declared.ttl)
	} else {
		request.ExpiresAt = timestamppb.New(declared.end)
	}
	p.addWrite(phaseRenew, p.addChange(Update, item, differences), &pb.Write{Operation: &pb.Write_Renew{Renew: request}})
}

func (p *planner) planMembership(item Item, records []Record) {
	request := proto.CloneOf(item.Spec.(*pb.AddMemberRequest))
	request.Owner = p.Owner
	write := &pb.Write{Operation: &pb.Write_AddMember{AddMember: request}}
	if len(records) == 0 {
		p.addWrite(phaseAddMember, p.addCreation(item), write)
		return
	}
	record := findLastEnding(records)
	differences, isRenewable := p.compareValidity(item, record)
	// Two concurrent applies can leave a second record that starts before the declared one.
	for _, other := range records {
		if p.resolveValidity(other.Item).start.Before(p.resolveValidity(record.Item).start) &&
			p.resolveValidity(item).start.After(p.state.getTime()) {
			differences, _ = p.compareValidity(item, other)
			isRenewable = false
		}
	}
	switch {
	case len(differences) == 0:
	case isRenewable:
		p.addRenewal(item, &pb.RenewRequest{MembershipId: record.ID}, differences)
	default:
		change := p.addChange(Replace, item, differences)
		change.Effect = delegationsEffect
		p.addMemberRemoval(phaseClear, change, request, p.Owner)
		p.addWrite(phaseAddMember, change, write)
	}
}

func (p *planner) addMemberRemoval(target phase, change *Change, member entity.MemberRequest, owner string) {
	request := &pb.RemoveMemberRequest{
		Group:       member.GetGroup(),
		Subject:     member.GetSubject(),
		MemberGroup: member.GetMemberGroup(),
		Owner:       owner,
	}
	p.addWrite(target, change, &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: request}})
}

func (p *planner) addRevoke(change *Change, record Record) {
	p.addWrite(phaseRevoke, change, &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{GrantId: record.ID}}})
}

// getGrantContent returns equal texts for two grants that differ only in their validity and their reason.
func getGrantContent(item Item) string {
	return fmt.Sprintf("%q", listDifferences(nil, flattenSpec(item.Spec), validityFields...))
}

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
				switch differences, isRenewable := p.compareValidity(item, record); {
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
		var change *Change
		if len(records) > 0 {
			differences, _ := p.compareValidity(item, records[0])
			change = p.addChange(Replace, item,
				append(listDifferences(flattenSpec(records[0].Spec), flattenSpec(item.Spec), validityFields...), differences...))
			if records[0].Spec.(*pb.GrantRequest).DelegationDepth > 0 {
				change.Effect = delegationsEffect
			}
			p.addRevoke(change, records[0])
			records = records[1:]
		} else {
			change = p.addCreation(item)
		}
		request := proto.CloneOf(item.Spec.(*pb.GrantRequest))
		request.Owner = p.Owner
		p.addWrite(phaseGrant, change, &pb.Write{Operation: &pb.Write_Grant{Grant: request}})
	}
	p.planDeletions(records)
}
