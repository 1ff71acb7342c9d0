package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"polaris.example/grantd/internal/dev/devcluster"
)

// Lifetime is one class of the validity that grants are issued with.
type Lifetime struct {
	Share    float64
	Duration time.Duration
	// IsJob makes the grant a delegation to a subject that holds nothing else. It is checked straight after its acknowledgement.
	IsJob bool
}

// Workload describes data and traffic. Start from NewWorkload.
type Workload struct {
	Name string
	// GrantCount is the number of live grants at the start.
	GrantCount int
	// GrantsPerSubject is GrantCount divided by the number of long-lived subjects.
	GrantsPerSubject float64
	// GroupCount, if positive, makes the grants use that many nested groups, action sets and wildcards.
	GroupCount int
	Lifetimes  []Lifetime
	// LoadBatchCount is the number of batches that all generators together have in flight while they load the grants.
	LoadBatchCount int
	// Duration is the measured time, which follows WarmUp. In a workload with steps it is that of one step.
	Duration, WarmUp time.Duration
	// WriteCostDuration, if positive, is how long a load of writes alone follows the measurement of a cluster.
	WriteCostDuration time.Duration
	// CheckRate and WriteRate are per second, over all sites.
	CheckRate, WriteRate float64
	// PeakCheckFactor and PeakWriteFactor, if positive, multiply those rates during the peaks of a trafficSchedule.
	PeakCheckFactor, PeakWriteFactor float64
	// SiteShares holds each site's fraction of the rates. The default is its fraction of the replicas.
	SiteShares map[string]float64
	// ContendedShare is the fraction of checks aimed at a write in flight.
	ContendedShare float64
	// BusyKeyCount keys are granted and revoked in turn. If it is positive, the contended checks go to
	// these keys, and each new grant is also checked at another site straight after its acknowledgement.
	BusyKeyCount int
	// FaultNames selects the faults to inject, in order, from ListFaultNames.
	FaultNames []string
	// FaultSite, if set, replaces the leader's site in the faults of a whole site.
	FaultSite string
	// DescendantCount is the number of delegations that one revoke of the fault mass-endings ends.
	DescendantCount int
	// ScenarioNames selects from ListScenarioNames for the workload Noisy. The default is all.
	ScenarioNames []string
	// StormRate is the rate of extra grants that are issued in one window and expire in a later one.
	StormRate float64
	// CascadeRate and BurstRate are the extra revokes of delegable grants and the extra checks, per second, of the workload StormOutage.
	CascadeRate, BurstRate float64

	Interface Interface
	// ConnectionCount is the number of connections for checks, over all sites.
	ConnectionCount int
	// HostCount, if positive, replaces ConnectionCount. Each site has an equal part of the hosts, and each host is one client.
	HostCount int
	// BusyHostShare, if positive, is the fraction of the clients that send half of the checks.
	BusyHostShare float64
	// QuorumShare is the fraction of checks with CONSISTENCY_QUORUM.
	QuorumShare float64
	// HasConditions puts a condition on every grant, and a context in every check.
	HasConditions bool
	// DenyRuleCount is the number of deny rules. They cover checked paths, but no checked action.
	DenyRuleCount int
	Seed          uint64
}

// The names of the workloads.
const (
	Polaris     = "polaris"
	PolarisVM   = "polaris-vm"
	Global      = "global"
	Hot         = "hot"
	Teams       = "teams"
	Storm       = "storm"
	StormOutage = "storm-outage"
	Failover    = "failover"
	Polaris10x  = "polaris-10x"
	Saturation  = "saturation"
	Curve       = "curve"
	Overload    = "overload"
	Operations  = "operations"
	Noisy       = "noisy"
)

// WorkloadNames lists the arguments of NewWorkload.
var WorkloadNames = []string{
	Polaris, PolarisVM, Global, Hot, Teams, Storm, StormOutage, Failover, Polaris10x, Saturation, Curve, Overload, Noisy, Operations,
}

const (
	stormRate = 200_000.0 / 60

	// maxGrantCount keeps grant numbers within 32 bits.
	maxGrantCount = 1 << 30
	maxDuration   = 24 * time.Hour
	maxRate       = 1e8
	maxHostCount  = 1_000_000
	maxScale      = 100
)

