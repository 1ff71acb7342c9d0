package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/confirmation"
)

// freezeRecoveryDuration is how long after a freeze the fault model counts a machine as faulty.
const freezeRecoveryDuration = time.Second

// RunWithConfirmers is Run on may-freeze machines with a confirmer_count of 1 or 2, and with enough replicas for it in some sites.
func RunWithConfirmers(seed uint64, trace io.Writer) (Counts, error) {
	options, shape := drawOptions(seed, trace), rand.New(rand.NewPCG(seed, 2))
	options.MayFreeze, options.CallersMayFreeze, options.DisableLeases = true, true, false
	if options.ConfirmerCount = 1 + shape.IntN(2); options.ConfirmerCount == 2 {
		options.CheckReplicaCount = 1 + shape.IntN(3)
	}
	return runCluster(options)
}

// confirmationEndpoint runs the confirmations of a process. The replica and its check process share it. It implements confirmation.Sender.
type confirmationEndpoint struct {
	process *process
	// asker is nil without confirmer_count.
	asker           *confirmation.Asker
	confirmerByNode map[string]*confirmation.Confirmer
	result          confirmation.Result
	// timerDeadline is 0 while no flush is scheduled.
	timerDeadline time.Duration
	nonceCount    uint64
	// writeRound is the latest round that a write has joined.
	writeRound uint64
}

func (c *cluster) getZone(node string) string { return cmp.Or(c.options.ZoneByNode[node], node) }

func (p *process) startConfirmations() {
	c, e := p.cluster, &p.confirmations
	if e.process = p; c.options.ConfirmerCount == 0 {
		return
	}
	e.asker = confirmation.NewAsker(c.getZone(p.name), c.options.ConfirmerCount, e)
	e.confirmerByNode = map[string]*confirmation.Confirmer{}
	for _, node := range c.nodes {
		if node.Site == p.machine.node.Site && node.Name != p.name {
			e.confirmerByNode[node.Name] = e.asker.AddConfirmer(node.Name, c.getZone(node.Name))
		}
	}
	e.flushRequests()
}

func (p *process) DescribeConfirmers(status *pb.ProofStatus) {
	p.confirmations.asker.DescribeConfirmers(status)
}

func (p *process) GetConfirmation() confirmation.Result { return p.confirmations.result }

func (p *process) JoinConfirmation() uint64 {
	e := &p.confirmations
	e.writeRound = e.asker.JoinRound()
	p.cluster.scheduleEvent(0, func() { e.runEvent(e.flushRequests) })
	return e.writeRound
}

// runEvent runs event on the event loop of the check process, which a pause of the replica alone does not stop.
func (e *confirmationEndpoint) runEvent(event func()) {
	switch p := e.process; {
	case !p.isAlive():
	case p.paused && !p.child.ignoresPause:
		p.backlog = append(p.backlog, func() { p.cluster.scheduleEvent(0, func() { e.runEvent(event) }) })
	default:
		event()
	}
}

// joinRound lets the next confirmation serve waiting, if one can.
func (e *confirmationEndpoint) joinRound(waiting *call) {
	if waiting.wait.AwaitsConfirmation() {
		waiting.wait.JoinConfirmation(e.asker.JoinRound())
		e.flushRequests()
	}
}

func (e *confirmationEndpoint) flushRequests() {
	p, c := e.process, e.process.cluster
	result, nextFlushAt := e.asker.Flush(c.now)
	if e.timerDeadline == 0 || nextFlushAt < e.timerDeadline {
		e.timerDeadline = nextFlushAt
		c.scheduleEvent(nextFlushAt-c.now, func() {
			e.runEvent(func() {
				if e.timerDeadline == nextFlushAt {
					e.timerDeadline = 0
					e.flushRequests()
				}
			})
		})
	}
	if result == e.result {
		return
	}
	hasWaitingWrite := e.writeRound > e.result.Round
	if e.result = result; hasWaitingWrite {
		p.postEvent(func() {})
	}
	p.resumeCalls()
	for _, waiting := range slices.Clone(p.calls) {
		p.requestRound(waiting)
	}
}

// DrawNonce depends on true time, which no memory image restores.
func (e *confirmationEndpoint) DrawNonce() uint64 {
	e.nonceCount++
	return rand.NewPCG(e.nonceCount, uint64(e.process.cluster.now)).Uint64()
}

func (e *confirmationEndpoint) SendRequest(to *confirmation.Confirmer, nonce uint64) {
	c := e.process.cluster
	c.network.sendConfirmationMessage(link{e.process.name, to.Node}, func() {
		for _, m := range c.findMachines(to.Node) {
			if p := m.process; p != nil {
				p.confirmations.runEvent(func() { p.confirmations.sendReply(e, nonce) })
			}
		}
	})
}

type confirmationReply struct {
	nonce uint64
	confirmation.Reply
}

func (e *confirmationEndpoint) sendReply(to *confirmationEndpoint, nonce uint64) {
	p, network := e.process, &e.process.cluster.network
	path, reply := link{p.name, to.process.name}, confirmationReply{nonce, p.child.shared.ConfirmRequest(p.readClocks)}
	if network.observeConfirmation != nil {
		network.observeConfirmation(path, reply)
	}
	network.sendConfirmationMessage(path, func() { to.receiveReply(p.name, reply) })
}

func (e *confirmationEndpoint) receiveReply(from string, reply confirmationReply) {
	e.runEvent(func() {
		e.asker.HandleReply(e.process.cluster.now, e.confirmerByNode[from], reply.nonce, reply.Reply)
		e.flushRequests()
	})
}

// sendConfirmationMessage calls deliver when a request or a reply arrives. It has the faults of sendEnvelope.
func (n *network) sendConfirmationMessage(path link, deliver func()) {
	c := n.cluster
	if n.blocked[path] || n.drawFault() {
		return
	}
	if n.drawFault() {
		c.scheduleEvent(c.drawDuration(0, 3*time.Second), deliver)
	}
	maxDelay := 500 * time.Microsecond
	if n.drawFault() {
		maxDelay = 1500 * time.Millisecond
	}
	c.scheduleEvent(c.drawDuration(100*time.Microsecond, maxDelay), deliver)
}

// canFreezeTogether reports whether confirmer_count permits that machines are frozen or imaged now.
func (c *cluster) canFreezeTogether(machines ...*machine) bool {
	faultyCountBySite := map[string]int{}
	for _, m := range c.machines {
		if slices.Contains(machines, m) || c.now < m.faultyUntil || m.imageRaftID != 0 {
			faultyCountBySite[m.node.Site]++
		}
		if c.options.ConfirmerCount > 0 && faultyCountBySite[m.node.Site] > c.options.ConfirmerCount {
			return false
		}
	}
	return true
}
