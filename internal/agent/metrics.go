package agent

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"polaris.example/grantd/internal/pki"
)

var (
	checksDescription = prometheus.NewDesc("grantd_agent_checks_total",
		"Valid checks by where they were decided: local or forwarded.", []string{"route"}, nil)
	forwardsDescription = prometheus.NewDesc("grantd_agent_forwarded_checks_total",
		"Checks that were forwarded to a replica, by the reason for which the agent could not decide them.", []string{"reason"}, nil)
)

// routeCounters counts the local and the forwarded checks. It is a prometheus.Collector.
type routeCounters struct {
	localCount atomic.Uint64
	// forwardsByReason maps a string to an *atomic.Uint64.
	forwardsByReason sync.Map
	// countForward is a field, because a method value would be allocated for each batch.
	countForward func(reason string)
}

func newRouteCounters() *routeCounters {
	c := &routeCounters{}
	c.countForward = func(reason string) { c.getForwardCounter(reason).Add(1) }
	return c
}

func (c *routeCounters) getForwardCounter(reason string) *atomic.Uint64 {
	counter, exists := c.forwardsByReason.Load(reason)
	if !exists {
		counter, _ = c.forwardsByReason.LoadOrStore(reason, new(atomic.Uint64))
	}
	return counter.(*atomic.Uint64)
}

func (c *routeCounters) getForwardCounts() map[string]uint64 {
	countsByReason := map[string]uint64{}
	for reason, counter := range c.forwardsByReason.Range {
		countsByReason[reason.(string)] = counter.(*atomic.Uint64).Load()
	}
	return countsByReason
}

func (*routeCounters) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- checksDescription
	descriptions <- forwardsDescription
}

func (c *routeCounters) Collect(metrics chan<- prometheus.Metric) {
	var forwardedCount uint64
	for reason, count := range c.getForwardCounts() {
		forwardedCount += count
		metrics <- prometheus.MustNewConstMetric(forwardsDescription, prometheus.CounterValue, float64(count), reason)
	}
	metrics <- prometheus.MustNewConstMetric(checksDescription, prometheus.CounterValue, float64(forwardedCount), "forwarded")
	metrics <- prometheus.MustNewConstMetric(checksDescription, prometheus.CounterValue, float64(c.localCount.Load()), "local")
}

// readExpiryTime returns the Unix time at which the first certificate of certFile expires, or 0 if the file has none.
func readExpiryTime(certFile string) float64 {
	certificates, err := pki.LoadCertificates(certFile)
	if err != nil || len(certificates) == 0 {
		return 0
	}
	return float64(certificates[0].NotAfter.Unix())
}
