package storage_test

import (
	"testing"

	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
)

// The log entries and audit records that writeFormat2History and writeFormat3History add together.
const (
	format3EntryCount  = format2EntryCount + 1 + directoryEntryCount + authorWriteCount
	format3RecordCount = format2RecordCount + directoryRecordCount + authorWriteCount
)

// writeFormat3History raises the cluster format to 3, and runs the writes that need it.
func writeFormat3History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, migration.Format3)
	writeFrozenDirectory(t, disk)
	writeFrozenAuthor(t, disk)
}

func verifyFormat3State(t *testing.T, disk *storage.Disk) {
	verifyFormat2State(t, disk)
	verifyFrozenDirectory(t, disk)
	verifyFrozenAuthor(t, disk)
}
