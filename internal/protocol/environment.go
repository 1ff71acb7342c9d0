// Package protocol drives Raft and the pure cores of one grantd replica.
//
// Node is the whole protocol on one logical thread. It starts no goroutine,
// and reaches clocks, the network and background work only through an
// Environment, so the simulator runs it unchanged. Package replica is the production
// Environment: it serializes calls into a Node with a mutex.
//
// Checks never take that mutex. After each step a Node publishes an immutable
// View, and a check reads one View, the check index and the clocks.
package protocol

import (
	"io"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

const (
	// TickInterval is the period of Node.Tick.
	TickInterval = clock.TickInterval
	// FlushInterval is the delay between Environment.StartCooldown and
	// Node.EndCooldown. It limits the rate of log entries and
	// on-demand rounds, while an idle replica still reacts at once.
	FlushInterval = 8 * time.Millisecond
)

const (
	roundInterval      = 50 / clock.MillisecondsPerTick
	heartbeatInterval  = 50 / clock.MillisecondsPerTick
	recoveryInterval   = 100 / clock.MillisecondsPerTick
	compactionInterval = 1000 / clock.MillisecondsPerTick
)

// Task is background work. It runs outside the Node's thread, must not touch
// the Node, and returns a completion to run on the Node's thread.
type Task func() (complete func())

// Environment is the world outside a Node.
type Environment interface {
	// ReadClocks may be called from any thread.
	ReadClocks() clock.Reading
	// DrawNonce returns a random number that the machine does not repeat after it has resumed from a memory image.
	DrawNonce() uint64
	// Send queues envelope for another node. It may lose it.
	Send(node string, envelope *wire.Envelope)
	// SetNodes replaces the list of peers.
	SetNodes(nodes []*pb.Node)
	// Run starts task.
	Run(task Task)
	// StartCooldown schedules one call of Node.EndCooldown.
	StartCooldown()
	// ScheduleFlush schedules one call of Node.Flush after delay.
	ScheduleFlush(delay time.Duration)
	// SetExitNotice has the witness pass notice to the other voters' ObserveExit once this process can answer no check. It may lose it.
	SetExitNotice(notice *wire.ExitNotice)
	// GetWitnessRunTime returns a clock that advances only while a witness process runs.
	GetWitnessRunTime() time.Duration
	// GetWitnessBoot returns the boot of the witness whose page is attached.
	GetWitnessBoot() clock.WitnessBoot
	// WriteLinks stores the state of the links in the witness page, for the next process.
	WriteLinks(data []byte)
	// Halt stops the replica: the Node must not be called again.
	Halt(err error)

	// WriteMark stores the disk mark in the witness page, and saves it with commit. Only tasks call it.
	WriteMark(mark []byte, commit model.LogPosition) error
	// OpenTransfer streams storage.Disk.WriteTransfer from source. Only tasks call it.
	OpenTransfer(source string, request *wire.TransferRequest) (io.ReadCloser, error)
}
