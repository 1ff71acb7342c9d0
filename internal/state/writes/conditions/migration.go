package conditions

import (
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/state/execution"
)

// MigrateConditions puts each condition again, so that the check index evaluates it by the rules of the new format from this entry on.
func MigrateConditions(e *execution.Context) {
	for _, stored := range e.Summary.ListConditions() {
		e.Conditions.PutCondition(proto.CloneOf(stored))
	}
}