// NewWorkload returns a named workload at full size.
func NewWorkload(name string) (Workload, error) {
	w := Workload{
		Name:       name,
		GrantCount: 3_000_000, GrantsPerSubject: 3_000_000.0 / 128_000,
		Lifetimes: []Lifetime{
			{Share: 0.7, Duration: 15 * time.Minute}, {Share: 0.2, Duration: time.Hour},
			{Share: 0.094, Duration: 12 * time.Hour}, {Share: 0.006, Duration: 7 * 24 * time.Hour},
		},
		Duration: time.Minute, WarmUp: 2 * time.Second,
		CheckRate: 40_000, WriteRate: 400, ContendedShare: 0.002,
		Interface: InterfaceSDK, ConnectionCount: 5000, Seed: 1, LoadBatchCount: loadConcurrency,
	}
	switch name {
	case Polaris:
	case PolarisVM:
		w.Duration, w.WriteCostDuration = 4*time.Minute, 10*time.Second
	case Global:
		w.setGlobalParameters()
	case Hot:
		w.BusyKeyCount, w.ContendedShare = 300, 0.05
	case Teams:
		w.GroupCount, w.WriteRate = 20_000, 420
	case Storm:
		w.Duration, w.StormRate = 4*time.Minute, stormRate
	case StormOutage:
		w.Duration, w.StormRate = 4*time.Minute, stormRate
		w.CheckRate, w.BurstRate = 60_000, 40_000
		w.CascadeRate, w.FaultNames = 300, []string{"power-off-site"}
	case Failover:
		w.Duration, w.FaultNames = 5*time.Minute, FailoverFaultNames
	case Polaris10x:
		w.GrantCount, w.CheckRate, w.WriteRate = 30_000_000, 400_000, 4000
	case Saturation, Overload:
		// An empty Interface selects all, and CheckRate is that of the first step.
		w.Duration, w.WarmUp, w.Interface, w.CheckRate, w.ConnectionCount = 2*time.Second, 500*time.Millisecond, "", 10_000, 16
	case Curve:
		w.Duration, w.CheckRate, w.ConnectionCount = 10*time.Second, 5000, 50
	case Noisy:
		w.Duration, w.ConnectionCount = 10*time.Second, 500
	case Operations:
		// The rates are those of the background load, whose writes keep some log entries unreleased at all times.
		w.CheckRate, w.ConnectionCount = 1000, 16
	default:
		return w, fmt.Errorf("workload %q is unknown: expected one of %q", name, WorkloadNames)
	}
	return w, nil
}

// Validate names the first parameter that is out of range.
func (w *Workload) Validate() error {
	switch {
	case w.GrantCount < 1 || w.GrantCount > maxGrantCount:
		return fmt.Errorf("grant count %d is out of range: expected 1 to %d", w.GrantCount, maxGrantCount)
	case w.GroupCount < 0 || w.GroupCount > w.GrantCount:
		return fmt.Errorf("group count %d is out of range: expected 0 to the grant count %d", w.GroupCount, w.GrantCount)
	case w.Duration <= 0 || w.Duration > maxDuration:
		return fmt.Errorf("duration %s is out of range: expected a positive value up to %s", w.Duration, maxDuration)
	case w.WriteCostDuration < 0 || w.WriteCostDuration > maxDuration:
		return fmt.Errorf("write cost duration %s is out of range: expected 0s to %s", w.WriteCostDuration, maxDuration)
	case !(w.CheckRate > 0 && w.CheckRate <= maxRate):
		return fmt.Errorf("check rate %v is out of range: expected a positive value up to %v", w.CheckRate, maxRate)
	case !(w.WriteRate >= 0 && w.WriteRate <= maxRate) || w.getCapacity() > maxGrantCount:
		return fmt.Errorf("write rate %v is out of range: expected 0 or more, and at most %d grants in all", w.WriteRate, maxGrantCount)
	case !(w.BurstRate >= 0 && w.BurstRate <= maxRate) || w.BurstRate > 0 && w.Name != StormOutage:
		return fmt.Errorf("burst rate %v is out of range: expected the workload %s and 0 to %v", w.BurstRate, StormOutage, maxRate)
	case w.Name == StormOutage && len(w.FaultNames) != 1:
		return fmt.Errorf("faults %q do not fit the workload %s: expected one", w.FaultNames, StormOutage)
	case w.FaultSite != "" && !slices.Contains(devcluster.Sites, w.FaultSite):
		return fmt.Errorf("fault site %q is unknown: expected one of %q", w.FaultSite, devcluster.Sites)
	case w.HostCount < 0 || w.HostCount > maxHostCount:
		return fmt.Errorf("host count %d is out of range: expected 0 to %d", w.HostCount, maxHostCount)
	case w.ConnectionCount < 1:
		return fmt.Errorf("connection count %d is out of range: expected 1 or more", w.ConnectionCount)
	}
	if err := w.validateFaultNames(); err != nil {
		return err
	}
	for _, name := range w.ScenarioNames {
		if w.Name != Noisy || !slices.Contains(ListScenarioNames(), name) {
			return fmt.Errorf("scenario %q is unknown: expected the workload %s and one of %q", name, Noisy, ListScenarioNames())
		}
	}
	switch w.Interface {
	case InterfaceSDK, InterfaceGRPC, InterfaceJSON, InterfaceBatch, InterfaceInProcess:
	default:
		if w.Interface != "" || !w.HasSaturationSearch() {
			return fmt.Errorf("interface %q is unknown: expected sdk, grpc, json, batch or in-process", w.Interface)
		}
	}
	return nil
}

