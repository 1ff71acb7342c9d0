package storage_test

import (
	"testing"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/storage"
)

// The log entries and audit records that writeFormat2History and writeFormat3History add together.
const (
	format3EntryCount  = format2EntryCount + 1
	format3RecordCount = format2RecordCount
)

// writeFormat3History raises the cluster format to 3, and runs the writes that need it.
func writeFormat3History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, state.Format3)
}

func verifyFormat3State(t *testing.T, disk *storage.Disk) {
	verifyFormat2State(t, disk)
}
