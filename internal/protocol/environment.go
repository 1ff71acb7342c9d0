// Package protocol drives Raft and the pure cores of one grantd replica.
//
// Node is the whole protocol on one logical thread. It starts no goroutine,
// and reaches clocks, the network and background work only through an
// Environment, so the simulator runs it unchanged. Package replica is the production
// Environment: it serializes calls into a Node with a mutex.
//
// A Node decides nothing itself. It routes messages and ticks to these parts:
//
//   - timekeeper has the clocks, and linkTable the defense against memory images. Both last as long as the process.
//   - recoveryDriver gets the replica a Raft ID, through package recovery.
//   - raftMember lasts as long as that ID. It connects the packages consensus, exchange and synclease.
//
// lifecycle.go has the phases that start and stop a raftMember.
//
// Checks never take that mutex. After each step a Node publishes an immutable
// View, and a check reads one View, the check index and the clocks.
package protocol

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/protocol/consensus"
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/wire"
)

const (
	// TickInterval is the period of Node.Tick.
	TickInterval = clock.TickInterval
	// FlushInterval is the delay between Environment.StartCooldown and
	// Node.EndCooldown. It limits the rate of log entries,
	// while an idle replica still reacts at once.
	FlushInterval = 8 * time.Millisecond
)

const (
	roundInterval      = 50 / clock.MillisecondsPerTick
	heartbeatInterval  = consensus.HeartbeatInterval
	recoveryInterval   = 100 / clock.MillisecondsPerTick
	compactionInterval = 1000 / clock.MillisecondsPerTick
)

// Task is background work, which must not touch the Node.
type Task = localdisk.Task

// Environment is the world outside a Node.
type Environment interface {
	localdisk.Environment
	Confirmers
	// ReadClocks may be called from any thread.
	ReadClocks() clock.Reading
	// DrawNonce returns a random number that the machine does not repeat after it has resumed from a memory image.
	DrawNonce() uint64
	// Send queues envelope for another node. It may lose it.
	Send(node string, envelope *wire.Envelope)
	// SetNodes replaces the list of peers.
	SetNodes(nodes []*pb.Node)
	// StartCooldown schedules one call of Node.EndCooldown.
	StartCooldown()
	// ScheduleEvent runs event on the Node's thread after delay, and then Node.Flush.
	ScheduleEvent(delay time.Duration, event func())
	// SetExitNotice has the witness pass notice to the other voters' ObserveExit once this process can answer no check. It may lose it.
	SetExitNotice(notice *wire.ExitNotice)
	// GetWitnessRunTime returns a clock that advances only while a witness process runs.
	GetWitnessRunTime() time.Duration
	// ProbeWitness requests an exchange with the witness for ObservePoll. It and all later polls have at least round and
	// sequence as clock.Poll.Round and clock.Poll.Sequence.
	ProbeWitness(round, sequence uint64)
	// GetWitnessBoot returns the boot of the witness whose page is attached.
	GetWitnessBoot() clock.WitnessBoot
	// WriteLinks stores the state of the links in the witness page, for the next process.
	WriteLinks(data []byte)
}

// Confirmers is the confirmation.Asker of the replica's process. It runs beside the Node, so that no check waits for the Node's thread.
type Confirmers interface {
	// GetConfirmation returns the latest result, or the zero value without an Asker.
	GetConfirmation() confirmation.Result
	// JoinConfirmation is JoinRound, and arranges a Node.Flush once that round is answered. It needs a result that HasConfirmers.
	JoinConfirmation() uint64
	// DescribeConfirmers is called only if Config.HasConfirmers.
	DescribeConfirmers(status *pb.ProofStatus)
}
