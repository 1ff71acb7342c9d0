package sim

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/wire"
)

// checkProcessStream is the stream of each replica whose checks arrive at its check process.
const checkProcessStream = 0

// checkProcess is the child of a replica. It knows only what the replica has shared.
type checkProcess struct {
	// source is the View that shared and failure come from.
	source          *check.View
	shared          check.SharedView
	failure         *apierror.Error
	rightsBySubject map[string]check.CallerRights
	counts          *freshness.Counts
	// ignoresPause is set while the replica alone is paused.
	ignoresPause bool
}

func (p *process) startCheckProcess() {
	p.child.rightsBySubject, p.child.counts = map[string]check.CallerRights{}, &freshness.Counts{}
	p.node.ShareViews(func(view *check.View) {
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

// tryInCheckProcess is TryChecks of a check process.
func (p *process) tryInCheckProcess(batch *check.Batch) bool {
	// A pause inside the check must not show it a later view.
	child := p.child
	if child.failure != nil {
		return batch.Fail(child.failure)
	}
	rights, reader := child.rightsBySubject[batch.Caller.Subject], child.source.GetMachine().GetIndex().GetReader()
	isDone := child.shared.TryChecks(batch, rights, reader, p.ReadClocks, child.counts)
	if isDone && batch.Checks[0].Err == nil {
		p.cluster.counts["path: check answered by the check process"]++
	}
	return isDone
}

// renewRights is the effect of a forwarded attempt on the check process.
func (p *process) renewRights(caller *wire.Caller) {
	p.child.rightsBySubject[caller.Subject] = p.child.source.GetCallerRights(caller)
}

// tryForwardedChecks is the attempt that the replica makes for its check process.
func (p *process) tryForwardedChecks(batch *check.Batch) bool {
	defer p.renewRights(batch.Caller)
	return p.node.TryChecks(batch)
}

// verifySharedView runs before each message, because a replica can stop right after it.
func (p *process) verifySharedView() {
	if p.child.source != p.node.GetView() {
		p.cluster.recordFailure("%s sent a message before it shared its view", p.name)
	}
}
