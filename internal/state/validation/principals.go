package validation

import (
	"cmp"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
)

const (
	maxPrincipalCount = 256
	// maxStoredGroupCount bounds the searches for a path that matching one caller takes.
	maxStoredGroupCount = 16
)

// ValidatePrincipals requires at least one principal, and checks their names and number.
func ValidatePrincipals(field string, principals *pb.Principals) *apierror.Error {
	switch count := entity.CountPrincipals(principals); {
	case count == 0:
		return apierror.NewInvalid(field, "must contain at least one subject or group")
	case count > maxPrincipalCount:
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d subjects and groups, and the limit is %d", count, maxPrincipalCount)
	}
	var failure *apierror.Error
	for position, subject := range principals.GetSubjects() {
		failure = cmp.Or(failure, model.ValidateSubject(fmt.Sprintf("%s.subjects[%d]", field, position), subject))
	}
	for position, group := range principals.GetGroups() {
		failure = cmp.Or(failure, model.ValidateSubject(fmt.Sprintf("%s.groups[%d]", field, position), group))
	}
	if count := len(principals.GetStoredGroups()); count > maxStoredGroupCount {
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d stored groups, and the limit is %d", count, maxStoredGroupCount)
	}
	for position, group := range principals.GetStoredGroups() {
		failure = cmp.Or(failure, ValidateStoredName(fmt.Sprintf("%s.stored_groups[%d]", field, position), group))
	}
	return failure
}

// ValidatePrincipalWildcards refuses a name with a "*", which is not a wildcard there.
func ValidatePrincipalWildcards(field string, principals *pb.Principals) (failure *apierror.Error) {
	for position, subject := range principals.GetSubjects() {
		failure = cmp.Or(failure, model.ValidateSubjectWildcards(fmt.Sprintf("%s.subjects[%d]", field, position), subject))
	}
	for position, group := range principals.GetGroups() {
		failure = cmp.Or(failure, model.ValidateSubjectWildcards(fmt.Sprintf("%s.groups[%d]", field, position), group))
	}
	return failure
}
