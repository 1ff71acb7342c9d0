package state

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/writes/conditions"
	"polaris.example/grantd/internal/state/writes/provisioning"
)

// dataMigration converts stored data once, in the log entry that raises the cluster format to format or beyond.
// It runs after that entry's cold start and clock, and before its proposals. It also runs on a new cluster's empty state.
//
// Replicas reclaim ended records at different times, so no outcome may depend on what migrate does with those. A scan
// of the store does not see the entry's own changes, which include a purge: read each scanned key again before writing it.
type dataMigration struct {
	format  migration.Format
	migrate func(*execution.Context)
}

// dataMigrations run in this order.
var dataMigrations = []dataMigration{
	{migration.Format5, provisioning.MigrateSuspensions},
	{migration.Format5, provisioning.MigratePeople},
	{migration.Format6, conditions.MigrateConditions},
	{migration.Format6, provisioning.StartPersonRepair},
}

// migrateData runs the migrations of the formats after previous, up to the cluster format, and continues one that takes several entries.
func migrateData(e *execution.Context, previous migration.Format, previousFloor model.Time) {
	for _, m := range dataMigrations {
		if previous < m.format && m.format <= e.Summary.GetClusterFormat() {
			m.migrate(e)
		}
	}
	provisioning.AdvancePersonRepair(e, previous, previousFloor)
}
