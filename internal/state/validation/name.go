package validation

import (
	"cmp"
	"regexp"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// MaxStoredNameBytes bounds the name of a group, and each identifier of a provisioned entry.
const MaxStoredNameBytes = 256

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName checks the name of a node, a site or an entitlement.
func ValidateName(field, name string) *apierror.Error {
	if !namePattern.MatchString(name) {
		return apierror.NewInvalid(field,
			`%s must have 1 to 63 letters, digits, ".", "_" or "-", and start with a letter or a digit`, model.Quote(name))
	}
	return nil
}

// ValidateStoredName checks the name of a group or an action set.
func ValidateStoredName(field, name string) *apierror.Error {
	if strings.Contains(name, "*") {
		return apierror.NewInvalid(field, `%s has a "*", which is not a wildcard here`, model.Quote(name))
	}
	return cmp.Or(model.ValidateText(field, name, MaxStoredNameBytes), model.ValidateSubject(field, name))
}

// ValidateGrantee checks the field "subject" and a field for a stored group, of which exactly one must be set.
func ValidateGrantee(subject, field, group string) *apierror.Error {
	switch {
	case group == "":
		return model.ValidateSubject("subject", subject)
	case subject != "":
		return apierror.NewInvalid(field, "cannot be combined with subject")
	default:
		return ValidateStoredName(field, group)
	}
}

// ValidateGrantHolder is ValidateGrantee for the field "group" of a grant, which may also be model.EveryoneGroup.
func ValidateGrantHolder(subject, group string) *apierror.Error {
	if subject == "" && group == model.EveryoneGroup {
		return nil
	}
	return ValidateGrantee(subject, GroupField, group)
}

// ValidateEntryKind checks the kind of a provisioned entry.
func ValidateEntryKind(field string, kind pb.DirectoryEntry_Kind) *apierror.Error {
	if kind != pb.DirectoryEntry_USER && kind != pb.DirectoryEntry_GROUP {
		return apierror.NewInvalid(field, "is %s, expected USER or GROUP", kind)
	}
	return nil
}
