package model

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
)

func FuzzContextAgreesWithTheProtobufLibrary(f *testing.F) {
	seed, _ := ParseContext([]byte(`{"a": true, "b": 1.5, "c": "x", "d": null, "e": [1, {"f": []}], "": ""}`))
	f.Add(bytes.Clone(seed.GetEncoding()))
	f.Add(bytes.Repeat(seed.GetEncoding(), 2))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		aliased, isValid := AliasContext(encoded)
		if !isValid {
			return
		}
		var expected structpb.Struct
		if err := proto.Unmarshal(encoded, &expected); err != nil {
			t.Fatalf("AliasContext accepts what the library refuses: %v", err)
		}
		for key, expectedValue := range expected.Fields {
			actual, isMessage := aliased.FindValue(key).(*structpb.Value)
			if !isMessage {
				actual, _ = structpb.NewValue(aliased.FindValue(key))
			}
			if !proto.Equal(actual, expectedValue) {
				t.Fatalf("the value of %q is %v, expected %v", key, actual, expectedValue)
			}
		}
	})
}

func TestContextIsRefusedBeyondItsLimits(t *testing.T) {
	nest := func(depth int) string { return strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth) }
	repeat := func(count int) string { return `{"a": [1` + strings.Repeat(",1", count-1) + "]}" }
	for text, expectedValidity := range map[string]bool{
		nest(MaxContextDepth): true, nest(MaxContextDepth + 1): false, repeat(MaxContextElements): true, repeat(MaxContextElements + 1): false,
		`{"a": "` + strings.Repeat("x", MaxContextBytes) + `"}`: false, `[1]`: false, `{"a": 1, "a": 2}`: false,
		`{"a": 9007199254740991}`: true, `{"a": 9007199254740992}`: false, `{"a": [{"b": -1234567890123456789}]}`: false,
	} {
		if _, failure := ParseContext([]byte(text)); (failure == nil) != expectedValidity {
			t.Errorf("the refusal of %.60s is %v, expected validity %t", text, failure, expectedValidity)
		}
	}
}
