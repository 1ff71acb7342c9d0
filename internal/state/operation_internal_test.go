package state

import (
	"testing"

	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
)

func TestEveryDeclaredWriteHasAnOperation(t *testing.T) {
	for _, kind := range writekind.ListKinds() {
		write, _ := kind.NewWrite()
		op := newOperation(write)
		if op == nil {
			t.Errorf("newOperation has no case for %s", kind.Name)
		}
		if _, isDescriber := op.(removals.Describer); writekind.IsRevocation(write) && !isDescriber {
			t.Errorf("the revocation %s has no DescribeRemoval", kind.Name)
		}
		if migration.Format(kind.MinFormat) > migration.LatestFormat {
			t.Errorf("%s has min_format %d, expected at most %d", kind.Name, kind.MinFormat, migration.LatestFormat)
		}
	}
}
