package storage

import (
	"reflect"
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// A field that the record omits would make a restore from an older backup reach another state than the cluster had.
func TestRestoreRecordCarriesEveryField(t *testing.T) {
	restore := state.Restore{Nodes: []*pb.Node{{Name: "a1"}}, Admin: &wire.Caller{Subject: "recovery"}, CommitIndex: 7}
	restore.Retirements = []*pb.ServerKeyRetirement{{}}
	decoded := reflect.ValueOf(decodeRestore(encodeRestore(restore, "restored")))
	// A restore that lowers the floor has no record.
	floorFields := []string{"LastCorrectTime", "PresentTime"}
	for _, field := range reflect.VisibleFields(decoded.Type()) {
		if decoded.FieldByIndex(field.Index).IsZero() && !slices.Contains(floorFields, field.Name) {
			t.Errorf("state.Restore.%s is not in wire.RestoreRecord, or this test does not set it", field.Name)
		}
	}
}
