//go:build integration

package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/sublease"
)

var agentJitter = flag.Duration("agent-jitter", 0, "the most that the network adds to a message in TestDeadAgentsAddNothingToAWrite")

// measureWrites returns the p99 of 200 writes a second, in simulated time, and logs the share of local answers at the first agent.
func measureWrites(s scenario, name string) time.Duration {
	const duration = 4 * time.Second
	var latencies []time.Duration
	for offset := time.Duration(0); offset < duration; offset += 5 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			start, query := s.now, model.Query{Subject: fmt.Sprint("user:", s.now), Action: action, Resource: "db/other"}
			write := newGrantWrite(s.newOperationID(), query, time.Hour)
			s.clients.sendWrite(s.drawMachine(), adminSubject, write, func(*pb.WriteResult, *apierror.Error) {
				latencies = append(latencies, s.now-start)
			})
		})
	}
	previousCount := s.counts["agent: answers NO_GRANT"]
	if len(s.agents) > 0 {
		s.streamLocalChecks(s.agents[0], duration)
	}
	s.runFor(duration + time.Second)
	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100]
	s.t.Logf("%s: write p50 %v, p99 %v; %d of %d checks local", name, latencies[len(latencies)/2], p99,
		s.counts["agent: answers NO_GRANT"]-previousCount, duration.Milliseconds())
	return p99
}

func TestDeadAgentsAddNothingToAWrite(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	withoutAgents := measureWrites(s, "no agents")
	for _, m := range slices.Concat(s.machines, s.machines) {
		s.requireAgent(m.name, "**").extraDelay = *agentJitter
	}
	s.runFor(2 * time.Second)
	withAgents := measureWrites(s, "healthy agents")
	for number, a := range s.agents[1:5] {
		s.scheduleEvent(time.Duration(number)*time.Second, func() { a.isPaused = true })
	}
	if worst := max(withAgents, measureWrites(s, "an agent stops each second")); worst > withoutAgents+sublease.MaxDuration+sublease.Interval {
		t.Errorf("the write p99 is %v with agents and %v without, expected a difference of about %v", worst, withoutAgents, sublease.MaxDuration)
	}
}
