// Package metering counts the work of writes and queries, and lets a query yield between slices of its work.
package metering
