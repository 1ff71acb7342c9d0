package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource"
	"github.com/hashicorp/terraform-plugin-go/tftypes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/manifest"
)

var errNotConfigured = errors.New("the provider's settings are not known yet; first apply the resources that they depend on")

// itemResource manages one item. Terraform's state says which items it owns, so it sets no owner in the cluster.
type itemResource struct {
	kind   *manifest.Kind
	client *client.Client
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
	r.client, _ = request.ProviderData.(*client.Client)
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
	r.reportError(&response.Diagnostics, "use", decodeObject(request.Config.Raw, r.kind.NewItem().Spec.ProtoReflect()))
}

// comparison is the difference between a declared item and the cluster.
type comparison struct {
	item  manifest.Item
	state *manifest.State
	plan  *manifest.Plan
}

// compareItem takes the ID of the resource, which is empty for a new one.
func (r *itemResource) compareItem(ctx context.Context, declaration tftypes.Value, id string) (c comparison, err error) {
	if r.client == nil {
		return c, errNotConfigured
	}
	c.item = r.kind.NewItem()
	if err := decodeObject(declaration, c.item.Spec.ProtoReflect()); err != nil {
		return c, err
	}
	if c.state, err = manifest.ReadItemState(ctx, r.client, c.item, id); err != nil {
		return c, err
	}
	c.plan, err = manifest.NewPlan(c.state, []manifest.Item{c.item}, manifest.Options{})
	return c, err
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
	c, err := r.compareItem(ctx, request.Plan.Raw, "")
	if r.reportError(&response.Diagnostics, "create", err) {
		return
	}
	var result manifest.Result
	if _, exists := c.state.FindRecord(c.item); exists {
		err = fmt.Errorf("%s already exists; import it with the ID %q", c.item.GetKey(), formatID(c.item))
	} else if len(c.plan.Warnings) > 0 {
		err = errors.New(c.plan.Warnings[0])
	} else {
		result, err = c.plan.Apply(ctx, r.client)
	}
	if r.reportError(&response.Diagnostics, "create", err) {
		return
	}
	id := formatID(c.item)
	if r.kind == manifest.Grant {
		id = result.GrantID
	}
	response.State.Raw = request.Plan.Raw
	response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(idAttribute), id)...)
}

// Read changes only the attributes that differ in meaning, so that "24h" does not drift to "1d".
func (r *itemResource) Read(ctx context.Context, request resource.ReadRequest, response *resource.ReadResponse) {
	c, err := r.compareItem(ctx, request.State.Raw, getID(request.State.Raw))
	if c.plan == nil {
		r.reportError(&response.Diagnostics, "read", err)
		return
	}
	for _, warning := range c.plan.Warnings {
		response.Diagnostics.AddWarning("grantd_"+r.kind.Name+" is not in force", warning)
	}
	record, exists := c.state.FindRecord(c.item)
	if !exists {
		if len(c.plan.Changes) > 0 { // An item that has reached its expires_at needs no change.
			response.State.RemoveResource(ctx)
		}
		return
	}
	attributes, message := copyAttributes(request.State.Raw), record.Spec.ProtoReflect()
	for _, change := range c.plan.Changes {
		if change.Action == manifest.Delete { // The record has been extended beyond an expires_at that has passed.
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
	response.State.Raw = tftypes.NewValue(request.State.Raw.Type(), attributes)
}

// ModifyPlan warns of an update that ends other access, which Terraform would show as an ordinary one.
func (r *itemResource) ModifyPlan(ctx context.Context, request resource.ModifyPlanRequest, response *resource.ModifyPlanResponse) {
	if request.State.Raw.IsNull() || request.Plan.Raw.IsNull() || !request.Config.Raw.IsFullyKnown() ||
		request.Plan.Raw.Equal(request.State.Raw) {
		return
	}
	c, err := r.compareItem(ctx, request.Config.Raw, getID(request.State.Raw))
	if r.reportError(&response.Diagnostics, "plan", err) {
		return
	}
	for _, change := range c.plan.Changes {
		if change.Action == manifest.Replace && change.Effect != "" {
			response.Diagnostics.AddWarning("The update replaces "+change.Key, "It "+change.Effect+".")
		}
	}
}

// validateItem creates item in a state machine in memory.
// An update can end the old object first, so it must not start if the new one is invalid.
func (r *itemResource) validateItem(ctx context.Context, item manifest.Item) error {
	definitions, err := manifest.ReadDefinitions(ctx, r.client, item)
	if err != nil {
		return err
	}
	trial, err := manifest.NewTrialPlan(definitions, []manifest.Item{item}, manifest.Options{})
	if err != nil {
		return err
	}
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	if err == nil {
		_, err = trial.Apply(ctx, server)
	}
	return err
}

func (r *itemResource) Update(ctx context.Context, request resource.UpdateRequest, response *resource.UpdateResponse) {
	id := getID(request.State.Raw)
	c, err := r.compareItem(ctx, request.Plan.Raw, id)
	if err == nil && c.plan.RemovesFirst() {
		err = r.validateItem(ctx, c.item)
	}
	if r.reportError(&response.Diagnostics, "update", err) {
		return
	}
	result, err := c.plan.Apply(ctx, r.client)
	if r.reportError(&response.Diagnostics, "update", err) {
		return
	}
	response.State.Raw = request.Plan.Raw
	response.Diagnostics.Append(response.State.SetAttribute(ctx, path.Root(idAttribute), cmp.Or(result.GrantID, id))...)
}

func (r *itemResource) Delete(ctx context.Context, request resource.DeleteRequest, response *resource.DeleteResponse) {
	c, err := r.compareItem(ctx, request.State.Raw, getID(request.State.Raw))
	if c.state != nil {
		if c.plan, err = manifest.NewDeletionPlan(c.state, c.item); err == nil {
			_, err = c.plan.Apply(ctx, r.client)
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
