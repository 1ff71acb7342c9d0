package provider

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-go/tftypes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/ops/manifest"
)

// A creation waits this long for the end of an equal grant, which the same run may destroy under another address.
const equalGrantAttemptCount, equalGrantRetryDelay = 10, 300 * time.Millisecond

var errNotConfigured = errors.New("the provider's settings are not known yet; first apply the resources that they depend on")

// itemResource manages one item. Terraform's state says which items it owns, so it sets no owner in the cluster, except a grant's label.
type itemResource struct {
	kind *manifest.Kind
	providerData
}

// providerData is shared by the resources of one configured provider, which lasts for one plan or one apply.
type providerData struct {
	client    *client.Client
	ruleNames *ruleNameTracker
}

var (
	_ resource.ResourceWithConfigure      = (*itemResource)(nil)
	_ resource.ResourceWithImportState    = (*itemResource)(nil)
	_ resource.ResourceWithModifyPlan     = (*itemResource)(nil)
	_ resource.ResourceWithValidateConfig = (*itemResource)(nil)
)

func (r *itemResource) Metadata(_ context.Context, request resource.MetadataRequest, response *resource.MetadataResponse) {
	response.TypeName = request.ProviderTypeName + "_" + r.kind.Name
}

func (r *itemResource) Schema(_ context.Context, _ resource.SchemaRequest, response *resource.SchemaResponse) {
	response.Schema = newSchema(r.kind)
}

func (r *itemResource) Configure(_ context.Context, request resource.ConfigureRequest, _ *resource.ConfigureResponse) {
	r.providerData, _ = request.ProviderData.(providerData)
}

// reportError returns true if there is an error.
func (r *itemResource) reportError(diagnostics *diag.Diagnostics, verb string, err error) bool {
	if err != nil {
		diagnostics.AddError(fmt.Sprintf("Cannot %s grantd_%s", verb, r.kind.Name), err.Error())
	}
	return err != nil
}

func (r *itemResource) ValidateConfig(
	_ context.Context,
	request resource.ValidateConfigRequest,
	response *resource.ValidateConfigResponse,
) {
	// Terraform destroys an object before it creates the replacement, so an invalid value must fail the plan.
	item, err := r.decodeItem(request.Config.Raw)
	if err == nil {
		err = validateKnownAttributes(request.Config.Raw, item)
	}
	r.reportError(&response.Diagnostics, "use", err)
}

// copyAttributes returns nil for a null object.
func copyAttributes(object tftypes.Value) (attributes map[string]tftypes.Value) {
	_ = object.As(&attributes) // The framework has verified the type.
	return maps.Clone(attributes)
}

func getID(state tftypes.Value) (id string) {
	_ = copyAttributes(state)[idAttribute].As(&id) // A state has no unknown value.
	return id
}

// formatID returns a name, or a URL query with several key fields.
func formatID(item manifest.Item) string {
	if len(item.Kind.KeyFields) == 1 {
		return item.GetText("name")
	}
	var parts []string
	for _, name := range item.Kind.KeyFields {
		if value := item.GetText(name); value != "" {
			parts = append(parts, name+"="+strings.NewReplacer("%3A", ":", "%40", "@", "%2F", "/").Replace(url.QueryEscape(value)))
		}
	}
	return strings.Join(parts, "&")
}

func (r *itemResource) Create(ctx context.Context, request resource.CreateRequest, response *resource.CreateResponse) {
	item, err := r.decodeItem(request.Plan.Raw)
	if r.reportError(&response.Diagnostics, "create", err) {
		return
	}
	// The ID of a grant whose creation has an unknown outcome is its label without the prefix.
	id := rand.Text()
	memory := resourceMemory{GrantLabel: manifest.TerraformLabelPrefix + id}
	declaredReuses := decodeAcceptedReuses(request.Plan.Raw)
	plan, result, err := r.createItem(ctx, item, declaredReuses, &memory)
	for attempt := 1; attempt < equalGrantAttemptCount && r.kind == manifest.Grant && errors.Is(err, errExists); attempt++ {
		if wait.Sleep(ctx, equalGrantRetryDelay) == nil {
			plan, result, err = r.createItem(ctx, item, declaredReuses, &memory)
		}
	}
	// With an error and a state, Terraform marks the resource as tainted, and the next run ends what was created.
	// That is not safe for the other kinds: the replacement of a deny rule would lift it, and that of a group would end its grants.
	givesAccess := slices.Contains([]*manifest.Kind{manifest.Grant, manifest.Membership, manifest.Role, manifest.Entitlement}, r.kind)
	if r.reportError(&response.Diagnostics, "create", err) && (!givesAccess || !result.HasUnknownOutcome) {
		return
	}
	r.reportOmissions(&response.Diagnostics, plan)
	for _, change := range plan.Changes {
		if change.Action == manifest.Delete {
			response.Diagnostics.AddWarning("The creation has revoked "+change.Key,
				"Its only requester was the deleted group of this name. If a resource declares it, the next apply creates it again.")
		}
	}
	response.State.Raw = request.Plan.Raw
	response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(idAttribute), memory.recordResult(item, result, id))...)
	response.Diagnostics.Append(memory.saveMemory(ctx, response.Private)...)
}

