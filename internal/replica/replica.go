// Package replica runs a protocol.Node on real clocks, sockets, disks and goroutines.
package replica

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/coalesce"
	"polaris.example/grantd/internal/base/entropy"
	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/confirmers"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/replica/peer"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/replica/waiters"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

const (
	// attachTimeout is how long a starting replica waits for its witness. Without
	// the disk mark it rejoins, so revokes do not depend on the witness.
	attachTimeout = 3 * time.Second
	// handoverTimeout bounds a graceful stop.
	handoverTimeout = time.Second
)

// Options configures a Replica.
type Options struct {
	protocol.Config
	Volume   kv.Volume
	Witness  *witness.Client
	MarkFile *witness.MarkFile
	// Peer needs only Key, ListenAddress and AddressOverrides.
	Peer peer.Options
	// Archive is run by the Replica.
	Archive    *auditarchive.Archive
	LogArchive logarchive.Options
	Resources  resources.Monitor
	// CheckProcess may be nil.
	CheckProcess CheckProcess
}

// CheckProcess is another process that answers checks from the views of this one. checkprocess.Host documents the methods.
type CheckProcess interface {
	NewIndex() *index.Index
	ShareView(view *protocol.View, clocks witness.ClockMapping)
	ShareRoundRequests(flush func()) *check.RoundRequests
	GetCheckCount(kind freshness.ProofKind) uint64
	PassConfirmationChannel(ctx context.Context, channel peer.ConfirmationChannel, socket net.Conn)
}

// Replica runs a Node on real clocks, sockets and disks. It is safe for concurrent use.
type Replica struct {
	witness      *witness.Client
	markFile     *witness.MarkFile
	disk         *storage.Disk
	transport    *peer.Transport
	logger       *slog.Logger
	archive      *auditarchive.Archive
	logArchiver  *logarchive.Archiver
	checkProcess CheckProcess
	peerStatuses peerStatusExchange
	stagedNodes  stagedNodeFile
	config       protocol.Config
	// peerVerdicts maps an encoded caller to a function that returns the result of its latest AuthenticateByPeers.
	peerVerdicts sync.Map
	// finalReleasedIndex is 0 until the last event of Stop, after which the log no longer changes.
	finalReleasedIndex atomic.Uint64
	// confirmers is nil before StartConfirmations.
	confirmers atomic.Pointer[confirmers.Endpoint]
	// resourceStatus is nil until the first measurement.
	resourceStatus atomic.Pointer[pb.ResourceStatus]

	// mutex serializes the calls of node, so "the Node's thread" is the goroutine that has locked it.
	// A goroutine with an event calls node itself, which saves the wake-up of a dedicated goroutine.
	mutex    sync.Mutex
	node     *protocol.Node
	cooldown *time.Timer
	// cancelExitChannels ends the channels of the previous exit notice. It is nil before the first.
	cancelExitChannels context.CancelFunc
	waiters            *waiters.Set
	submissions        *coalesce.Queue[func()]

	// ctx ends when the replica halts or stops; the Node is not called after that.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
}

var errStopped = errors.New("the replica was stopped")

