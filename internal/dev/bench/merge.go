package bench

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"polaris.example/grantd/internal/dev/history"
)

// maxStartDifference is how far apart the parts of one run may start. Their series are merged second by second.
const maxStartDifference = time.Second

// partRecord is the content of Options.RecordFile: the result of one generator, with the histograms that its report omits.
type partRecord struct {
	Workload Workload
	Result   Result
	// Meters and Usages are parallel to Result.Sites.
	Meters []meterSnapshot
	Usages []*siteUsage
}

func saveRecord(path string, workload Workload, result *Result) error {
	record := partRecord{Workload: workload, Result: *result, Usages: result.usages}
	for _, meter := range result.meters {
		record.Meters = append(record.Meters, meter.takeSnapshot())
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressed := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(compressed).Encode(record), compressed.Close(), file.Close())
}

func loadRecordFile(path string) (*partRecord, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &partRecord{}
	content, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(content).Decode(record)
	}
	if err == nil {
		err = record.validateShape()
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a file of bench --record: %w", path, err)
	}
	return record, nil
}

func (r *partRecord) getWindow() window {
	return newWindow(history.Time(r.Result.StartTime.UnixNano()), 0, r.Workload.Duration)
}

func (r *partRecord) validateShape() error {
	if err := r.Workload.Validate(); err != nil {
		return err
	}
	if r.Result.Measurement == nil || len(r.Meters) != len(r.Result.Sites) || len(r.Usages) != len(r.Meters) {
		return errors.New("it lacks the histograms of a site")
	}
	expected := newSiteMeter("", r.getWindow()).takeSnapshot()
	for i, meter := range r.Meters {
		if len(meter.Counts) != len(expected.Counts) || len(meter.Slots) != len(expected.Slots) ||
			len(r.Usages[i].ResidentBytes) != r.getWindow().getSecondCount() {
			return fmt.Errorf("its histograms do not fit the duration %s in this version", r.Workload.Duration)
		}
	}
	return nil
}

// describeRun returns what the parts of one run have in common.
func (r *partRecord) describeRun() string {
	return fmt.Sprintf("workload %s on %s through %s for %s with the faults %q",
		r.Workload.Name, r.Result.Target, r.Result.Interface, r.Workload.Duration, r.Workload.FaultNames)
}

// validatePart returns an error unless r is a further part of the run that earlier belong to.
func (r *partRecord) validatePart(earlier []*partRecord) error {
	for _, other := range earlier {
		switch difference := r.Result.StartTime.Sub(other.Result.StartTime).Abs(); {
		case r.describeRun() != other.describeRun():
			return fmt.Errorf("it has %s, but an earlier file has %s", r.describeRun(), other.describeRun())
		case difference > maxStartDifference:
			return fmt.Errorf("it started %s apart from an earlier file: expected at most %s; give all parts a later --start-at",
				difference.Round(time.Millisecond), maxStartDifference)
		case r.Result.Seed == other.Result.Seed && r.Result.StartTime.Equal(other.Result.StartTime):
			return errors.New("an earlier file has the same part")
		}
	}
	return nil
}

// MergeRecordFiles returns the result of the run whose generators saved paths. Its percentiles
// are exact, because it adds their histograms. It is verified only if every part was.
func MergeRecordFiles(paths []string) (*Result, error) {
	var parts []*partRecord
	for _, path := range paths {
		part, err := loadRecordFile(path)
		if err != nil {
			return nil, err
		}
		if err := part.validatePart(parts); err != nil {
			return nil, fmt.Errorf("cannot merge %s: %w", path, err)
		}
		parts = append(parts, part)
	}
	first := &parts[0].Result
	merged := &Result{
		Workload: first.Workload, Target: first.Target, Interface: first.Interface, Seed: first.Seed, Version: first.Version,
		Machine: first.Machine, Deployment: first.Deployment, Measurement: mergeMeasurements(parts),
		VerificationResult: VerificationResult{IsVerified: true},
	}
	for _, part := range parts {
		merged.addPart(&part.Result)
	}
	attributeToFaults(merged.Faults, merged.Sites)
	merged.Phases = summarizePhases(parts[0].Workload.getTrafficSchedule(), merged.Measurement)
	return merged, nil
}

func (r *Result) addPart(part *Result) {
	r.GrantCount += part.GrantCount
	r.ConnectionCount += part.ConnectionCount
	r.HostCount += part.HostCount
	r.ShardCount += part.ShardCount
	r.LoadSeconds = max(r.LoadSeconds, part.LoadSeconds)
	for _, fault := range part.Faults {
		fault.FailedCheckCount = 0 // attributeToFaults counts those of all parts.
		r.Faults = append(r.Faults, fault)
	}
	r.IsVerified = r.IsVerified && part.IsVerified
	r.ViolationCount += part.ViolationCount
	r.Violations = append(r.Violations, part.Violations...)
	r.VerifiedCheckCount += part.VerifiedCheckCount
	r.VerifiedWriteCount += part.VerifiedWriteCount
	r.VerifiedReadCount += part.VerifiedReadCount
	r.UnknownWriteCount += part.UnknownWriteCount
	r.HistorySize += part.HistorySize
	r.VerificationSeconds = max(r.VerificationSeconds, part.VerificationSeconds)
}

func mergeMeasurements(parts []*partRecord) *Measurement {
	load := &loadRecord{window: parts[0].getWindow(), usage: usage{sites: map[string]*siteUsage{}}}
	meters := map[string]*siteMeter{}
	for _, part := range parts {
		duration := time.Duration(part.Result.DurationSeconds * float64(time.Second))
		load.usage.elapsed = max(load.usage.elapsed, duration)
		load.usage.generatorCPUTime += time.Duration(part.Result.Generator.CoreCount * float64(duration))
		load.usage.generatorGCCount += part.Result.Generator.GCCount
		load.usage.stealShare += part.Result.StealShare / float64(len(parts))
		for i, site := range part.Result.Sites {
			if meters[site.Site] == nil {
				meters[site.Site] = newSiteMeter(site.Site, load.window)
				// Each generator of a site samples the same servers, so the first one's sample stands for all.
				load.meters, load.usage.sites[site.Site] = append(load.meters, meters[site.Site]), part.Usages[i]
			}
			meters[site.Site].addSnapshot(part.Meters[i])
		}
	}
	slices.SortFunc(load.meters, func(a, b *siteMeter) int { return strings.Compare(a.name, b.name) })
	return load.summarizeLoad()
}
