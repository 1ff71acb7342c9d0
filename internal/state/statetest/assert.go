package statetest

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// Succeeded is the error reason of a write or query that has no error.
const Succeeded = ""

// RequireReason checks failure's reason, and that its message contains each fragment.
func RequireReason(t testing.TB, failure *apierror.Error, expected string, fragments ...string) {
	t.Helper()
	if failure == nil {
		testutil.RequireEqual(t, "reason", Succeeded, expected)
		return
	}
	if failure.Reason != expected {
		t.Fatalf("error = %v, expected the reason %q", failure, expected)
	}
	for _, fragment := range fragments {
		if !strings.Contains(failure.Message, fragment) {
			t.Fatalf("message %q does not contain %q", failure.Message, fragment)
		}
	}
}

func RequireSameMessage(t testing.TB, actual, expected proto.Message) {
	t.Helper()
	if !proto.Equal(actual, expected) {
		t.Fatalf("message = %v, expected %v", actual, expected)
	}
}
