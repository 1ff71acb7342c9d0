package validation

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
)

// ParseGrantID returns the ID in text, or a failure that names field.
func ParseGrantID(field, text string) (model.ID, *apierror.Error) {
	id, err := model.ParseID(text)
	if err != nil {
		return id, apierror.NewInvalid(field, "%v", err)
	}
	return id, nil
}

// ParseRequestID returns the ID of an access request in text, or a failure that names field.
func ParseRequestID(field, text string) (model.ID, *apierror.Error) {
	id, isValid := entity.RequestIDKind.ParseID(text)
	if !isValid {
		return id, apierror.NewInvalid(field, "%s is not a request ID such as r_00000000002a0000c0ffee42", model.Quote(text))
	}
	return id, nil
}
