//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// These scenarios send calls to a memory image before any node has detected it. The history judges the answers.

// imageRun is a scenario with a grant of productionQuery, and with an exact image of one machine from after that grant.
type imageRun struct {
	scenario
	imageName string
	target    *pb.Grant
	takenAt   time.Duration
	resume    func(advancesClocks bool)
	// delayedLinks keep their messages in delayedMessages until the resume.
	delayedLinks    map[link]bool
	delayedMessages []delayedMessage
	// omitsRoundBarriers makes every voter reply as version 0.4.0 does.
	omitsRoundBarriers bool
}

type delayedMessage struct {
	path     link
	envelope *wire.Envelope
	sentAt   time.Duration
}

// startImageRun calls prepare right before it takes the image.
func startImageRun(t *testing.T, options Options, imageName string, prepare func(scenario)) *imageRun {
	r := &imageRun{imageName: imageName, delayedLinks: map[link]bool{}}
	options.RetainLog = true
	r.scenario, r.resume = takeExactImage(t, options, func(s scenario) *machine {
		r.target = s.requireGrant(s.machines[0], time.Hour)
		s.runFor(time.Second)
		prepare(s)
		return s.getMachine(imageName)
	})
	r.takenAt = r.now
	r.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if reply := envelope.GetLeaseReply(); reply != nil && r.omitsRoundBarriers {
			reply.RoundBarrierIndex = 0
		}
		if r.delayedLinks[path] {
			r.delayedMessages = append(r.delayedMessages, delayedMessage{path, envelope, r.now})
		}
		return r.delayedLinks[path]
	}
	return r
}

func (r *imageRun) listPeers() []*machine { return r.getOthers(r.getMachine(r.imageName)) }

// resumeUnderLoad resumes the image, and sends it checks and reads. Each delayed message is late by the age of the image.
func (r *imageRun) resumeUnderLoad(advancesClocks bool, modes ...checkMode) {
	original := r.getMachine(r.imageName).process
	r.resume(advancesClocks)
	image := r.getMachine(r.imageName)
	if !advancesClocks {
		image.setWitnessFault(witness.Fault{Offset: r.takenAt - r.now})
	}
	for _, message := range r.delayedMessages {
		r.network.deliverInOrder(message.path, message.envelope, message.sentAt-r.takenAt)
	}
	clear(r.delayedLinks)
	for _, a := range r.agents {
		if a.isCutOff && a.stream != nil && a.stream.parent == original {
			a.continueStreamWithImage(image.process)
		}
		a.isCutOff = false
		r.streamLocalChecks(a, 200*time.Millisecond)
	}
	r.streamChecks([]*machine{image}, 200*time.Millisecond, ignoreCheck, modes...)
	if r.options.MayFreeze {
		r.clients.readGrant(image, r.target.GrantId, func(bool) {})
	}
	r.runFor(400 * time.Millisecond)
}

// continueStreamWithImage replaces the stream of an agent that has been cut off since the image with the image's copy of it.
func (a *agent) continueStreamWithImage(image *process) {
	for _, stream := range image.feeds {
		if stream.agent.name != a.name {
			continue
		}
		stream.agent, a.stream = a, stream
		for _, queue := range []*orderedQueue{&stream.toAgent, &stream.toParent} {
			if len(queue.deliveries) > 0 {
				a.cluster.scheduleEvent(0, func() { stream.deliverMessage(queue) })
			}
		}
	}
}

// Only the leader receives the report of c1, and derives the release from it. The image then reaches every voter but the leader.
func TestQuorumRoundCoversAReportThatAnImageHasForgotten(t *testing.T) {
	for name, test := range map[string]struct{ mayFreeze, omitsRoundBarriers bool }{
		"may-freeze": {true, false}, "beside version 0.4.0": {true, true}, "continuous": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
				r := startImageRun(t, Options{Seed: seed, MayFreeze: test.mayFreeze}, "c1", func(scenario) {})
				r.omitsRoundBarriers = test.omitsRoundBarriers
				original, leader := r.getMachine("c1"), r.getLeader()
				r.network.blockTraffic([]*machine{original}, r.getOthers(leader, original))
				r.requireRevoke(leader, r.target)
				r.network.healPartitions()
				r.network.partitionMachines([]*machine{original}, []*machine{leader})
				original.process.paused = true
				r.runFor(40 * time.Millisecond)
				r.resumeUnderLoad(true, modeQuorum)
			})
		})
	}
}

// The replies to the rounds of c1 arrive only after the image has sent rounds with the same numbers.
func TestImageCountsNoReplyToARoundThatItHasForgotten(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := startImageRun(t, Options{Seed: seed, MayFreeze: true}, "c1", func(scenario) {})
			for _, peer := range r.listPeers() {
				r.delayedLinks[link{peer.name, "c1"}] = true
			}
			r.runFor(200 * time.Millisecond)
			r.network.blockTraffic(r.getMachines("c1"), r.listPeers())
			r.requireRevoke(r.getLeader(), r.target)
			r.resumeUnderLoad(false)
		})
	}
}

