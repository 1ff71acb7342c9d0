package scim

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"polaris.example/grantd/internal/model/apierror"
)

// Values of scimType, from RFC 7644 section 3.12.
const (
	invalidFilter = "invalidFilter"
	invalidPath   = "invalidPath"
	invalidSyntax = "invalidSyntax"
	invalidValue  = "invalidValue"
	mutability    = "mutability"
	noTarget      = "noTarget"
	uniqueness    = "uniqueness"
)

// protocolError is an error response.
type protocolError struct {
	status           int
	scimType, detail string
}

func (e *protocolError) Error() string { return e.detail }

func newError(status int, scimType, format string, arguments ...any) error {
	return &protocolError{status, scimType, fmt.Sprintf(format, arguments...)}
}

func newBadRequest(scimType, format string, arguments ...any) error {
	return newError(http.StatusBadRequest, scimType, format, arguments...)
}

// isRefusalOf reports whether err is the API's refusal, with reason, of a request's field.
func isRefusalOf(err error, reason, field string) bool {
	failure, isFromAPI := errors.AsType[*apierror.Error](err)
	return isFromAPI && failure.Reason == reason && failure.Metadata["field"] == field
}

// convertFailure uses the status 403 only for missing authority, which providers treat as a fault of the whole connection.
func convertFailure(failure *apierror.Error) *protocolError {
	switch failure.Reason {
	case apierror.PermissionDenied, apierror.Unauthenticated:
		return &protocolError{http.StatusForbidden, "", failure.Message}
	case apierror.FailedPrecondition:
		if field := failure.Metadata["field"]; field == "entry" || field == "group" {
			return &protocolError{http.StatusConflict, uniqueness, failure.Message}
		}
		return &protocolError{http.StatusConflict, "", failure.Message}
	case apierror.InvalidArgument, apierror.LimitExceeded, apierror.NotFound:
		return &protocolError{http.StatusBadRequest, invalidValue, failure.Message}
	case apierror.QuotaExceeded:
		return &protocolError{
			http.StatusBadRequest,
			invalidValue,
			failure.Message + "; raise it with `grantd quota set --subject " + Subject + "`",
		}
	case apierror.Overloaded:
		return &protocolError{http.StatusTooManyRequests, "", failure.Error()}
	}
	if failure.IsRetryable() {
		return &protocolError{http.StatusServiceUnavailable, "", failure.Error()}
	}
	return &protocolError{http.StatusInternalServerError, "", failure.Error()}
}

func newErrorResponse(err error) response {
	failure, isConverted := errors.AsType[*protocolError](err)
	if !isConverted {
		failure = convertFailure(apierror.From(err))
	}
	body := object{"schemas": []string{messageSchemaPrefix + "Error"}, "status": strconv.Itoa(failure.status), "detail": failure.detail}
	if failure.scimType != "" {
		body["scimType"] = failure.scimType
	}
	return response{failure.status, body}
}
