package storage_test

import (
	"testing"

	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
)

// The log entries and audit records that the histories of formats 2 to 6 add together.
const (
	format6EntryCount  = format5EntryCount + 1
	format6RecordCount = format5RecordCount
)

// writeFormat6History raises the cluster format to 6, which has no write of its own.
func writeFormat6History(t *testing.T, disk *storage.Disk) {
	raiseFrozenFormat(t, disk, migration.Format6)
}
