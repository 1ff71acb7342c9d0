package metrics

import (
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"google.golang.org/protobuf/proto"
)

// Families is the result of a scrape.
type Families = []*dto.MetricFamily

// GatherAdditive returns the metrics that a parent process can add to its own.
func (m *Registry) GatherAdditive() (Families, error) {
	families, err := m.registry.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		return !strings.HasPrefix(family.GetName(), "grantd_") && family.GetName() != "process_cpu_seconds_total"
	}), err
}

// SetChildProcess adds the result of gatherChild to each scrape. It must precede the first.
func (m *Registry) SetChildProcess(gatherChild func() Families) { m.gatherChild = gatherChild }

// Gather implements prometheus.Gatherer.
func (m *Registry) Gather() (Families, error) {
	families, err := m.registry.Gather()
	if m.gatherChild != nil {
		families = AddFamilies(families, m.gatherChild())
	}
	return families, err
}

// AddFamilies adds each counter, gauge and histogram of addends to the one in sums with the same name and labels.
func AddFamilies(sums, addends Families) Families {
	for _, addend := range addends {
		index := slices.IndexFunc(sums, func(sum *dto.MetricFamily) bool { return sum.GetName() == addend.GetName() })
		if index < 0 {
			sums = append(sums, proto.CloneOf(addend))
			continue
		}
		for _, metric := range addend.GetMetric() {
			addMetric(sums[index], metric)
		}
	}
	return sums
}

func addMetric(family *dto.MetricFamily, addend *dto.Metric) {
	index := slices.IndexFunc(family.Metric, func(sum *dto.Metric) bool {
		return slices.EqualFunc(sum.GetLabel(), addend.GetLabel(), func(a, b *dto.LabelPair) bool { return proto.Equal(a, b) })
	})
	if index < 0 {
		family.Metric = append(family.Metric, proto.CloneOf(addend))
		return
	}
	switch sum := family.Metric[index]; {
	case sum.Counter != nil:
		*sum.Counter.Value += addend.GetCounter().GetValue()
	case sum.Gauge != nil:
		*sum.Gauge.Value += addend.GetGauge().GetValue()
	case sum.Histogram != nil:
		*sum.Histogram.SampleCount += addend.GetHistogram().GetSampleCount()
		*sum.Histogram.SampleSum += addend.GetHistogram().GetSampleSum()
		for position, bucket := range addend.GetHistogram().GetBucket() {
			*sum.Histogram.Bucket[position].CumulativeCount += bucket.GetCumulativeCount()
		}
	}
}