// Start opens the disk and runs the replica until Stop.
func Start(options Options) (*Replica, error) {
	attachContext, cancelAttach := context.WithTimeout(context.Background(), attachTimeout)
	defer cancelAttach()
	mark, err := options.Witness.Attach(attachContext)
	if errors.Is(err, witness.ErrLocked) {
		return nil, err
	} else if err != nil {
		options.Logger.Warn("starting without the witness", "error", err)
	}

	// With a seeded generator, a memory image would repeat the Raft IDs, challenges and link epochs that it has forgotten.
	random := rand.New(entropy.Source{})
	incarnation := random.Uint64() | 1
	stateOptions := state.Options{Incarnation: incarnation, AuditArchive: options.Archive}
	if options.CheckProcess != nil {
		stateOptions.NewIndex = options.CheckProcess.NewIndex
	}
	disk, err := storage.Open(options.Volume, storage.Options{
		Identity: storage.Identity{ClusterID: options.ClusterID, Node: options.Node},
		Random:   cryptorand.Reader,
		State:    stateOptions,
		Logger:   options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("open the disk: %w", err)
	}

	r := &Replica{witness: options.Witness, markFile: options.MarkFile, disk: disk, logger: options.Logger, archive: options.Archive}
	r.config = options.Config
	r.peerStatuses.semaphore = make(chan struct{}, 1)
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	r.waiters = waiters.NewSet(func() check.WaitState { return r.node.GetView().GetWaitState() }, r.requestRound)
	r.submissions = coalesce.NewQueue(submissionInterval, r.runEvents)
	// Messages that arrive before the Node exists wait here.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peerOptions := options.Peer
	peerOptions.Zone, peerOptions.ServeConfirmations = options.Zone, r.serveConfirmations
	peerOptions.ClusterID, peerOptions.Node, peerOptions.Logger = options.ClusterID, options.Node, options.Logger
	peerOptions.ServeTransfer = r.serveTransfer
	peerOptions.DeliverExit = func(notice *wire.ExitNotice) { r.runEvent(func() { r.node.ObserveExit(notice) }) }
	peerOptions.Deliver = r.receiveEnvelopes
	if r.transport, err = peer.New(peerOptions); err != nil {
		r.cancel(err)
		return nil, errors.Join(err, disk.Close())
	}
	r.cooldown = time.AfterFunc(protocol.FlushInterval, func() { r.runEvent(func() { r.node.EndCooldown() }) })
	savedMark := options.MarkFile.ResolveInitialMark(membership.FindNode(disk.GetMachine().GetSummary().Nodes, options.Node).GetPeerKeys())
	var roundRequests *check.RoundRequests
	if options.CheckProcess != nil {
		roundRequests = options.CheckProcess.ShareRoundRequests(r.flushNode)
	}
	r.node = protocol.NewNode(protocol.NodeOptions{
		Config: options.Config, Environment: processEnvironment{r}, Disk: disk, Links: options.Witness.ReadLinks(),
		Incarnation: incarnation, Mark: mark, SavedMark: savedMark, Random: random, Verify: evidence.VerifyEd25519, RoundRequests: roundRequests,
		StagedNodes: r.loadStagedNodes(options.Resources.Directory), SaveStagedNodes: r.saveStagedNodes,
	})
	if options.CheckProcess != nil {
		r.checkProcess = options.CheckProcess
		r.node.ShareViews(func(view *protocol.View) { r.checkProcess.ShareView(view, r.witness.GetClockMapping()) })
	}
	r.node.Flush()
	r.logArchiver = logarchive.NewArchiver(options.LogArchive, disk, func() uint64 {
		return max(r.node.GetView().GetReleasedIndex(), r.finalReleasedIndex.Load())
	})
	r.goroutines.Go(func() { r.logArchiver.Run(r.ctx) })
	r.goroutines.Go(r.runTicker)
	r.goroutines.Go(func() { removeIndexCheckpoints(options.Resources.Directory, options.Logger) })
	r.goroutines.Go(func() { r.monitorResources(options.Resources, options.Logger) })
	r.goroutines.Go(func() { r.archive.Run(r.ctx, processEnvironment{r}) })
	r.goroutines.Go(func() {
		r.witness.Run(r.ctx, func(poll clock.Poll) { r.runEvent(func() { r.node.ObservePoll(poll) }) })
	})
	return r, nil
}

// runEvent runs event on the Node's thread. It returns false, without running it, after a halt or stop.
func (r *Replica) runEvent(event func()) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The goroutine can be that of a call, whose server would recover and leave the Node in the middle of an event.
	defer panics.ExitOnPanic()
	if r.ctx.Err() != nil {
		return false
	}
	event()
	if r.ctx.Err() == nil {
		r.node.Flush()
		r.waiters.EndFinishedWaits()
	}
	return true
}

func (r *Replica) flushNode() { r.runEvent(func() {}) }

func (r *Replica) runTicker() {
	ticker := time.NewTicker(protocol.TickInterval)
	defer ticker.Stop()
	for r.runEvent(r.node.Tick) {
		<-ticker.C
	}
}