// The agent notices nothing but a short silence of its parent, whose image has forgotten the report of a revoke.
func TestResumableParentGrantsNoSublease(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		r := startImageRun(t, Options{Seed: seed, MayFreeze: true}, "c1", func(s scenario) {
			a := s.addAgent("c", "**")
			s.runFor(2 * time.Second)
			a.isCutOff = true
		})
		r.requireRevoke(r.getLeader(), r.target)
		r.network.partitionMachines(r.getMachines("c1"), r.listPeers())
		r.runFor(40 * time.Millisecond)
		r.resumeUnderLoad(true)
		r.expectForward(r.agents[0], productionQuery, mirror.CauseNoSnapshot)
	})
}

// drawLinkFaults cuts, delays or repairs each direction of each link of the image's machine. A delay lasts until the resume.
func (r *imageRun) drawLinkFaults(mayDelay bool) {
	r.network.healPartitions()
	if r.drawChance(0.3) {
		// Independent draws rarely leave the machine replicating while most voters miss its reports.
		r.network.blockTraffic(r.getMachines(r.imageName), slices.DeleteFunc(r.listPeers(), (*machine).isLeader))
		r.recordEvent("fault: only the leader hears", r.imageName)
		return
	}
	for _, isInbound := range []bool{false, true} {
		faultShare, isDelay := drawElement(r.cluster, []float64{0, 0.3, 0.7, 1}), mayDelay && r.drawChance(0.5)
		for _, peer := range r.listPeers() {
			path := link{r.imageName, peer.name}
			if isInbound {
				path = link{peer.name, r.imageName}
			}
			switch {
			case !r.drawChance(faultShare):
			case isDelay:
				r.delayedLinks[path] = true
				r.recordEvent("fault: one direction of a link delayed", path)
			default:
				r.network.blocked[path] = true
				r.recordEvent("fault: one direction of a link cut", path)
			}
		}
	}
}

// hideImage cuts the image's machine off from each peer that has heard it, and repairs its other links.
func (r *imageRun) hideImage() {
	informedPeers := slices.DeleteFunc(r.listPeers(), func(peer *machine) bool {
		path := link{r.imageName, peer.name}
		return r.network.blocked[path] || r.delayedLinks[path]
	})
	r.network.healPartitions()
	r.network.partitionMachines(r.getMachines(r.imageName), informedPeers)
}

// TestImageLinkSeeds revokes a grant between an image and its resume, beside agents, while single links of that machine are cut or delayed.
func TestImageLinkSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := Options{Seed: seed, MayFreeze: true, CheckReplicaCount: int(seed % 7 / 5)}
			imageName := nodeNames[seed%uint64(voterCount+options.CheckReplicaCount)]
			if seed%4 == 0 {
				// These machines still grant subleases.
				options.VMClockNodes = slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool { return name == imageName })
			}
			var load *workload
			r := startImageRun(t, options, imageName, func(s scenario) {
				s.addRandomAgents()
				load = startWorkload(s.cluster)
				s.runFor(s.drawDuration(time.Second, 2*time.Second))
				for _, a := range s.agents {
					a.isCutOff = s.drawChance(0.5)
				}
			})
			r.omitsRoundBarriers = r.drawChance(0.2)
			for range r.random.IntN(2) {
				r.drawLinkFaults(true)
				r.runFor(r.drawDuration(0, 300*time.Millisecond))
			}
			r.drawLinkFaults(true)
			isAnswered, revoke := false, newRevokeWrite(r.newOperationID(), r.target.GrantId)
			r.clients.sendWrite(drawElement(r.cluster, r.listPeers()), adminSubject, revoke, func(*pb.WriteResult, *apierror.Error) {
				isAnswered = true
			})
			r.runUntil(2*time.Second, func() bool { return isAnswered })
			if r.drawChance(0.6) {
				r.hideImage()
			} else {
				r.drawLinkFaults(false)
			}
			// The machine is stopped while the hypervisor loads the image.
			r.getMachine(imageName).process.paused = true
			r.runFor(r.drawDuration(0, drainDuration))
			r.resumeUnderLoad(r.drawChance(0.5))

			r.network.healPartitions()
			r.getMachine(imageName).repairClocks()
			r.runOperator()
			r.runFor(failoverTimeout)
			r.requireReady(r.machines...)
			r.runFor(failoverTimeout)
			r.verifyService(r.machines)
			load.finishLoad(r.machines[0])
		})
	}
}
