package bench

import "time"

const mebibyte = 1 << 20

// Measurement is the outcome of one load. Each latency at the top level is that of the worst site.
// Every check counts in the check latencies and the failures. The classes of checks are reported in addition.
type Measurement struct {
	// StartTime is the wall time of second 0 of the series.
	StartTime       time.Time `json:"start_time"`
	DurationSeconds float64   `json:"duration_seconds"`
	// ChecksPerSecond and WritesPerSecond leave out failed calls.
	ChecksPerSecond  float64      `json:"checks_per_second"`
	WritesPerSecond  float64      `json:"writes_per_second"`
	CheckP50         Milliseconds `json:"check_p50_ms"`
	CheckP99         Milliseconds `json:"check_p99_ms"`
	CheckP999        Milliseconds `json:"check_p999_ms"`
	WorstSecondP99   Milliseconds `json:"worst_second_p99_ms"`
	ContendedP99     Milliseconds `json:"contended_check_p99_ms"`
	UncontendedP99   Milliseconds `json:"uncontended_check_p99_ms"`
	UncontendedP999  Milliseconds `json:"uncontended_check_p999_ms"`
	AfterAckP99      Milliseconds `json:"after_ack_check_p99_ms"`
	GrantP99         Milliseconds `json:"grant_p99_ms"`
	RevokeP99        Milliseconds `json:"revoke_p99_ms"`
	RevokeMax        Milliseconds `json:"revoke_max_ms"`
	LongestOutage    Milliseconds `json:"longest_outage_ms"`
	CheckCount       uint64       `json:"check_count"`
	FailedCheckCount uint64       `json:"failed_check_count"`
	FailedWriteCount uint64       `json:"failed_write_count"`
	// NoDeadlineP50 and NoDeadlineP99 count an answer after 200 ms at its latency instead of as failed.
	NoDeadlineP50 Milliseconds `json:"no_deadline_check_p50_ms"`
	NoDeadlineP99 Milliseconds `json:"no_deadline_check_p99_ms"`
	// FailureCounts is keyed by call and reason. "check LATE" is an answer after 200 ms.
	FailureCounts  map[string]uint64 `json:"failure_counts"`
	DeniedShare    float64           `json:"denied_share"`
	ContendedShare float64           `json:"contended_share"`
	// StealShare is the CPU time that the hypervisor withheld from this machine, as a fraction of that and the time it ran.
	StealShare float64 `json:"steal_share"`
	ServerUsage
	Generator GeneratorUsage    `json:"generator"`
	Sites     []SiteMeasurement `json:"sites"`
	// meters and usages have the raw counts of each of Sites.
	meters []*siteMeter
	usages []*siteUsage
}

// ServerUsage is zero for what the target cannot sample.
type ServerUsage struct {
	// LeaseShare and ConfirmedShare are the fractions of decided checks with those proofs. The rest took a quorum round.
	LeaseShare     float64 `json:"lease_share"`
	ConfirmedShare float64 `json:"confirmed_share"`
	// CPUPerCheck divides all CPU time of the servers, including that for writes, by the checks sent.
	CPUPerCheck float64 `json:"cpu_per_check_us"`
	// PeakRSS is that of the largest server since it started.
	PeakRSS float64 `json:"peak_rss_mib"`
}

// GeneratorUsage shows whether the generator limited the measurement.
type GeneratorUsage struct {
	// Lateness is the delay from the scheduled to the actual send, which every check latency includes.
	Lateness  Latency `json:"lateness"`
	CoreCount float64 `json:"busy_core_count"`
	GCCount   uint32  `json:"gc_count"`
	// CPUPerCheck divides all CPU time of the generator, including that for writes, by the checks sent.
	CPUPerCheck float64 `json:"cpu_per_check_us"`
}

// SiteMeasurement is what the clients of one site saw.
type SiteMeasurement struct {
	Site           string       `json:"site"`
	Checks         Latency      `json:"checks"`
	NoDeadline     Latency      `json:"no_deadline_checks"`
	Contended      Latency      `json:"contended_checks"`
	Uncontended    Latency      `json:"uncontended_checks"`
	AfterAck       Latency      `json:"after_ack_checks"`
	Grants         Latency      `json:"grants"`
	Revokes        Latency      `json:"revokes"`
	Retries        Latency      `json:"retries"`
	HostStarts     Latency      `json:"host_starts,omitzero"`
	CascadeRevokes Latency      `json:"cascade_revokes,omitzero"`
	WorstSecondP99 Milliseconds `json:"worst_second_p99_ms"`
	LongestOutage  Milliseconds `json:"longest_outage_ms"`
	ServerUsage
	Series []SecondMeasurement `json:"series"`
}

// SecondMeasurement covers the calls scheduled in one second.
type SecondMeasurement struct {
	Second           int          `json:"second"`
	CheckCount       uint64       `json:"check_count"`
	FailedCheckCount uint64       `json:"failed_check_count"`
	CheckP50         Milliseconds `json:"check_p50_ms"`
	CheckP99         Milliseconds `json:"check_p99_ms"`
	RevokeMax        Milliseconds `json:"revoke_max_ms"`
	RSS              float64      `json:"rss_mib"`
	NoDeadlineP99    Milliseconds `json:"no_deadline_check_p99_ms"`
}

// loadRecord holds the raw counts of one load.
type loadRecord struct {
	window window
	meters []*siteMeter
	usage  usage
}

