package bench

import (
	"fmt"
	"math"
	"slices"
)

// maxPartCount bounds the generators of one site.
const maxPartCount = 1000

// Part selects one of Count equal parts of a workload, for one of several generators. Number starts at 1. The zero value is no division.
type Part struct{ Number, Count int }

func (w *Workload) validateSites(sites []Site) error {
	for _, site := range sites {
		if w.SiteShares != nil && w.SiteShares[site.Name] == 0 {
			return fmt.Errorf("site %q has no share of the workload %s, whose shares are %v", site.Name, w.Name, w.SiteShares)
		}
	}
	return nil
}

// computeShare returns site's fraction of the weight of sites.
func computeShare(site Site, sites []Site, getWeight func(Site) float64) float64 {
	var total float64
	for _, other := range sites {
		total += getWeight(other)
	}
	return getWeight(site) / total
}

func getReplicaShare(site Site, sites []Site) float64 {
	return computeShare(site, sites, func(s Site) float64 { return float64(s.ReplicaCount) })
}

// getTrafficShare returns site's fraction of the checks and writes of sites.
func (w *Workload) getTrafficShare(site Site, sites []Site) float64 {
	if w.SiteShares == nil {
		return getReplicaShare(site, sites)
	}
	return computeShare(site, sites, func(s Site) float64 { return w.SiteShares[s.Name] })
}

// countHosts returns the number of clients that send site's checks.
func (w *Workload) countHosts(site Site, sites []Site) int {
	if w.HostCount > 0 {
		return scaleCount(w.HostCount, 1/float64(len(sites)))
	}
	return max(1, int(math.Round(float64(w.ConnectionCount)*getReplicaShare(site, sites)))/(site.ReplicaCount+site.StandbyCount))
}

// countConnections returns ConnectionCount, or the number of connections that HostCount hosts open.
func (w *Workload) countConnections(sites []Site) (count int) {
	if w.HostCount == 0 {
		return w.ConnectionCount
	}
	for _, site := range sites {
		count += w.countHosts(site, sites) * (site.ReplicaCount + site.StandbyCount)
	}
	return count
}

// getPart returns a part of the whole workload or, if siteName is that of one of sites, of that site's share. Each has its own seed.
func (w *Workload) getPart(part Part, siteName string, sites []Site) (Workload, error) {
	if part.Number < 1 || part.Number > part.Count || part.Count > maxPartCount {
		return *w, fmt.Errorf("part %d of %d is out of range: expected 1 to N of N, and N up to %d", part.Number, part.Count, maxPartCount)
	}
	if err := w.validateSites(sites); err != nil {
		return *w, err
	}
	trafficShare, hostShare := 1/float64(part.Count), 1/float64(part.Count)
	siteIndex := slices.IndexFunc(sites, func(site Site) bool { return site.Name == siteName })
	if siteIndex >= 0 {
		trafficShare, hostShare = trafficShare*w.getTrafficShare(sites[siteIndex], sites), hostShare/float64(len(sites))
	}
	result, generatorIndex := *w, max(0, siteIndex)*maxPartCount+part.Number-1
	err := result.ScaleSize(trafficShare)
	result.HostCount, result.DescendantCount = scaleCount(w.HostCount, hostShare), 0
	result.LoadBatchCount = scaleCount(w.LoadBatchCount, trafficShare)
	// The writes of the other generators would count in the cost of this one's.
	result.WriteCostDuration = 0
	if generatorIndex == 0 {
		result.DescendantCount = w.DescendantCount
	}
	result.Seed = w.Seed*uint64(len(sites))*maxPartCount + uint64(generatorIndex)
	return result, err
}
