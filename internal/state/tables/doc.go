// Package tables reads and changes the state store. A View reads, a Transaction also writes, and neither exposes
// the store or the writer of the check index. Each change thus reaches a record, its listings and the check index together.
//
// The store is the source of truth. The check index and the Summary are derived
// from it at a start and maintained by transactions. What exists is defined by the time
// floor alone: a grant exists until the floor is one retry window past its
// expiry, and an outcome until the watermark passes its operation ID. Deleting
// the bytes comes later, at a pace that differs between replicas, and therefore
// changes no result. A revoked grant ceases to exist earlier, by the replicated steps of purge.go.
package tables
