package sim

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

// checkProcessStream is the stream of each replica whose checks arrive at its check process.
const checkProcessStream = 0

// checkProcess is the child of a replica. It knows only what the replica has shared.
type checkProcess struct {
	// source is the View that shared and failure come from.
	source          *protocol.View
	shared          protocol.SharedView
	failure         *apierror.Error
	rightsBySubject map[string]protocol.CallerRights
	leaseCheckCount uint64
	// ignoresPause is set while the replica alone is paused.
	ignoresPause bool
}

func (p *process) startCheckProcess() {
	p.child.rightsBySubject = map[string]protocol.CallerRights{}
	p.node.ShareViews(func(view *protocol.View) {
		p.child.source = view
		p.child.shared, p.child.failure = view.Share()
	})
}

// pauseReplicaAlone leaves the check process running.
func pauseReplicaAlone(m *machine) (resume func()) {
	p := m.process
	if p == nil || p.paused {
		return nil
	}
	resumeReplica := pauseProcess(m)
	p.child.ignoresPause = true
	return func() {
		p.child.ignoresPause = false
		resumeReplica()
	}
}

// runInCheckProcess runs attempt once the check process runs, and then forward unless attempt has succeeded.
func (p *process) runInCheckProcess(attempt func() (isDone bool), forward func()) {
	switch {
	case !p.isAlive():
	case p.paused && !p.child.ignoresPause:
		p.backlog = append(p.backlog, func() { p.cluster.scheduleEvent(0, func() { p.runInCheckProcess(attempt, forward) }) })
	case !attempt():
		forward()
	}
}

// tryInCheckProcess is TryChecks of a check process. After false, the replica must get a new batch.
func (p *process) tryInCheckProcess(batch *protocol.CheckBatch) bool {
	// A pause inside the check must not show it a later view.
	child := p.child
	if child.failure != nil {
		return batch.Fail(child.failure)
	}
	rights, reader := child.rightsBySubject[batch.Caller.Subject], child.source.GetMachine().GetIndex().GetReader()
	if count := child.shared.TryChecks(batch, rights, reader, p.ReadClocks); count > 0 {
		p.child.leaseCheckCount += count
		p.cluster.counts["path: check answered by the check process"]++
	}
	return batch.CountUndecided() == 0
}

// forwardChecks returns the batch that the replica gets, and renews the rights of its caller.
func (p *process) forwardChecks(batch *protocol.CheckBatch) protocol.CheckBatch {
	p.child.rightsBySubject[batch.Caller.Subject] = p.child.source.GetCallerRights(batch.Caller)
	forwarded := protocol.CheckBatch{Caller: batch.Caller, Stamp: batch.Stamp}
	for _, check := range batch.Checks {
		forwarded.Checks = append(forwarded.Checks, protocol.Check{Query: check.Query, Quorum: check.Quorum})
	}
	return forwarded
}

// verifySharedView runs before each message, because a replica can stop right after it.
func (p *process) verifySharedView() {
	if p.child.source != p.node.GetView() {
		p.cluster.recordFailure("%s sent a message before it shared its view", p.name)
	}
}
