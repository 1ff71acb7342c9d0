package state

import (
	"testing"

	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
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
		if tables.Format(kind.MinFormat) > tables.LatestFormat {
			t.Errorf("%s has min_format %d, expected at most %d", kind.Name, kind.MinFormat, tables.LatestFormat)
		}
	}
}
