package testutil

import (
	"errors"
	"testing"
)

type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed" }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = "skipped" }

func TestExpectFailureAcceptsOnlyTheStatedError(t *testing.T) {
	for name, c := range map[string]struct {
		err                            error
		expectedError, expectedOutcome string
	}{
		"stated error": {errors.New("the check returned ALLOWED"), "ALLOWED", "skipped"},
		"other error":  {errors.New("timed out"), "ALLOWED", "failed"},
		"no error":     {nil, "ALLOWED", "failed"},
		"none stated":  {errors.New("timed out"), "", "failed"},
	} {
		recorder := &outcomeRecorder{TB: t}
		ExpectFailure(recorder, c.expectedError, func() error { return c.err })
		RequireEqual(t, name, recorder.outcome, c.expectedOutcome)
	}
}
