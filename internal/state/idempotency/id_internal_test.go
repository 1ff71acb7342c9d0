package idempotency

import (
	"strings"
	"testing"

	"github.com/google/uuid"
)

func FuzzParseOperationID(f *testing.F) {
	for _, seed := range []string{ExampleOperationID, strings.ToUpper(ExampleOperationID), "ffffffff-ffff-7fff-bfff-ffffffffffff", "{}"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, failure := ParseOperationID(text)
		if failure == nil && (!strings.EqualFold(uuid.UUID(id).String(), text) || id.GetTime() < 0) {
			t.Fatalf("%q parses as %s with time %d", text, uuid.UUID(id), id.GetTime())
		}
	})
}
