package cli

import (
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/ops/importer"
)

func FuzzReadWrites(f *testing.F) {
	f.Add("\ufeff" + `{"revoke": {"grant_id": "x"}}` + "\r\n\n" + `{"grant": {"subject": "user:a", "ttl": "60s"}}`)
	f.Add("{}\n")
	f.Fuzz(func(t *testing.T, text string) {
		writes, lineNumbers, err := (&importer.Format{}).ReadWrites(strings.NewReader(text))
		if err != nil && !strings.HasPrefix(err.Error(), "line ") {
			t.Fatalf("the error %q names no line", err)
		}
		if len(writes) != len(lineNumbers) || !slices.IsSorted(lineNumbers) {
			t.Fatalf("%d writes have the line numbers %v", len(writes), lineNumbers)
		}
		for index, write := range writes {
			if write.GetOperation() == nil {
				t.Fatalf("the write of line %d has no operation", lineNumbers[index])
			}
		}
	})
}