// Read changes only the attributes that differ in meaning, so that "24h" does not drift to "1d".
func (r *itemResource) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	memory := loadMemory(ctx, request.Private, request.State.Raw)
	c, err := r.compareItem(ctx, request.State.Raw, request.State.Raw, memory)
	if c.plan == nil {
		r.reportError(&response.Diagnostics, "read", err)
		return
	}
	r.reportOmissions(&response.Diagnostics, c.plan)
	record, exists := c.state.FindRecord(c.item)
	if !exists {
		if len(c.plan.Changes) > 0 { // Otherwise the item has reached its expires_at, or is withheld from its subject.
			response.State.RemoveResource(ctx)
		}
		return
	}
	if r.kind == manifest.DenyRule {
		r.ruleNames.recordRead(c.item.GetKey())
	}
	if memory.IsImported {
		memory.IsImported, memory.AcceptedReuses = false, c.plan.AcceptedReuses
	}
	if memory.DeclaredSubjects == nil { // The resource was imported, or created by version 0.5.0.
		memory.DeclaredSubjects = c.item.ListSubjects()
	}
	id := memory.recordResult(c.item, manifest.Result{RecordID: record.ID}, "")
	response.Diagnostics.Append(memory.saveMemory(ctx, response.Private)...)
	attributes, message := copyAttributes(request.State.Raw), record.Spec.ProtoReflect()
	for _, change := range c.plan.Changes {
		// The record has been extended beyond an expires_at that has passed. An outdated entitlement has its own differences.
		if change.Action == manifest.Delete && r.kind != manifest.Entitlement {
			change.Differences = []manifest.Difference{{Field: "expires_at"}}
		}
		for _, difference := range change.Differences {
			name, _, _ := strings.Cut(difference.Field, ".")
			attributes[name] = encodeField(message, message.Descriptor().Fields().ByTextName(name), attributes[name].Type())
			if name == "expires_at" {
				attributes["ttl"] = tftypes.NewValue(tftypes.String, nil)
			}
		}
	}
	if r.kind == manifest.Grant { // A restore can have brought an earlier grant of this resource back.
		attributes[idAttribute] = tftypes.NewValue(tftypes.String, id)
	}
	response.State.Raw = tftypes.NewValue(request.State.Raw.Type(), attributes)
}

func (r *itemResource) reportOmissions(diagnostics *diag.Diagnostics, plan *manifest.Plan) {
	for _, omission := range slices.Concat(plan.Warnings, plan.Withheld) {
		diagnostics.AddWarning("grantd_"+r.kind.Name+" is not in force", omission)
	}
}

// ModifyPlan warns of a change that ends or restores other access, which Terraform would show as an ordinary one.
func (r *itemResource) ModifyPlan(ctx context.Context, request resource.ModifyPlanRequest, response *resource.ModifyPlanResponse) {
	prior, declaration := request.State.Raw, request.Config.Raw
	if request.Plan.Raw.IsNull() {
		declaration = prior
	} else if r.reportError(&response.Diagnostics, "plan", r.checkOmittedApprovals(declaration, prior)) {
		return
	}
	// The second plan of a replacement has no prior state, but the memory of the first.
	memory := loadMemory(ctx, request.Private, prior)
	isNewRule := r.kind == manifest.DenyRule && memory.GrantLabel == ""
	if prior.IsNull() && (r.kind != manifest.ActionSet && !isNewRule || r.client == nil) || request.Plan.Raw.Equal(prior) {
		return
	}
	if !declaration.IsFullyKnown() {
		switch {
		case r.kind != manifest.DenyRule || r.client == nil:
		case copyAttributes(declaration)["name"].IsKnown():
			c, _ := r.compareItem(ctx, declaration, prior, memory) // The apply reports any other error, once all values are known.
			r.reportError(&response.Diagnostics, "plan", r.checkRuleName(c, &response.Diagnostics))
		case !prior.IsNull(): // The unknown name can be another.
			rule, err := r.decodeItem(prior)
			r.reportError(&response.Diagnostics, "plan", cmp.Or(err, r.ruleNames.releaseName(rule), r.ruleNames.claimUnknownName(rule.GetKey())))
		default:
			r.reportError(&response.Diagnostics, "plan", cmp.Or(r.ruleNames.addCreation(nil), r.ruleNames.claimUnknownName("")))
		}
		return
	}
	defer r.lockRuleName(declaration)()
	c, err := r.compareItem(ctx, declaration, prior, memory)
	if err == nil {
		err = r.checkRuleName(c, &response.Diagnostics)
	}
	if request.Plan.Raw.IsNull() && c.state != nil {
		if c.plan, err = manifest.NewDeletionPlan(c.state, c.item); err == nil && r.kind == manifest.DenyRule && len(c.plan.Changes) > 0 {
			err = r.ruleNames.releaseName(c.item)
		}
	}
	// A changed key forces a replacement, which would destroy the object and then fail to create it.
	if err == nil && !prior.IsNull() && c.prior.GetKey() != c.item.GetKey() && len(c.plan.Withheld) > 0 {
		err = fmt.Errorf("%s. The change of a key attribute would give the new user that right", c.plan.Withheld[0])
	}
	if r.reportError(&response.Diagnostics, "plan", err) {
		return
	}
	summaries := map[manifest.Action]string{
		manifest.Create: "The plan creates ", manifest.Update: "The plan updates ", manifest.Replace: "The update replaces ",
		manifest.Delete: "The plan deletes ",
	}
	for _, change := range c.plan.Changes {
		if change.Effect != "" {
			response.Diagnostics.AddWarning(summaries[change.Action]+change.Key, "Effect: "+change.Effect+".")
		}
	}
}

