package writekind

import pb "polaris.example/grantd/api/grantdv1"

// GetDefinition returns the entitlement that write creates or updates, and the request's field grants_at_once. Both can be nil.
func GetDefinition(write *pb.Write) (definition *pb.Entitlement, grantsAtOnce *bool) {
	if request := write.GetCreateEntitlement(); request != nil {
		return request.Entitlement, &request.GrantsAtOnce
	}
	if request := write.GetUpdateEntitlement(); request != nil {
		return request.Entitlement, &request.GrantsAtOnce
	}
	return nil, nil
}

// NeedsGrantsAtOnce reports whether definition grants at once, and protobuf cannot show that this is intended.
func NeedsGrantsAtOnce(definition *pb.Entitlement) bool {
	return definition != nil && definition.RequiredApprovals == 0 && !definition.BreakGlass
}
