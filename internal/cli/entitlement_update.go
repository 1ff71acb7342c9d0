package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newEntitlementUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update ENTITLEMENT",
		Short: "Change an entitlement",
		Long: "Change an entitlement. What no flag names stays as it is. Running access ends only for removed requesters and delegates.\n" +
			"Pending requests end if the update removes anything, lowers --max-ttl or --approval-timeout, or raises --approvals.",
		Example: "  grantd entitlement update orders-db --add-approver user:carol --max-ttl 1h",
	}
	request, flags := &pb.UpdateEntitlementRequest{}, command.Flags()
	added := &pb.Entitlement{Requesters: &pb.Principals{}, Approvers: &pb.Principals{}}
	removed := &pb.Entitlement{Requesters: &pb.Principals{}, Approvers: &pb.Principals{}}
	var reference string
	addEntitlementFlag(command, &reference)
	settings := addEntitlementSettingFlags(command, added, 0)
	removedResources := flags.StringArray("remove-resource", nil, "take the `RESOURCE` out of the bundle; repeatable")
	for position, list := range listPrincipalFlags(added) {
		flags.StringArrayVar(list.names, "add-"+list.flagName, nil, "add "+list.usage+"; repeatable")
		flags.StringArrayVar(listPrincipalFlags(removed)[position].names, "remove-"+list.flagName, nil, "remove such a `name`; repeatable")
	}
	addReasonFlag(command, &request.Reason)
	bindOperands(command, "entitlement")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		earlier, err := findEarlierAttempt(ctx, c, request.OperationId)
		if err != nil {
			return nil, err
		}
		request.Entitlement = earlier.GetWrite().GetUpdateEntitlement().GetEntitlement()
		if sent := request.Entitlement; sent != nil && (reference == sent.Name || strings.EqualFold(reference, sent.EntitlementId)) {
			undoPrincipalEdits(sent, added, removed)
			undoResourceEdits(sent, len(settings.addedResources), *removedResources)
		} else if request.Entitlement, err = getEntitlement(ctx, c, reference); err != nil {
			return nil, err
		}
		copyChangedFields(command, request.Entitlement, added)
		if err := editPrincipals(request.Entitlement, added, removed); err != nil {
			return nil, err
		}
		if err := removeResources(request.Entitlement, *removedResources); err != nil {
			return nil, err
		}
		if err := settings.applyTo(request.Entitlement); err != nil {
			return nil, err
		}
		request.GrantsAtOnce = flags.Changed("approvals")
		return c.UpdateEntitlement(ctx, request)
	})
}

func getEntitlement(ctx context.Context, c *client.Client, reference string) (*pb.Entitlement, error) {
	page, err := c.ListEntitlements(ctx, &pb.ListEntitlementsRequest{Entitlement: reference})
	if err != nil {
		return nil, err
	}
	if reference == "" || len(page.GetEntitlements()) != 1 {
		return nil, fmt.Errorf("entitlement %q does not exist, or the caller may not see it", reference)
	}
	return page.Entitlements[0], nil
}

// undoPrincipalEdits reverts editPrincipals in the definition that an earlier attempt sent.
// The same flags then give the same request again, and the cluster refuses any others.
func undoPrincipalEdits(definition, added, removed *pb.Entitlement) {
	definition.Requesters = cmp.Or(definition.Requesters, &pb.Principals{})
	definition.Approvers = cmp.Or(definition.Approvers, &pb.Principals{})
	for position, list := range listPrincipalFlags(definition) {
		keptCount := max(0, len(*list.names)-len(*listPrincipalFlags(added)[position].names))
		*list.names = append((*list.names)[:keptCount], *listPrincipalFlags(removed)[position].names...)
	}
}

// undoResourceEdits is undoPrincipalEdits for --add-resource and --remove-resource.
func undoResourceEdits(definition *pb.Entitlement, addedCount int, removedResources []string) {
	definition.AdditionalResources = definition.AdditionalResources[:max(0, len(definition.AdditionalResources)-addedCount)]
	for _, resource := range removedResources {
		definition.AdditionalResources = append(definition.AdditionalResources, &pb.ResourceAccess{Resource: resource})
	}
}

func copyChangedFields(command *cobra.Command, definition, source *pb.Entitlement) {
	for flagName, copyField := range map[string]func(){
		"action":      func() { definition.Actions = source.Actions },
		"resource":    func() { definition.Resource = source.Resource },
		"approvals":   func() { definition.RequiredApprovals = source.RequiredApprovals },
		"break-glass": func() { definition.BreakGlass = source.BreakGlass },
		"description": func() { definition.Description = source.Description },
	} {
		if command.Flags().Changed(flagName) {
			copyField()
		}
	}
}

// editPrincipals refuses to remove an absent name, because a misspelled one would silently keep its authority.
func editPrincipals(definition, added, removed *pb.Entitlement) error {
	for position, list := range listPrincipalFlags(definition) {
		for _, name := range *listPrincipalFlags(removed)[position].names {
			if !slices.Contains(*list.names, name) {
				return fmt.Errorf("--remove-%s is %q, expected one of %q", list.flagName, name, *list.names)
			}
			*list.names = slices.DeleteFunc(*list.names, func(other string) bool { return other == name })
		}
		*list.names = append(*list.names, *listPrincipalFlags(added)[position].names...)
	}
	return nil
}

func removeResources(definition *pb.Entitlement, resources []string) error {
	parts := append([]*pb.ResourceAccess{{Resource: definition.Resource, Actions: definition.Actions}}, definition.AdditionalResources...)
	for _, resource := range resources {
		isRemoved := func(part *pb.ResourceAccess) bool { return part.Resource == resource }
		if !slices.ContainsFunc(parts, isRemoved) {
			return fmt.Errorf("--remove-resource is %q, which entitlement %q does not have", resource, definition.Name)
		}
		if parts = slices.DeleteFunc(parts, isRemoved); len(parts) == 0 {
			return fmt.Errorf("--remove-resource %q would leave no resource; give --resource, or revoke the entitlement", resource)
		}
	}
	definition.Resource = parts[0].Resource
	definition.Actions = parts[0].Actions
	definition.AdditionalResources = parts[1:]
	return nil
}