func (r *itemResource) Update(ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse) {
	item, err := r.decodeItem(request.Plan.Raw)
	if r.reportError(&response.Diagnostics, "update", err) {
		return
	}
	defer lockItem(item)()
	memory := loadMemory(ctx, request.Private, request.State.Raw)
	plan, err := r.planUpdate(ctx, request.Plan.Raw, request.State.Raw, memory)
	if r.reportError(&response.Diagnostics, "update", err) {
		return
	}
	r.reportOmissions(&response.Diagnostics, plan)
	result, err := r.applyPlan(ctx, plan)
	if r.reportError(&response.Diagnostics, "update", err) {
		return
	}
	memory.AcceptedReuses, memory.DeclaredSubjects, response.State.Raw = plan.AcceptedReuses, item.ListSubjects(), request.Plan.Raw
	id := memory.recordResult(item, result, getID(request.State.Raw))
	response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(idAttribute), id)...)
	response.Diagnostics.Append(memory.saveMemory(ctx, response.Private)...)
}

func (r *itemResource) Delete(ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse) {
	defer r.lockRuleName(request.State.Raw)()
	c, err := r.compareItem(ctx, request.State.Raw, request.State.Raw, loadMemory(ctx, request.Private, request.State.Raw))
	if c.state != nil {
		if c.plan, err = manifest.NewDeletionPlan(c.state, c.item); err == nil && len(c.plan.Changes) > 0 {
			err = r.ruleNames.checkDeletion(c.item)
		}
		if err == nil {
			_, err = r.applyPlan(ctx, c.plan)
		}
	}
	r.reportError(&response.Diagnostics, "delete", err)
}

// ImportState sets the key. Read then adds every other attribute, as a difference.
func (r *itemResource) ImportState(ctx context.Context, request resource.ImportStateRequest, response *resource.ImportStateResponse) {
	keyValues, err := r.resolveID(ctx, request.ID)
	if r.reportError(&response.Diagnostics, "import", err) {
		return
	}
	response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(idAttribute), request.ID)...)
	response.Diagnostics.Append((&resourceMemory{IsImported: true}).saveMemory(ctx, response.Private)...)
	for name := range keyValues {
		if value := keyValues.Get(name); value != "" {
			response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(name), value)...)
		}
	}
}

// resolveID returns the key fields of the item with id.
func (r *itemResource) resolveID(ctx context.Context, id string) (url.Values, error) {
	switch {
	case r.client == nil:
		return nil, errNotConfigured
	case len(r.kind.KeyFields) == 1:
		return url.Values{"name": {id}}, nil
	case r.kind == manifest.Grant:
		response, err := r.client.GetGrant(ctx, &pb.GetGrantRequest{GrantId: id})
		grant := response.GetGrant()
		if grant.GetParentGrantId()+grant.GetRequestId() != "" {
			err = fmt.Errorf("%s is a delegation or comes from an access request; expected a root grant", id)
		}
		return url.Values{"subject": {grant.GetSubject()}, "group": {grant.GetGroup()}, "resource": {grant.GetResource()}}, err
	}
	values, err := url.ParseQuery(id)
	isUnknownField := func(name string) bool { return !slices.Contains(r.kind.KeyFields, name) || len(values[name]) != 1 }
	if first := r.kind.KeyFields[0]; err != nil || len(values) != 2 || !values.Has(first) ||
		slices.ContainsFunc(slices.Collect(maps.Keys(values)), isUnknownField) {
		return nil, fmt.Errorf(`the ID is %q, expected a URL query such as "%s=NAME&subject=SUBJECT" or "%[2]s=NAME&%s=GROUP"`,
			id, first, r.kind.KeyFields[2])
	}
	return values, nil
}
