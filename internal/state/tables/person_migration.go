package tables

import (
	"bytes"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/keyspace"
)

// suspensionWeight is the cost of migrating a suspension, which searches every bucket, relative to that of another record.
const suspensionWeight = 16

// PersonMigrator converts the records of people to Format6. A record can have been deleted since its key was scanned.
type PersonMigrator interface {
	// HasBudget reports whether the log entry can take another record.
	HasBudget() bool
	MigratePerson(person *pb.Person)
	MigrateUser(user *pb.DirectoryEntry)
	MigrateSuspension(subject string)
}

// IsPersonMigrationDue reports whether the next entry can continue the migration of people, and must therefore start a transaction.
func (s *Summary) IsPersonMigrationDue() bool { return len(s.personMigrationKey) > 0 }

// StartMigration makes IsPersonMigrationDue true.
func (w PersonWriter) StartMigration() {
	w.view.Summary.personMigrationKey = newProvisioningKey(infixPerson, "")
}

// AdvanceMigration passes the next records to migrator, up to a total of maxWeight: first people, then users, and then suspensions.
func (w PersonWriter) AdvanceMigration(migrator PersonMigrator, maxWeight int) {
	type phase struct {
		prefix      []byte
		weight      int
		migrateName func(name string)
	}
	phases := []phase{
		{newProvisioningKey(infixPerson, ""), 1, func(personID string) { migrator.MigratePerson(w.getPerson(personID)) }},
		{newProvisioningKey(infixTokenIDs, ""), 1, w.indexTokenIDs},
		{newEntryKey(pb.DirectoryEntry_USER, pb.DirectoryEntry_ENTRY_ID, ""), 1, func(entryID string) {
			migrator.MigrateUser(w.view.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, entryID))
		}},
		{[]byte{keyspace.PrefixSuspension}, suspensionWeight, migrator.MigrateSuspension},
	}
	summary, remainingWeight := w.view.Summary, maxWeight
	first := slices.IndexFunc(phases, func(p phase) bool { return bytes.HasPrefix(summary.personMigrationKey, p.prefix) })
	for index, p := range phases[first:] {
		if index > 0 {
			summary.personMigrationKey = p.prefix
		}
		var keys [][]byte
		w.view.scanRange(summary.personMigrationKey, getPrefixEnd(p.prefix), func(key, _ []byte) bool {
			keys = append(keys, bytes.Clone(key))
			return len(keys) <= remainingWeight/p.weight
		})
		for _, key := range keys {
			if remainingWeight < p.weight || !migrator.HasBudget() {
				summary.personMigrationKey = key
				return
			}
			p.migrateName(string(key[len(p.prefix):]))
			remainingWeight -= p.weight
		}
	}
	summary.personMigrationKey = nil
}
