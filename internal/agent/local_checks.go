package agent

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"polaris.example/grantd/internal/agent/local"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/server/metrics"
)

// LocalDecider answers the checks of a scope without the network.
type LocalDecider struct {
	*local.Decider
	delays prometheus.Histogram
}

// StartLocalDecider is local.Start with the agent's metrics.
func StartLocalDecider(options local.Options) (*LocalDecider, error) {
	delays := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "grantd_agent_sublease_delay_seconds", Help: "How much of each sublease was spent when it arrived.",
		Buckets: []float64{0.001, 0.002, 0.005, 0.01, 0.015, 0.02, 0.025, 0.03, 0.04, 0.06, 0.1},
	})
	options.ObserveDelay = func(delay time.Duration) { delays.Observe(delay.Seconds()) }
	decider, err := local.Start(options)
	if err != nil {
		return nil, err
	}
	return &LocalDecider{Decider: decider, delays: delays}, nil
}

func (d *LocalDecider) addMetrics(registry *metrics.Registry) {
	registry.AddCollector(d.delays)
	registry.AddGauge("grantd_agent_scope_ready", "1 if the agent can answer the checks of its scope locally.", func() float64 {
		if d.GetStatus().Err != nil {
			return 0
		}
		return 1
	})
	registry.AddGauge("grantd_agent_scope_grants", "Grants and memberships in the agent's memory.",
		func() float64 { return float64(d.GetStatus().GrantCount) })
	registry.AddCounter("grantd_agent_feed_streams_total", "Streams that the agent has opened to a parent.",
		func() float64 { return float64(d.GetStatus().StreamCount) })
	registry.AddCounter("grantd_agent_snapshots_total", "Snapshots of the scope that the agent has started to receive.",
		func() float64 { return float64(d.GetStatus().SnapshotCount) })
}

// tryChecks decides the undecided checks that it can prove, and calls countForward for each of the others.
func (d *LocalDecider) tryChecks(checks []protocol.Check, countForward func(reason string)) {
	var storage [model.QueryGroupSize]*protocol.Check
	group := storage[:0]
	for position := range checks {
		switch check := &checks[position]; {
		case check.Decided:
		case check.Quorum:
			countForward(string(mirror.CauseQuorum))
		default:
			if group = append(group, check); len(group) == model.QueryGroupSize {
				d.tryGroup(group, countForward)
				group = group[:0]
			}
		}
	}
	if len(group) > 0 {
		d.tryGroup(group, countForward)
	}
}

func (d *LocalDecider) tryGroup(group []*protocol.Check, countForward func(reason string)) {
	var queries [model.QueryGroupSize]model.Query
	var decisions [model.QueryGroupSize]model.Decision
	var causes [model.QueryGroupSize]mirror.Cause
	for position, check := range group {
		queries[position] = check.Query
	}
	proof := d.DecideQueries(queries[:len(group)], decisions[:len(group)], causes[:len(group)])
	for position, check := range group {
		if causes[position] != mirror.CauseNone {
			countForward(string(causes[position]))
			continue
		}
		check.Decided, check.Decision, check.Index, check.Interval = true, decisions[position], proof.ReleasedIndex, proof.Interval
	}
}
