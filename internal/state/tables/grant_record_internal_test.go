package tables

import (
	"reflect"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

func FuzzDecodeGrantRecord(f *testing.F) {
	id := model.NewID(7, 1, [16]byte{})
	value, err := (&wire.StoredGrant{
		Subject: "alice", Resource: "docs/**", Actions: []string{"read", "write"}, NotBeforeUnixNanos: -1, ExpiresAtUnixNanos: 2,
		ParentKey: model.NewID(3, 1, [16]byte{}).AppendKey(nil), DelegationDepth: 4, Issuer: "bob", Reason: "test", RevokedIndex: 300,
		RequestKey: id.AppendKey(nil), BreakGlass: true,
	}).MarshalVT()
	testutil.RequireNoError(f, err)
	for length := range len(value) + 1 {
		f.Add(value[:length])
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		var actual model.Record
		var stored wire.StoredGrant
		_ = decodeGrantRecord(&actual, newGrantKey(id), value) // It must not panic.
		if stored.UnmarshalVT(value) != nil {
			return
		}
		// Only what the generated encoder writes is ever stored.
		stored.ProtoReflect().SetUnknown(nil)
		value, err := stored.MarshalVT()
		testutil.RequireNoError(t, err)
		actual = model.Record{}
		testutil.RequireNoError(t, decodeGrantRecord(&actual, newGrantKey(id), value))
		if expected := (entity.Grant{ID: id, StoredGrant: &stored}).ToRecord(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("record = %+v, expected %+v", actual, expected)
		}
	})
}
