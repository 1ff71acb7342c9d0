// Package consensus runs etcd's Raft for one replica. It is pure: it uses the disk through a localdisk.Scheduler, and
// reaches the rest of the replica only through the interface Replica.
//
// Raft assumes that no member forgets what it has stored. Package recovery makes that true for restored disks, by giving
// each a new Raft ID. A machine that resumes from a memory image keeps its ID and can run before anything exposes it, so
// this package filters Raft's input:
//
//   - Raft takes two entries with one index and term for equal, but the image of a leader can append a second version.
//     Appends, acknowledgements and votes therefore carry a hash of the log (conflict.go).
//   - Raft counts any majority, but two majorities may share only the image. Raft therefore sees a vote or an
//     acknowledgement only once it is part of a quorum that the sync leases permit (endorsed.go).
//
// Two further additions affect only speed. A follower commits an entry that it completes the quorum of (early_commit.go),
// and a voter forwards appends to the check replicas of its site (relay.go).
//
// A Member lasts as long as its Raft ID. A Raft lasts until the disk is changed by other means, and a Leader for one term.
package consensus
