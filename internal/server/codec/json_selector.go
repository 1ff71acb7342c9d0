package codec

import (
	"cmp"
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/access"
)

// validateSelectors refuses an empty value for a field whose omission means "all". The decoded
// message cannot tell the two apart, and an empty value is usually a variable that was not set.
// data must be the JSON from which message was decoded. An access request that omits its actions gets all_actions,
// and an entitlement that spells out 0 approvals gets grants_at_once.
func validateSelectors(data []byte, message proto.Message) *apierror.Error {
	switch message := message.(type) {
	case *pb.RequestAccessRequest:
		message.AllActions = len(message.Actions) == 0
		return refuseEmptyFields(data, message, "resource", "actions", "max_access")
	case *pb.CreateEntitlementRequest:
		message.GrantsAtOnce = message.GrantsAtOnce || hasZeroApprovals(data, message, message.Entitlement)
	case *pb.UpdateEntitlementRequest:
		message.GrantsAtOnce = message.GrantsAtOnce || hasZeroApprovals(data, message, message.Entitlement)
	case *pb.ListGrantsRequest:
		return refuseEmptyFields(data, message, "subject", "resource", "parent_grant_id", "group", "covered_path", "action",
			"action_set", "issuer", "owner")
	case *pb.ListSubjectsRequest:
		return refuseEmptyFields(data, message, "subject_prefix")
	case *pb.ListResourcesRequest:
		return refuseEmptyFields(data, message, "within")
	case *pb.ListMembershipsRequest:
		return refuseEmptyFields(data, message, "group", "subject", "member_group", "member_contains", "issuer", "owner")
	case *pb.ListGroupsRequest:
		return refuseEmptyFields(data, message, "group", "administrator")
	case *pb.RoleRequest:
		// A generated client may send an empty list with a role that has no scopes.
		if role, _ := access.ParseRole(message.GetRole()); role.IsScoped() || role.HasOptionalScopes() {
			return refuseEmptyFields(data, message, "scopes")
		}
	case *pb.ListActionSetsRequest, *pb.ListConditionsRequest, *pb.ListDenyRulesRequest:
		return refuseEmptyFields(data, message, "name")
	case *pb.ListRolesRequest, *pb.ListRequestsRequest, *pb.ListPeopleRequest, *pb.ListQuotasRequest:
		return refuseEmptyFields(data, message, "subject")
	case *pb.ListEntitlementsRequest:
		return refuseEmptyFields(data, message, "subject", "entitlement")
	case *pb.ListDirectoryEntriesRequest:
		return refuseEmptyFields(data, message, "values", "assigned_group")
	case *pb.QueryAuditRequest:
		return refuseEmptyFields(data, message, "subject", "resource", "group")
	case *pb.Write:
		if hasSelectors(message) {
			name := writekind.GetKind(message).Name
			request, _ := writekind.GetRequest(message)
			return prefixSelectorError(name, validateSelectors(findJSONField(data, message, protoreflect.Name(name)), request))
		}
	case *pb.BatchWriteRequest:
		return validateBatchSelectors(data, message)
	}
	return nil
}

// hasZeroApprovals reports whether data, from which request with definition was decoded, sets required_approvals to 0.
func hasZeroApprovals(data []byte, request proto.Message, definition *pb.Entitlement) bool {
	if !writekind.NeedsGrantsAtOnce(definition) {
		return false
	}
	value := findJSONField(findJSONField(data, request, "entitlement"), definition, "required_approvals")
	return value != nil && string(value) != "null"
}

// hasSelectors reports whether validateSelectors has a case for the request of write. It spares other batches a second decoding.
func hasSelectors(write *pb.Write) bool {
	definition, _ := writekind.GetDefinition(write)
	return writekind.NeedsGrantsAtOnce(definition) || write.GetRequestAccess() != nil || write.GetAddRole() != nil ||
		write.GetRemoveRole() != nil
}

func validateBatchSelectors(data []byte, batch *pb.BatchWriteRequest) *apierror.Error {
	if !slices.ContainsFunc(batch.GetWrites(), hasSelectors) {
		return nil
	}
	var items []json.RawMessage
	if err := json.Unmarshal(findJSONField(data, batch, "writes"), &items); err != nil {
		return apierror.NewInvalid("writes", "%s", truncateText(err.Error()))
	}
	for index, item := range items {
		write := batch.GetWrites()[index]
		err := validateSelectors(item, write)
		if role := cmp.Or(write.GetAddRole(), write.GetRemoveRole()); err != nil && role != nil {
			// No replica accepts an empty scope, so only this write fails, also behind an agent. See HasEmptyScopes.
			role.Scopes = []string{""}
		} else if err != nil {
			return prefixField(formatItemPath("writes", index), err)
		}
	}
	return nil
}

// HasEmptyScopes reports whether role has the form in which a JSON batch passes on "scopes": [].
func HasEmptyScopes(role *pb.RoleRequest) bool { return slices.Equal(role.GetScopes(), []string{""}) }

// NewEmptySelectorError refuses an empty value of a field whose omission means "all".
func NewEmptySelectorError(field string) *apierror.Error {
	return apierror.NewInvalid(field, "must not be empty; omit the field to select all")
}

func prefixSelectorError(path string, err *apierror.Error) *apierror.Error {
	if err == nil {
		return nil
	}
	return prefixField(path, err)
}

func refuseEmptyFields(data []byte, message proto.Message, names ...protoreflect.Name) *apierror.Error {
	reflected := message.ProtoReflect()
	for _, name := range names {
		if reflected.Has(reflected.Descriptor().Fields().ByName(name)) {
			continue
		}
		// In the protobuf JSON mapping, null stands for an omitted field.
		if value := findJSONField(data, message, name); value != nil && string(value) != "null" {
			return NewEmptySelectorError(string(name))
		}
	}
	return nil
}

// findJSONField returns the value that data has for a field of message, under either of its names, or nil.
func findJSONField(data []byte, message proto.Message, name protoreflect.Name) json.RawMessage {
	var values map[string]json.RawMessage
	_ = json.Unmarshal(data, &values) // protojson has accepted data as an object.
	if value, found := values[string(name)]; found {
		return value
	}
	return values[message.ProtoReflect().Descriptor().Fields().ByName(name).JSONName()]
}