func (l *loadRecord) summarizeLoad() *Measurement {
	used := l.usage
	m := &Measurement{
		StartTime: time.Unix(0, int64(l.window.start)).UTC(), DurationSeconds: max(used.elapsed, 0).Seconds(),
		FailureCounts: map[string]uint64{}, StealShare: used.stealShare, meters: l.meters,
	}
	var lateness histogram
	var total siteUsage
	var writeCount, deniedCount, contendedCount uint64
	for _, meter := range l.meters {
		servers := used.sites[meter.name]
		site := newSiteMeasurement(meter, servers)
		m.addSite(site)
		m.usages = append(m.usages, servers)
		for _, writes := range []Latency{site.Grants, site.Revokes, site.Retries} {
			writeCount += writes.Count
			m.FailedWriteCount += writes.FailedCount
		}
		for key, count := range meter.getFailureCounts() {
			m.FailureCounts[key.Call+" "+key.Reason] += count
		}
		deniedCount += meter.deniedCount.Load()
		contendedCount += site.Contended.Count
		lateness.addHistogram(&meter.lateness)
		total.CPUTime += servers.CPUTime
		total.LeaseCheckCount += servers.LeaseCheckCount
		total.ConfirmedCheckCount += servers.ConfirmedCheckCount
		total.QuorumCheckCount += servers.QuorumCheckCount
		total.PeakResidentBytes = max(total.PeakResidentBytes, servers.PeakResidentBytes)
	}
	m.ChecksPerSecond = computeRatio(float64(m.CheckCount-m.FailedCheckCount), m.DurationSeconds)
	m.WritesPerSecond = computeRatio(float64(writeCount-m.FailedWriteCount), m.DurationSeconds)
	m.DeniedShare, m.ContendedShare = computeRatio(deniedCount, m.CheckCount), computeRatio(contendedCount, m.CheckCount)
	m.ServerUsage = total.summarizeUsage(m.CheckCount)
	m.Generator = GeneratorUsage{
		lateness.summarizeLatency(),
		computeRatio(used.generatorCPUTime.Seconds(), m.DurationSeconds),
		used.generatorGCCount,
		computeRatio(uint64(used.generatorCPUTime.Microseconds()), m.CheckCount),
	}
	return m
}

func (m *Measurement) addSite(site SiteMeasurement) {
	m.Sites = append(m.Sites, site)
	m.CheckP50, m.CheckP99 = max(m.CheckP50, site.Checks.P50), max(m.CheckP99, site.Checks.P99)
	m.CheckP999, m.UncontendedP999 = max(m.CheckP999, site.Checks.P999), max(m.UncontendedP999, site.Uncontended.P999)
	m.UncontendedP99, m.AfterAckP99 = max(m.UncontendedP99, site.Uncontended.P99), max(m.AfterAckP99, site.AfterAck.P99)
	m.NoDeadlineP50, m.NoDeadlineP99 = max(m.NoDeadlineP50, site.NoDeadline.P50), max(m.NoDeadlineP99, site.NoDeadline.P99)
	m.WorstSecondP99, m.LongestOutage = max(m.WorstSecondP99, site.WorstSecondP99), max(m.LongestOutage, site.LongestOutage)
	m.ContendedP99, m.GrantP99 = max(m.ContendedP99, site.Contended.P99), max(m.GrantP99, site.Grants.P99)
	m.RevokeP99, m.RevokeMax = max(m.RevokeP99, site.Revokes.P99), max(m.RevokeMax, site.Revokes.Max)
	m.CheckCount += site.Checks.Count
	m.FailedCheckCount += site.Checks.FailedCount
}

func newSiteMeasurement(meter *siteMeter, servers *siteUsage) SiteMeasurement {
	site := SiteMeasurement{
		Site: meter.name, Uncontended: meter.classes[uncontendedClass].summarizeLatency(),
		Contended: meter.classes[contendedClass].summarizeLatency(), AfterAck: meter.classes[afterAcknowledgementClass].summarizeLatency(),
		Grants: meter.grants.summarizeLatency(), Retries: meter.retries.summarizeLatency(),
		HostStarts: meter.hostStarts.summarizeLatency(), CascadeRevokes: meter.cascadeRevokes.summarizeLatency(),
		LongestOutage: toMilliseconds(meter.getLongestOutage()),
	}
	total := mergeSeconds(meter.seconds)
	for i := range meter.seconds {
		second := &meter.seconds[i]
		checks := second.checks.summarizeLatency()
		site.WorstSecondP99 = max(site.WorstSecondP99, checks.P99)
		site.Series = append(site.Series, SecondMeasurement{
			i,
			checks.Count,
			checks.FailedCount,
			checks.P50,
			checks.P99,
			second.revokes.summarizeLatency().Max,
			computeRatio(servers.ResidentBytes[i], mebibyte),
			second.summarizeWithoutDeadline().P99,
		})
	}
	site.Checks, site.Revokes = total.checks.summarizeLatency(), total.revokes.summarizeLatency()
	site.NoDeadline = total.summarizeWithoutDeadline()
	site.ServerUsage = servers.summarizeUsage(site.Checks.Count)
	return site
}

func (u *siteUsage) summarizeUsage(checkCount uint64) ServerUsage {
	return ServerUsage{
		LeaseShare:     computeRatio(u.LeaseCheckCount, u.LeaseCheckCount+u.ConfirmedCheckCount+u.QuorumCheckCount),
		ConfirmedShare: computeRatio(u.ConfirmedCheckCount, u.LeaseCheckCount+u.ConfirmedCheckCount+u.QuorumCheckCount),
		CPUPerCheck:    computeRatio(uint64(u.CPUTime.Microseconds()), checkCount),
		PeakRSS:        computeRatio(u.PeakResidentBytes, mebibyte),
	}
}

// computeRatio returns 0 for a zero divisor, because JSON has no NaN.
func computeRatio[T uint64 | float64](dividend, divisor T) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / float64(divisor)
}