// HasSaturationSearch reports whether the workload loads a single replica in steps of rising rate.
func (w *Workload) HasSaturationSearch() bool { return w.Name == Saturation || w.Name == Overload }

func (w *Workload) listInterfaces() []Interface {
	if w.Interface == "" {
		return saturationInterfaces
	}
	return []Interface{w.Interface}
}

// listTotals returns the parameters that are proportional to the size of the workload, and that generators divide between them.
func (w *Workload) listTotals() (counts []*int, rates []*float64) {
	return []*int{&w.GrantCount, &w.GroupCount, &w.ConnectionCount, &w.HostCount, &w.BusyKeyCount},
		[]*float64{&w.CheckRate, &w.WriteRate, &w.StormRate, &w.CascadeRate, &w.BurstRate}
}

// ScaleSize multiplies the grants, the rates and the hosts by scale. A positive count stays positive.
func (w *Workload) ScaleSize(scale float64) error {
	if !(scale > 0 && scale <= maxScale) {
		return fmt.Errorf("scale %v is out of range: expected a positive value up to %d", scale, maxScale)
	}
	counts, rates := w.listTotals()
	for _, count := range append(counts, &w.DescendantCount) {
		*count = scaleCount(*count, scale)
	}
	for _, rate := range rates {
		*rate *= scale
	}
	return nil
}

func scaleCount(count int, scale float64) int {
	return max(min(count, 1), int(math.Round(float64(count)*scale)))
}

// getShard returns one of count equal parts of the workload.
func (w *Workload) getShard(index, count int) Workload {
	shard := *w
	totals, rates := shard.listTotals()
	for _, total := range totals {
		*total = (*total + index) / count
	}
	for _, rate := range rates {
		*rate /= float64(count)
	}
	if index > 0 {
		shard.DescendantCount = 0
	}
	shard.Seed = w.Seed*maxShardCount + uint64(index)
	return shard
}

// getCapacity bounds the number of grants that a run creates, with slack for Poisson noise.
func (w *Workload) getCapacity() int {
	seconds := (w.WarmUp + w.Duration + w.WriteCostDuration).Seconds()
	extraCount := w.StormRate * w.getStormSchedule().length.Seconds()
	switch w.Name {
	case Global:
		// Jobs skip the numbers of parents.
		seconds *= max(1, w.PeakWriteFactor)
		extraCount = float64(w.GrantCount/familySize + w.getMassExpiryCount() + w.DescendantCount)
	case Curve:
		seconds *= curveStepCount
	case Noisy:
		seconds *= maxNoisyPhaseCount
	case Saturation:
		seconds *= maxStepCount * float64(len(saturationInterfaces))
	case Overload:
		seconds *= (maxStepCount + 2*overloadStepCount) * float64(len(saturationInterfaces)+1)
		extraCount = (overloadFactor + recoveryFactor) * maxWriteCapacity * overloadStepCount * w.Duration.Seconds()
	}
	return w.GrantCount + int(1.1*(w.WriteRate*seconds+extraCount)) + 1000
}

func (w *Workload) drawLifetime(random *rand.Rand) Lifetime {
	return w.drawWeightedLifetime(random, func(l Lifetime) float64 { return l.Share })
}

// drawRemainingLifetime samples the steady state: a class is live in proportion to
// its share times its duration, and a live grant's age is uniform. Preloaded grants
// therefore expire at the rate at which a long-running cluster would issue them.
func (w *Workload) drawRemainingLifetime(random *rand.Rand) Lifetime {
	lifetime := w.drawWeightedLifetime(random, func(l Lifetime) float64 { return l.Share * l.Duration.Seconds() })
	lifetime.Duration = 1 + time.Duration(random.Int64N(int64(lifetime.Duration)))
	return lifetime
}

func (w *Workload) drawWeightedLifetime(random *rand.Rand, getWeight func(Lifetime) float64) Lifetime {
	var total float64
	for _, lifetime := range w.Lifetimes {
		total += getWeight(lifetime)
	}
	remaining := random.Float64() * total
	for _, lifetime := range w.Lifetimes {
		if remaining -= getWeight(lifetime); remaining < 0 {
			return lifetime
		}
	}
	return w.Lifetimes[0]
}
