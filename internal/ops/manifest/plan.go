package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// Action is what a change does to an object.
type Action string

// The actions. Replace ends an object, with whatever was delegated or requested through it, and creates another.
// Adopt only records the owner of an object that exists.
const (
	Create  Action = "create"
	Adopt   Action = "adopt"
	Update  Action = "update"
	Replace Action = "replace"
	Delete  Action = "delete"
)

// Change is the difference of one object.
type Change struct {
	Action Action `json:"action"`
	Key    string `json:"item"`
	Line   int    `json:"line,omitempty"`
	// Effect names the consequences that the differences do not show.
	Effect      string       `json:"effect,omitempty"`
	Differences []Difference `json:"differences,omitempty"`
	item        Item
	// isRenewal marks a change that only moves the end of a grant or a membership.
	isRenewal bool
	// precondition requires the record that the change only shortens, so that the replacement does not undo a concurrent revocation.
	precondition *pb.Precondition
}

// Options selects what a plan may change.
type Options struct {
	// Owner is empty for a caller that tracks its objects itself.
	Owner string
	// Prune deletes the objects of Owner that are not declared.
	Prune bool
	// TakeOwnership accepts declared objects that have another owner.
	TakeOwnership bool
	// RestoreRevoked creates the declared grants and memberships again that somebody has revoked.
	RestoreRevoked bool
	// AcceptReusedNames gives the declared items to the present users of the subjects that SCIM has reused.
	AcceptReusedNames bool
	// AcceptedReuses is Plan.AcceptedReuses of an earlier plan, for a caller without an Owner.
	AcceptedReuses map[string]uint64
	// GrantLabel is stored as the owner of the new grants of a caller without an Owner.
	GrantLabel string
}

// Plan has the writes that bring a State to a configuration.
type Plan struct {
	Changes []*Change `json:"changes"`
	// Warnings name the declared items that the plan omits.
	Warnings []string `json:"warnings,omitempty"`
	// Withheld names the omitted items that wait for an admin's decision, so that the run must fail.
	Withheld []string `json:"withheld,omitempty"`
	// AcceptedReuses has the log index of the accepted reuse of each declared subject that SCIM has reused.
	AcceptedReuses map[string]uint64 `json:"-"`
	UnchangedCount int               `json:"unchanged_count"`
	// UndeclaredCount counts the objects that only Options.Prune would delete.
	UndeclaredCount int `json:"undeclared_count"`
	writesByPhase   [phaseCount][]plannedWrite
	steps           []step
	// skipsLock is true if the cluster has no clock, which a Lock needs, and the plan only removes access.
	skipsLock bool
	// supportsFence is false if the cluster's format is known to lack Write.Fence.
	supportsFence bool
	// reportedReuses has the subjects whose reuse Withheld names.
	reportedReuses map[string]bool
	// endedMarkerKeys has, by revocation, the markers that must follow it.
	endedMarkerKeys map[*pb.Write][]string
}

type planner struct {
	*Plan
	Options
	state      *State
	itemsByKey map[string][]Item
	errors     errorList
	// markers has the values that the plan needs under the keys of entity.NewMarkerKey.
	markers map[string]string
	// withheldRecordIDs has the revoked records whose items stay omitted.
	withheldRecordIDs  map[string]bool
	entitlementUpdates []entitlementUpdate
	// revokedItemsByDigest caches listRevokedItems.
	revokedItemsByDigest map[string][]revokedItem
	// deniedSets caches isNamedByDenyRule.
	deniedSets map[string]bool
	// needsEntitlementsFirst is true if an update of an entitlement must precede the new members of its groups.
	needsEntitlementsFirst bool
	// needsTermsBeforeWidening is true if an update of an entitlement must precede the definitions that add to its access.
	needsTermsBeforeWidening bool
}

