package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/hashicorp/terraform-plugin-go/tftypes"

	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/manifest"
)

var errExists = errors.New("already exists")

func newExistsError(item manifest.Item, record manifest.Record) error {
	id := record.ID
	if item.Kind != manifest.Grant {
		id = formatID(item)
	}
	return fmt.Errorf("%s %w; import it with the ID %q", item.GetKey(), errExists, id)
}

// mutexesByKey has a *sync.Mutex for each item key.
var mutexesByKey sync.Map

// lockItem keeps two resources with the key of item, which Terraform changes in parallel, from both finding it free.
func lockItem(item manifest.Item) (unlock func()) {
	value, _ := mutexesByKey.LoadOrStore(item.GetKey(), &sync.Mutex{})
	value.(*sync.Mutex).Lock()
	return value.(*sync.Mutex).Unlock
}

func (r *itemResource) decodeItem(declaration tftypes.Value) (manifest.Item, error) {
	item := r.kind.NewItem()
	return item, decodeObject(declaration, item.Spec.ProtoReflect())
}

// checkOmittedApprovals refuses a declaration without required_approvals, unless prior already grants at once. prior can be null.
func (r *itemResource) checkOmittedApprovals(declaration, prior tftypes.Value) error {
	attributes := copyAttributes(declaration)
	if r.kind != manifest.Entitlement || !attributes["required_approvals"].IsNull() || !attributes["break_glass"].IsKnown() {
		return nil
	}
	item, err := r.decodeItem(declaration)
	if err != nil {
		return err
	}
	if prior.IsNull() {
		return manifest.CheckOmittedApprovals(item, nil)
	}
	present, err := r.decodeItem(prior)
	return cmp.Or(err, manifest.CheckOmittedApprovals(item, present.Spec))
}

// comparison is the difference between a declared item and the cluster.
type comparison struct {
	item, prior manifest.Item
	state       *manifest.State
	plan        *manifest.Plan
	// otherRecord has the key of item, and does not belong to the resource. It can be nil.
	otherRecord *manifest.Record
}

// compareItem compares declaration with the records of the resource whose state is prior. That is null for a new resource.
func (r *itemResource) compareItem(ctx context.Context, declaration, prior tftypes.Value, memory resourceMemory) (c comparison, err error) {
	if r.client == nil {
		return c, errNotConfigured
	}
	if c.item, err = r.decodeItem(declaration); err != nil {
		return c, err
	}
	if c.prior, err = r.decodeItem(prior); err != nil {
		return c, err
	}
	if c.state, err = manifest.ReadItemState(ctx, r.client, c.item, func(state *manifest.State, record manifest.Record) bool {
		isOwned := c.prior.GetKey() == c.item.GetKey() && memory.ownsRecord(state, c.prior, getID(prior), record)
		if !isOwned {
			c.otherRecord = &record
		}
		return isOwned
	}); err != nil {
		return c, err
	}
	accepted, priorSubjects := c.state.GetReuseIndexes(), append(c.prior.ListSubjects(), memory.DeclaredSubjects...)
	declaredReuses, isCreation := decodeAcceptedReuses(declaration), c.prior.GetKey() != c.item.GetKey()
	maps.DeleteFunc(accepted, func(subject string, index uint64) bool {
		// An import, and the addition of a subject to an existing resource, are decisions for the present user.
		isRemembered := memory.IsImported || memory.AcceptedReuses[subject] == index || !slices.Contains(priorSubjects, subject)
		return declaredReuses[subject] != index && (isCreation || !isRemembered)
	})
	c.plan, err = manifest.NewPlan(c.state, []manifest.Item{c.item}, manifest.Options{AcceptedReuses: accepted, GrantLabel: memory.GrantLabel})
	return c, err
}

