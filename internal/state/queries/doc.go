// Package queries answers every read of the API other than a check. It has only a tables.Snapshot, so it cannot change the state.
package queries
