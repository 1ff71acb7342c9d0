package entity_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestDecodeRecordRefusesAnUnknownField(t *testing.T) {
	value := protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "condition")
	if err := entity.DecodeRecord(&model.Record{}, model.ID{}, value); err == nil || !strings.Contains(err.Error(), "field number 1000") {
		t.Fatalf("DecodeRecord returned %v, expected an error that names field number 1000", err)
	}
}

// The seeds follow from the message's descriptor, so they include every new field.
func FuzzDecodeRecord(f *testing.F) {
	id := model.NewID(7, 1, [16]byte{})
	fields := (&wire.StoredGrant{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		number := fields.Get(index).Number()
		f.Add(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 300))
		f.Add(protowire.AppendFixed64(protowire.AppendTag(nil, number, protowire.Fixed64Type), 1<<63))
		f.Add(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), id.AppendKey(nil)))
		f.Add(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil))
		f.Add(append(protowire.AppendTag(nil, number, protowire.BytesType), 5, 'a'))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		var record model.Record
		var stored wire.StoredGrant
		_ = entity.DecodeRecord(&record, id, value) // It must not panic.
		if stored.UnmarshalVT(value) != nil {
			return
		}
		// The store contains only what the generated encoder writes.
		stored.ProtoReflect().SetUnknown(nil)
		value, err := stored.MarshalVT()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, entity.DecodeRecord(&record, id, value))
		statetest.CompareGrantFields(t, "record", record, &stored, statetest.FieldsOutsideChecks...)
	})
}
