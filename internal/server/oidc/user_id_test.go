package oidc

import (
	"reflect"
	"testing"

	"polaris.example/grantd/internal/model"
)

func TestCallerHasTheImmutableIDsOfItsToken(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	for subjectClaim, expected := range map[string][][]byte{
		"pairwise":          {model.HashUserID("pairwise"), model.HashUserID("object")},
		"Alice@example.com": {model.HashUserID("object")},
	} {
		caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{"sub": subjectClaim, "oid": "object"}))
		if failure != nil || !reflect.DeepEqual(caller.UserIdDigests, expected) {
			t.Errorf("sub %q: got %v and %v, expected the digests %x", subjectClaim, caller, failure, expected)
		}
	}
}
