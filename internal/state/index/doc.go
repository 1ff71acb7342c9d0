// Package index decides checks from memory. It does no I/O, starts no
// goroutine and reads no clock.
//
// # Layout
//
// Grants, memberships and interned names are blocks in an arena (layout.go) that the garbage
// collector does not scan, and refer to each other by 32-bit references. Hash
// tables lead to them: names by text, grants by ID, and chains by (grantee, resource
// pattern, action). A grantee is
// a subject or a group, and a chain is the tree of the grants of one such key.
//
// A check probes only the patterns that could cover its path, and of those only the
// ones whose length or shape the grantee has been granted. Its usual cost is a bucket
// and a block for the subject, overlapped with a bucket and a block for the grant.
//
// # Groups
//
// Unless the subject's own grants allow, a trie gives the patterns that cover the path
// (pattern_trie.go), and those the matching grants of all groups (grantees.go). Each group
// has Bloom filters of its descendants and its ancestors (descendants.go, ancestors.go), and a search from
// the subject follows only the memberships that both may connect to a grantee (group_search.go). A long search
// alternates with one from the grantees (descent.go). Nothing is stored for an indirect
// membership, so no write visits the members of a group.
//
// # Work is done on read, once
//
// A revocation stores one log index and expiry does nothing, so a check has to find
// revoked ancestors and pass over ended grants. Readers cache both results: the
// outcome of an ancestor walk in the grant (revocation.go), and that of a scan in
// each node of the chain (scan.go). Each cached value carries the conditions under
// which it holds, so none can change a decision.
//
// # Concurrency
//
// One writer and any number of readers run without locks. The writer fills a
// block before it publishes the reference with an atomic store, and reuses a
// block only after every reader that could have seen it has left (package allocator).
// Every change carries its log index, so a reader can decide as of an index that
// the writer has passed. Readers may be in other processes (shared.go), and count
// their steps, so that a caller can bound or slice a query (budget.go).
package index
