package storage_test

import (
	"testing"

	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
)

// The log entries and audit records that the histories of formats 2 to 4 add together.
const (
	format4EntryCount  = format3EntryCount + 1
	format4RecordCount = format3RecordCount
)

// writeFormat4History raises the cluster format to 4, and runs the writes that need it.
func writeFormat4History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, tables.Format4)
}
