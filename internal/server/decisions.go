package server

import (
	"github.com/prometheus/client_golang/prometheus"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/decisionlog"
	"polaris.example/grantd/internal/replica"
)

// recordChecks counts and logs the checks of batch, which are about to be answered.
func (s *Server) recordChecks(batch *replica.CheckBatch) {
	s.metrics.countChecks(batch.Checks)
	if s.decisions == nil {
		return
	}
	s.decisions.AddDecisions(len(batch.Checks), func(position int) decisionlog.Decision {
		check := &batch.Checks[position]
		decision := decisionlog.Decision{Caller: batch.Caller.GetSubject(), Query: check.Query}
		if check.Err != nil {
			decision.Reason = check.Err.Reason
		} else {
			decision.Reason, decision.GrantID = pb.Reason_name[int32(check.Decision.Reason)], check.Decision.GrantID
			decision.Index, decision.Interval = check.Index, check.Interval
		}
		return decision
	})
}

func (s *Server) registerAuditMetrics() {
	s.metrics.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "grantd_watchers", Help: "Open watches."},
		func() float64 { return float64(s.watches.getWatcherCount()) },
	))
	if s.decisions != nil {
		s.metrics.registry.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "grantd_decision_log_dropped_total", Help: "Checks that are missing from the decision log."},
			func() float64 { return float64(s.decisions.GetDroppedCount()) },
		))
	}
}
