package metrics

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	pb "polaris.example/grantd/api/grantdv1"
)

// collectProof sends the gauges that describe proof, which may be nil.
func collectProof(proof *pb.ProofStatus, send func(name, help string, _ prometheus.ValueType, value float64, _ prometheus.Labels)) {
	if proof == nil {
		return
	}
	send("proof", "1 for the proof that checks get at present.",
		prometheus.GaugeValue, 1, prometheus.Labels{"kind": strings.ToLower(proof.GetKind().String())})
	send("confirmers_required", "The setting confirmer_count.", prometheus.GaugeValue, float64(proof.GetConfirmerCount()), nil)
	send("confirmers_live", "Other zones of the site with a replica that confirms in time.",
		prometheus.GaugeValue, float64(proof.GetLiveConfirmerCount()), nil)
	for _, confirmer := range proof.GetConfirmers() {
		if roundTrip := confirmer.GetRoundTrip(); roundTrip != nil {
			send("confirmer_round_trip_seconds", "The smoothed time that the node takes to confirm; absent while it is not connected.",
				prometheus.GaugeValue, roundTrip.AsDuration().Seconds(), prometheus.Labels{"node": confirmer.GetNode()})
		}
	}
}