// Stop hands over leadership, returns the leases and closes the disk.
func (r *Replica) Stop() error {
	// A leader whose peers stop too loses its quorum during the handover, and then reports no released index.
	var released storage.Position
	recordReleased := func() {
		index := r.node.GetReleasedIndex()
		if hash, isRetained := r.disk.GetHash(index); isRetained && index > 0 {
			released = storage.Position{Index: index, Hash: hash}
		}
	}
	r.runEvent(func() { recordReleased(); r.node.BeginStop() })
	canStop := false
	for start := time.Now(); time.Since(start) < handoverTimeout; time.Sleep(protocol.FlushInterval) {
		if !r.runEvent(func() { recordReleased(); canStop = r.node.CanStop() }) || canStop {
			break
		}
	}
	r.runEvent(func() {
		if recordReleased(); r.disk.ContainsPosition(released) {
			r.finalReleasedIndex.Store(released.Index)
		}
		r.cancel(errStopped)
	})
	transportError := r.transport.Close()
	r.goroutines.Wait()
	return errors.Join(transportError, r.disk.Close())
}

// Done is closed when the replica has halted or stopped.
func (r *Replica) Done() <-chan struct{} { return r.ctx.Done() }

// Err returns the error that halted the replica, or nil.
func (r *Replica) Err() error {
	if err := context.Cause(r.ctx); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}

// processEnvironment is the Environment of a real process.
type processEnvironment struct{ *Replica }

func (e processEnvironment) ReadClocks() clock.Reading { return e.witness.ReadClocks() }
func (e processEnvironment) DrawNonce() uint64         { return entropy.Source{}.Uint64() }
func (e processEnvironment) SetNodes(nodes []*pb.Node) { e.transport.SetNodes(nodes) }
func (e processEnvironment) StartCooldown()            { e.cooldown.Reset(protocol.FlushInterval) }
func (e processEnvironment) Halt(err error)            { e.cancel(err) }

func (e processEnvironment) ScheduleEvent(delay time.Duration, event func()) {
	time.AfterFunc(delay, func() { e.runEvent(event) })
}

func (e processEnvironment) WriteMark(mark []byte, commit model.LogPosition) error {
	// A process that resumed from a memory image must not replace a later saved mark.
	e.witness.CheckGeneration()
	if err := e.markFile.Save(mark, commit); err != nil {
		return err
	}
	e.witness.WriteMark(mark)
	return nil
}

func (e processEnvironment) GetWitnessRunTime() time.Duration { return e.witness.GetRunTime() }
func (e processEnvironment) ProbeWitness(round, sequence uint64) {
	e.witness.RequestProbe(round, sequence)
}
func (e processEnvironment) WriteLinks(data []byte) { e.witness.WriteLinks(data) }

func (e processEnvironment) GetWitnessBoot() clock.WitnessBoot { return e.witness.GetBoot() }

func (e processEnvironment) Send(node string, envelope *wire.Envelope) {
	e.witness.CheckGeneration()
	e.transport.Send(node, envelope)
}

func (e processEnvironment) Run(task protocol.Task) {
	e.goroutines.Go(func() { e.runEvent(task()) })
}

func (e processEnvironment) OpenTransfer(source string, request *wire.TransferRequest) (io.ReadCloser, error) {
	return e.transport.OpenTransfer(e.ctx, source, request)
}

func (e processEnvironment) SetExitNotice(notice *wire.ExitNotice) {
	if e.cancelExitChannels != nil {
		e.cancelExitChannels()
	}
	var ctx context.Context
	ctx, e.cancelExitChannels = context.WithCancel(e.ctx)
	e.goroutines.Go(func() {
		e.transport.RunExitChannels(ctx, notice.Incarnation, func(message *wire.ExitMessage, socket syscall.Conn) {
			if err := e.witness.RegisterExitMessage(ctx, message, socket); err != nil {
				e.logger.Debug("cannot register an exit message with the witness", "peer", message.Node, "error", err)
			}
		})
	})
}
