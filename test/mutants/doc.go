// Package mutants shows that the simulator's checks can fail. Each mutant is a
// known wrong version of the protocol, written as textual edits of the source.
// The edits exist only in a `go test -overlay` build of a test binary, so none
// can reach the production binary.
//
// The tests need the build tag "integration". journal/decisions/simulator.md has the results.
package mutants