func newPlanner(state *State, items []Item, options Options) *planner {
	p := &planner{
		Plan: &Plan{
			Changes: []*Change{}, AcceptedReuses: map[string]uint64{}, reportedReuses: map[string]bool{}, endedMarkerKeys: map[*pb.Write][]string{},
		},
		Options: options, state: state,
		itemsByKey: map[string][]Item{}, markers: map[string]string{}, withheldRecordIDs: map[string]bool{},
	}
	for _, item := range items {
		key := item.GetKey()
		if earlier := p.itemsByKey[key]; len(earlier) > 0 && item.Kind != Grant {
			p.errors.addError(item.Line, "%s is already declared on line %d", key, earlier[0].Line)
		} else {
			p.itemsByKey[key] = append(earlier, item)
		}
	}
	return p
}

// NewPlan compares items with state. It changes neither.
func NewPlan(state *State, items []Item, options Options) (*Plan, error) {
	p := newPlanner(state, items, options)
	p.acceptReuses(items)
	for _, key := range slices.Sorted(maps.Keys(p.itemsByKey)) {
		p.planKey(p.itemsByKey[key], state.recordsByKey[key])
	}
	if p.Owner != "" {
		p.planUndeclared()
		p.planTransfers()
	}
	entitlementUpdater{p}.planEntitlementUpdates()
	if p.Owner != "" {
		p.planOwners()
		p.planMarkers()
	}
	slices.SortStableFunc(p.Changes, func(a, b *Change) int {
		return cmp.Or(slices.Index(Kinds, a.item.Kind)-slices.Index(Kinds, b.item.Kind), a.Line-b.Line)
	})
	return p.finishPlan()
}

// finishPlan orders the writes.
func (p *planner) finishPlan() (*Plan, error) {
	p.steps = p.listSteps()
	assignPreconditions(p.steps)
	p.supportsFence = p.state.hasFormat6()
	return p.Plan, p.errors.joinErrors()
}

// NewRenamingPlan creates the deny rule item, and deletes the one that previousState has for previous, in one atomic write.
func NewRenamingPlan(state *State, item Item, previousState *State, previous Item) (*Plan, error) {
	p := newPlanner(state, []Item{item}, Options{})
	p.planKey([]Item{item}, nil)
	p.planDeletions(previousState.recordsByKey[previous.GetKey()])
	return p.finishPlan()
}

// NewDeletionPlan deletes the records that state has for the key of item.
func NewDeletionPlan(state *State, item Item) (*Plan, error) {
	p := newPlanner(state, nil, Options{})
	p.planDeletions(state.recordsByKey[item.GetKey()])
	return p.finishPlan()
}

// planKey takes the items and the records of one key.
func (p *planner) planKey(items []Item, records []Record) {
	reportedCount, first := p.countReportedItems(), items[0]
	switch items = slices.DeleteFunc(slices.Clone(items), p.omitItem); {
	case len(items) == 0:
		if first.Kind != DenyRule || p.Owner == "" || p.hasMovedEnd(first) {
			p.planDeletions(records)
		}
		return
	case items[0].Kind == Grant:
		p.planGrants(items, records)
		return
	case items[0].Kind == Membership:
		p.planMembership(items[0], records)
	default:
		p.planNamedItem(items[0], records)
	}
	if p.countReportedItems() == reportedCount {
		p.UnchangedCount++
	}
}

func (p *planner) countReportedItems() int { return len(p.Changes) + len(p.Warnings) + len(p.Withheld) }

// omitItem is true for an item that the cluster must refuse through no fault of the file. It must not block the other changes.
func (p *planner) omitItem(item Item) bool {
	switch {
	case p.state.isExpired(item):
		revocationFinder{p}.isRevokedByHand(item) // Its marker must stay, because a restore can lower the time.
		p.addWarning(item, "its end has passed")
	case item.Kind.hasOwnerField() && p.state.isSuspended(item.GetText("subject")):
		revocationFinder{p}.isRevokedByHand(item) // Its marker keeps the item omitted after a reinstatement.
		p.addWarning(item, suspendedCause)
	default:
		return false
	}
	return true
}

