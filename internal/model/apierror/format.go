package apierror

import "strings"

// IsFormatRefusal reports whether err refuses a request because the cluster format does not have field yet.
func IsFormatRefusal(err error, field string) bool {
	return err != nil && From(err).Reason == FailedPrecondition && strings.HasPrefix(From(err).Message, field+" needs cluster format")
}
