// Package metrics holds the Prometheus metrics of a server.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc/codes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol"
)

// reasonCount is the number of values of pb.Reason.
const reasonCount = int(pb.Reason_CONTEXT_MISSING) + 1

// durationBuckets span a local check and a write across a failure, in seconds.
var durationBuckets = []float64{
	.00001, .000025, .00005, .0001, .00025, .0005, .001, .002, .005, .01, .025, .05, .1, .2, .5, 1, 1.5, 3, 10,
}

// Registry updates shared counters once per call or stream message, never per check.
type Registry struct {
	registry       *prometheus.Registry
	checksByReason [reasonCount]prometheus.Counter
	errors         *prometheus.CounterVec
	writes         *prometheus.CounterVec
	callDurations  *prometheus.HistogramVec
	// gatherChild is nil without a child process.
	gatherChild func() Families
}

// NewRegistry returns the metrics that every server has.
func NewRegistry() *Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.MetricsScheduler)),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	factory := promauto.With(registry)
	m := &Registry{
		registry: registry,
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "grantd_errors_total", Help: "Failed calls, and failed items of streams and write batches.",
		}, []string{"reason"}),
		writes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "grantd_writes_total", Help: "Writes that this replica acknowledged as successful, retries included.",
		}, []string{"operation"}),
		callDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "grantd_call_duration_seconds",
			Help:    "Time from a received request to its response. For CheckStream, per message, to the results that need no wait.",
			Buckets: durationBuckets,
		}, []string{"method"}),
	}
	checks := factory.NewCounterVec(prometheus.CounterOpts{Name: "grantd_checks_total", Help: "Decided checks."}, []string{"reason"})
	for reason := range m.checksByReason {
		m.checksByReason[reason] = checks.WithLabelValues(pb.Reason(reason).String())
	}
	checks.DeleteLabelValues(pb.Reason_REASON_UNSPECIFIED.String())
	return m
}

// NewHandler returns the handler of a scrape.
func (m *Registry) NewHandler() http.Handler {
	return promhttp.HandlerFor(m, promhttp.HandlerOpts{})
}

// CountErrors counts failed calls or items.
func (m *Registry) CountErrors(reason string, count int) {
	m.errors.WithLabelValues(reason).Add(float64(count))
}

// CountChecks counts decided checks by their reason or their error.
func (m *Registry) CountChecks(checks []protocol.Check) {
	var counts [reasonCount]int
	for index := 0; index < len(checks); {
		if err := checks[index].Err; err != nil {
			runLength := countLeadingErrors(checks[index:], err)
			m.CountErrors(err.Reason, runLength)
			index += runLength
		} else {
			counts[checks[index].Decision.Reason]++
			index++
		}
	}
	for reason, count := range counts {
		if count > 0 {
			m.checksByReason[reason].Add(float64(count))
		}
	}
}

func countLeadingErrors(checks []protocol.Check, err *apierror.Error) int {
	count := 0
	for count < len(checks) && checks[count].Err == err {
		count++
	}
	return count
}

// CountWrites counts the writes that succeeded.
func (m *Registry) CountWrites(writes []*pb.Write, results []*pb.WriteResult) {
	for index, write := range writes {
		if results[index].GetError() == nil {
			m.writes.WithLabelValues(writekind.GetKind(write).Name).Inc()
		}
	}
}

// AddGauge exports the result of getValue as a gauge.
func (m *Registry) AddGauge(name, help string, getValue func() float64) {
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
}

// AddCounter exports the result of getValue as a counter.
func (m *Registry) AddCounter(name, help string, getValue func() float64) {
	m.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, getValue))
}

// AddCollector exports the metrics of collector.
func (m *Registry) AddCollector(collector prometheus.Collector) { m.registry.MustRegister(collector) }

// AddStatus exports the status of a replica.
func (m *Registry) AddStatus(getStatus func() *pb.GetStatusResponse) {
	m.registry.MustRegister(statusCollector{getStatus})
}

// GetCallDurations returns the histogram of a method.
func (m *Registry) GetCallDurations(methodName string) prometheus.Observer {
	return m.callDurations.WithLabelValues(methodName)
}

// ReportError counts err, unless the client ended the call, and converts nil to a nil interface.
func (m *Registry) ReportError(err *apierror.Error) error {
	if err == nil {
		return nil
	}
	if err.Code != codes.Canceled {
		m.CountErrors(err.Reason, 1)
	}
	return err
}