// applyPlan finishes its writes after an interruption, because Terraform's state would otherwise lack what they create.
// The client's timeout bounds each.
func (r *itemResource) applyPlan(ctx context.Context, plan *manifest.Plan) (manifest.Result, error) {
	if err := ctx.Err(); err != nil {
		return manifest.Result{}, err
	}
	return plan.Apply(context.WithoutCancel(ctx), r.client)
}

// planCreation fails if item exists. It accepts only declaredReuses, because Terraform does not tell a new resource from the
// replacement of one that names a leaver.
func (r *itemResource) planCreation(
	ctx context.Context, item manifest.Item, declaredReuses map[string]uint64, grantLabel string,
) (*manifest.Plan, error) {
	if r.client == nil {
		return nil, errNotConfigured
	}
	var existsError error
	state, err := manifest.ReadItemState(ctx, r.client, item, func(state *manifest.State, record manifest.Record) bool {
		if r.kind != manifest.Grant || state.IsEqualGrant(item, record) {
			existsError = newExistsError(item, record)
		}
		return false
	})
	if err = cmp.Or(err, existsError); err != nil {
		return nil, err
	}
	plan, err := manifest.NewPlan(state, []manifest.Item{item}, manifest.Options{AcceptedReuses: declaredReuses, GrantLabel: grantLabel})
	if err != nil {
		return nil, err
	}
	if omissions := slices.Concat(plan.Warnings, plan.Withheld); len(plan.Warnings) > 0 || len(omissions) > 0 && plan.CountWrites() == 0 {
		return nil, errors.New(omissions[0])
	}
	return plan, nil
}

// createItem stores its decisions in memory. The plan is nil if no write was sent.
func (r *itemResource) createItem(
	ctx context.Context, item manifest.Item, declaredReuses map[string]uint64, memory *resourceMemory,
) (*manifest.Plan, manifest.Result, error) {
	defer lockItem(item)()
	plan, err := r.planCreation(ctx, item, declaredReuses, memory.GrantLabel)
	if err != nil {
		return nil, manifest.Result{}, err
	}
	memory.AcceptedReuses, memory.DeclaredSubjects = plan.AcceptedReuses, item.ListSubjects()
	result, err := r.applyPlan(ctx, plan)
	return plan, result, err
}

// planUpdate returns a plan whose removals, if they come first, are followed by writes that the caller may make.
func (r *itemResource) planUpdate(ctx context.Context, declaration, prior tftypes.Value, memory resourceMemory) (*manifest.Plan, error) {
	c, err := r.compareItem(ctx, declaration, prior, memory)
	switch {
	case err != nil:
		return nil, err
	case c.otherRecord != nil && r.kind != manifest.Grant && !c.state.HasEnded(c.item):
		return nil, newExistsError(c.item, *c.otherRecord)
	case c.prior.GetKey() != c.item.GetKey():
		previous, err := r.compareItem(ctx, prior, prior, memory)
		if err != nil {
			return nil, err
		}
		return manifest.NewRenamingPlan(c.state, c.item, previous.state, previous.item)
	case c.plan.RemovesFirst():
		return c.plan, r.tryCreation(ctx, c.item)
	default:
		return c.plan, nil
	}
}

// tryCreation creates item in a state machine in memory, with the roles of the caller.
func (r *itemResource) tryCreation(ctx context.Context, item manifest.Item) error {
	definitions, err := manifest.ReadDefinitions(ctx, r.client, item)
	if err != nil {
		return err
	}
	setup, creation, err := manifest.NewCallerTrial(definitions, item)
	if err != nil {
		return err
	}
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	// ctx has the metadata of Terraform's gRPC call, for which the server would take the writes for those of a remote client.
	trialContext := context.Background()
	if _, err := setup.Apply(trialContext, server); err != nil {
		return err
	}
	var writer manifest.Writer = server.NewWriter(definitions.Caller.GetSubject(), definitions.Caller.GetGroups())
	if item.Kind == manifest.Group { // Whoever may remove an administrator may add one, but need not be able to create a group.
		writer = server
	}
	_, err = creation.Apply(trialContext, writer)
	return err
}
