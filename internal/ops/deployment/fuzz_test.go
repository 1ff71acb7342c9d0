package deployment

import (
	"reflect"
	"testing"
)

func FuzzNewNodeSpec(f *testing.F) {
	for _, seed := range []string{"10.0.1.1", "a1.example:7000", "[::1]:65533", "::1", ":0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, address string) {
		spec, err := NewNodeSpec("a1", "a", address)
		if err != nil {
			return
		}
		if reparsed, err := NewNodeSpec("a1", "a", spec.GetEndpoints().GRPCAddress); err != nil || !reflect.DeepEqual(reparsed, spec) {
			t.Fatalf("%q parses as %+v, whose address parses as %+v, %v", address, spec, reparsed, err)
		}
	})
}