func (p *planner) addWarning(item Item, cause string) {
	p.Warnings = append(p.Warnings, formatOmission(item, item.GetKey(), cause))
}

// formatOmission takes the key of item, or a part of item, as name.
func formatOmission(item Item, name, cause string) string {
	text := fmt.Sprintf("%s is omitted, because %s", name, cause)
	if item.Line != 0 {
		text = fmt.Sprintf("line %d: %s", item.Line, text)
	}
	return text
}

func (p *planner) addChange(action Action, item Item, differences []Difference) *Change {
	change := &Change{Action: action, Key: item.GetKey(), Line: item.Line, Differences: differences, item: item}
	p.Changes = append(p.Changes, change)
	return change
}

func (p *planner) addCreation(item Item) *Change {
	return p.addChange(Create, item, listDifferences(nil, flattenSpec(item.Spec), item.Kind.KeyFields...))
}

// isUndeclared reports whether the owner has records under key and no longer declares them.
func (p *planner) isUndeclared(key string) bool {
	records := p.state.recordsByKey[key]
	return p.Owner != "" && len(p.itemsByKey[key]) == 0 && len(records) > 0 &&
		(records[0].Kind.hasOwnerField() || p.state.ownersByKey[key] == p.Owner)
}

func (p *planner) planUndeclared() {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(p.state.recordsByKey)), func(key string) bool { return !p.isUndeclared(key) })
	slices.Sort(keys)
	for _, key := range keys {
		switch {
		case p.state.provisionedKeys[key]:
			p.Warnings = append(p.Warnings, key+" is no longer declared, and stays, because SCIM manages it")
		case p.Prune:
			p.planDeletions(p.state.recordsByKey[key])
		default:
			p.UndeclaredCount += len(p.state.recordsByKey[key])
		}
	}
}

// planDeletions takes the records of one key.
func (p *planner) planDeletions(records []Record) {
	for index, record := range records {
		if index > 0 && record.Kind != Grant {
			return // One write ends all.
		}
		change := p.addChange(Delete, record.Item, nil)
		switch spec := record.Spec.(type) {
		case *pb.GrantRequest:
			change.Differences = listDifferences(flattenSpec(spec), nil, slices.Concat(Grant.KeyFields, validityFields)...)
			p.addRevoke(change, record)
		case *pb.AddMemberRequest:
			if !p.isRemovedWithGroup(record.Item) {
				p.addMemberRemoval(getRemovalPhase(spec), change, spec, p.Owner, records...)
			}
		default:
			p.planNamedDeletion(change, record)
		}
	}
}

// getRemovalPhase removes a nesting early, because another change may nest the two groups the other way round.
func getRemovalPhase(membership *pb.AddMemberRequest) phase {
	if membership.MemberGroup != "" {
		return phaseClear
	}
	return phaseRemoveMember
}

// isPruned reports whether the plan deletes the object with key.
func (p *planner) isPruned(key string) bool {
	return p.Prune && p.isUndeclared(key) && !p.state.provisionedKeys[key]
}

// isRemovedWithGroup reports whether the deletion of the group of membership also removes others' records of that member.
func (p *planner) isRemovedWithGroup(membership Item) bool {
	group := membership.GetText("group")
	_, isShared := slices.BinarySearchFunc(p.state.foreignMembersByGroup[group], membership, compareKeys)
	return isShared && p.isPruned(newNamedKey(Group, group))
}

func compareKeys(a, b Item) int { return cmp.Compare(a.GetKey(), b.GetKey()) }

// PlanWithFixtures creates the items and the fixtures of f in an empty cluster whose time is now.
func (f *File) PlanWithFixtures(now time.Time) (*Plan, error) {
	state := newState()
	state.Caller = &pb.WhoAmIResponse{TimeFloor: timestamppb.New(now)}
	if err := f.CheckOmittedApprovals(state); err != nil {
		return nil, err
	}
	return NewPlan(state, slices.Concat(f.Fixtures, f.Items), Options{})
}
