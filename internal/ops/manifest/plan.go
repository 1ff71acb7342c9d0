package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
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
	kind        *Kind
}

// Options selects what a plan may change.
type Options struct {
	// Owner is empty for a caller that tracks its objects itself.
	Owner string
	// Prune deletes the objects of Owner that are not declared.
	Prune bool
	// TakeOwnership accepts declared objects that have another owner.
	TakeOwnership bool
}

// Plan has the writes that bring a State to a configuration.
type Plan struct {
	Changes []*Change `json:"changes"`
	// Warnings name the declared items that the plan omits.
	Warnings       []string `json:"warnings,omitempty"`
	UnchangedCount int      `json:"unchanged_count"`
	// UndeclaredCount counts the objects that only Options.Prune would delete.
	UndeclaredCount int `json:"undeclared_count"`
	writesByPhase   [phaseCount][]plannedWrite
}

type planner struct {
	*Plan
	Options
	state      *State
	itemsByKey map[string][]Item
	errors     errorList
}

func newPlanner(state *State, items []Item, options Options) *planner {
	p := &planner{Plan: &Plan{Changes: []*Change{}}, Options: options, state: state, itemsByKey: map[string][]Item{}}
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
	for _, key := range slices.Sorted(maps.Keys(p.itemsByKey)) {
		p.planKey(p.itemsByKey[key], state.recordsByKey[key])
	}
	if p.Owner != "" {
		p.planUndeclared()
		p.planOwners()
	}
	slices.SortStableFunc(p.Changes, func(a, b *Change) int {
		return cmp.Or(slices.Index(Kinds, a.kind)-slices.Index(Kinds, b.kind), a.Line-b.Line)
	})
	return p.Plan, p.errors.joinErrors()
}

// NewDeletionPlan deletes the records that state has for the key of item.
func NewDeletionPlan(state *State, item Item) (*Plan, error) {
	p := newPlanner(state, nil, Options{})
	p.planDeletions(state.recordsByKey[item.GetKey()])
	return p.Plan, p.errors.joinErrors()
}

// planKey takes the items and the records of one key.
func (p *planner) planKey(items []Item, records []Record) {
	changeCount, first := len(p.Changes), items[0]
	switch items = slices.DeleteFunc(slices.Clone(items), p.omitItem); {
	case len(items) == 0:
		// The name of an expired deny rule may since have been put by hand, and that rule's deletion would add access.
		if first.Kind != DenyRule || p.Owner == "" || p.Prune && p.state.ownersByKey[first.GetKey()] == p.Owner {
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
	if len(p.Changes) == changeCount {
		p.UnchangedCount++
	}
}

// omitItem is true for an item that the cluster must refuse through no fault of the file. It must not block the other changes.
func (p *planner) omitItem(item Item) bool {
	switch end := p.resolveValidity(item).end; {
	case !end.IsZero() && !end.After(p.state.getTime()):
		p.addWarning(item, "its end has passed")
	case item.Kind.hasOwnerField() && p.state.isSuspended(item.GetText("subject")):
		p.addWarning(item, "its subject is suspended")
	default:
		return false
	}
	return true
}

func (p *planner) addWarning(item Item, cause string) {
	warning := fmt.Sprintf("%s is omitted, because %s", item.GetKey(), cause)
	if item.Line != 0 {
		warning = fmt.Sprintf("line %d: %s", item.Line, warning)
	}
	p.Warnings = append(p.Warnings, warning)
}

func (p *planner) addChange(action Action, item Item, differences []Difference) *Change {
	change := &Change{Action: action, Key: item.GetKey(), Line: item.Line, Differences: differences, kind: item.Kind}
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
		if p.Prune {
			p.planDeletions(p.state.recordsByKey[key])
		} else {
			p.UndeclaredCount += len(p.state.recordsByKey[key])
		}
	}
}

// planOwners claims each name before its object is created, and releases it after the deletion. An interrupted apply thus loses none.
func (p *planner) planOwners() {
	claimsByPreviousOwner, releasedKeys := map[string][]string{}, []string(nil)
	for key, items := range p.itemsByKey {
		switch owner := p.state.ownersByKey[key]; {
		case items[0].Kind.hasOwnerField() || owner == p.Owner || p.isExpired(items[0]):
		case owner != "" && !p.TakeOwnership:
			p.errors.addError(items[0].Line, "%s belongs to the file with the owner %q; remove it from this file, or give --take-ownership",
				key, owner)
		case len(p.state.recordsByKey[key]) > 0:
			p.addChange(Adopt, items[0], []Difference{{"owner", omitValues([]string{owner}, []string{""}), []string{p.Owner}}})
			fallthrough
		default:
			claimsByPreviousOwner[owner] = append(claimsByPreviousOwner[owner], key)
		}
	}
	for key, owner := range p.state.ownersByKey {
		isDeclared := len(p.itemsByKey[key]) > 0 && !p.isExpired(p.itemsByKey[key][0])
		if owner == p.Owner && !isDeclared && (p.Prune || len(p.state.recordsByKey[key]) == 0) {
			releasedKeys = append(releasedKeys, key)
		}
	}
	for previousOwner, keys := range claimsByPreviousOwner {
		p.addOwnerWrites(phaseClaim, keys, previousOwner, p.Owner)
	}
	p.addOwnerWrites(phaseRelease, releasedKeys, p.Owner, "")
}

func (p *planner) addOwnerWrites(target phase, keys []string, previousOwner, owner string) {
	slices.Sort(keys)
	for chunk := range slices.Chunk(keys, accesscontrol.MaxOwnedItemCount) {
		request := &pb.SetOwnerRequest{Items: chunk, Owner: owner, PreviousOwner: previousOwner}
		p.addWrite(target, &Change{Key: "owner " + p.Owner}, &pb.Write{Operation: &pb.Write_SetOwner{SetOwner: request}})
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
			// Another change may nest the two groups the other way round.
			p.addMemberRemoval(map[bool]phase{true: phaseClear, false: phaseRemoveMember}[spec.MemberGroup != ""], change, spec, p.Owner)
		default:
			p.planNamedDeletion(change, record)
		}
	}
}

// NewTrialPlan creates items in an empty cluster, after the groups, action sets and conditions of state that they may refer to.
// Applying it to a state machine in memory finds the invalid items before the real cluster changes.
func NewTrialPlan(state *State, items []Item, options Options) (*Plan, error) {
	p, empty := newPlanner(state, items, options), newState()
	empty.Caller, items = state.Caller, slices.Clone(items)
	for key, records := range state.recordsByKey {
		if len(p.itemsByKey[key]) > 0 || p.Prune && p.isUndeclared(key) {
			continue
		}
		var stub proto.Message
		switch spec := records[0].Spec.(type) {
		case *pb.Group:
			stub = &pb.Group{Name: spec.Name}
		case *pb.ActionSet:
			stub = spec
		case *pb.Condition:
			stub = &pb.Condition{Name: spec.Name, Expression: "true"}
		default:
			continue
		}
		items = append(items, Item{Kind: records[0].Kind, Spec: stub})
	}
	return NewPlan(empty, items, Options{})
}

// PlanWithFixtures creates the items and the fixtures of f in an empty cluster whose time is now.
func (f *File) PlanWithFixtures(now time.Time) (*Plan, error) {
	state := newState()
	state.Caller = &pb.WhoAmIResponse{TimeFloor: timestamppb.New(now)}
	return NewPlan(state, slices.Concat(f.Fixtures, f.Items), Options{})
}
