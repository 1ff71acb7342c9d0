package validation

import "polaris.example/grantd/internal/model/apierror"

// OwnerField names the label of a configuration file.
const OwnerField = "owner"

// OwnerRequest is a request with an optional owner.
type OwnerRequest interface{ GetOwner() string }

// ValidateOwner accepts a request without an owner.
func ValidateOwner(request OwnerRequest) *apierror.Error {
	if request.GetOwner() == "" {
		return nil
	}
	return ValidateName(OwnerField, request.GetOwner())
}

// FindOwnerFeature returns OwnerField if request has an owner, which needs cluster format 5.
func FindOwnerFeature(request OwnerRequest) string {
	if request.GetOwner() == "" {
		return ""
	}
	return OwnerField
}
