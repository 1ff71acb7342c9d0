// Package state is the replicated state machine. Every replica applies the same
// log entries and must reach the same results, so nothing here reads a clock:
// time arrives inside the entries, and all I/O goes through a kv.Store. Only
// Open uses other goroutines than the caller's.
//
// This package applies entries, and operation.go has the one table of operations. The packages under
// writes implement those, package queries answers reads, and package tables is the only way of both to the store.
package state
