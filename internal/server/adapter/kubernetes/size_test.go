package kubernetes

import (
	"runtime"
	"strings"
	"testing"
)

func TestOversizedAttributeIsRefusedBeforeItIsMapped(t *testing.T) {
	for _, text := range []string{strings.Repeat(":", 1<<20), strings.Repeat("/a", 1<<19)} {
		for index, spec := range []reviewSpec{
			{User: "a", Resource: &resourceAttributes{Verb: "get", Resource: "pods", Subresource: "proxy", Name: text}},
			{User: "a", Resource: &resourceAttributes{Verb: "list", Resource: text}},
			{User: "a", NonResource: &pathAttributes{Verb: "get", Path: text}},
		} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := mapReview("prod", spec)
			runtime.ReadMemStats(&after)
			if byteCount := after.TotalAlloc - before.TotalAlloc; err == nil || byteCount > 1<<19 {
				t.Errorf("review %d allocated %d bytes and returned %v, expected a refusal without a copy", index, byteCount, err)
			}
		}
	}
}
