package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"polaris.example/grantd/internal/base/wait"
)

// recoveryTimeout bounds the wait for all nodes to serve again after a fault.
const recoveryTimeout = 2 * time.Minute

// Fault is one step of a fault schedule.
type Fault struct {
	Name string
	// Inject applies the fault, and returns the affected nodes and a function that ends it.
	Inject func(ctx context.Context) (nodes []string, repair func(context.Context) error, err error)
	// span, unless it is empty, replaces the slot that runFaults would give the fault.
	span timeSpan
	// neededOperator, if not nil, is set by the repair.
	neededOperator *bool
}

// FaultRecord places an injected fault on the time axis of the per-second series.
type FaultRecord struct {
	Name         string   `json:"name"`
	Nodes        []string `json:"nodes"`
	StartSecond  float64  `json:"start_second"`
	RepairSecond float64  `json:"repair_second"`
	// RecoveredSecond is when every node could decide checks again.
	RecoveredSecond float64 `json:"recovered_second"`
	// NeededOperator is true if the cluster recovered only after the benchmark had confirmed its disks.
	NeededOperator bool `json:"needed_operator,omitempty"`
	// The remaining fields cover all sites, from the second of the injection to that of the recovery.
	FailedCheckCount uint64       `json:"failed_check_count"`
	WorstSecondP99   Milliseconds `json:"worst_second_p99_ms"`
	RevokeMax        Milliseconds `json:"revoke_max_ms"`
}

// attributeToFaults adds each second of the series to the latest fault that can have affected its calls.
func attributeToFaults(faults []FaultRecord, sites []SiteMeasurement) {
	for _, site := range sites {
		for _, second := range site.Series {
			for i := range slices.Backward(faults) {
				// A fault also delays the calls that were in flight when it began.
				if f := &faults[i]; second.Second >= int(f.StartSecond-checkDeadline.Seconds()) && second.Second <= int(f.RecoveredSecond) {
					f.FailedCheckCount += second.FailedCheckCount
					f.WorstSecondP99, f.RevokeMax = max(f.WorstSecondP99, second.CheckP99), max(f.RevokeMax, second.RevokeMax)
					break
				}
			}
		}
	}
}

// runFaults gives each fault an equal slot of duration from start, and holds it for two
// fifths of a slot. A slow recovery delays the rest, and those that no longer fit are skipped.
func runFaults(
	ctx context.Context,
	faults []Fault,
	start time.Time,
	duration time.Duration,
) (records []FaultRecord, skipped []string, err error) {
	slot := duration / time.Duration(len(faults))
	for i, fault := range faults {
		slotStart := slot * time.Duration(i)
		span := cmp.Or(fault.span, timeSpan{slotStart + slot/5, slotStart + slot*3/5})
		faultDuration := span.end - span.start
		if wait.Sleep(ctx, time.Until(start.Add(span.start))) != nil {
			return records, skipped, ctx.Err()
		}
		if time.Since(start)+faultDuration > duration {
			skipped = append(skipped, fault.Name)
			continue
		}
		record, err := injectAndRepairFault(ctx, fault, start, faultDuration)
		if err != nil {
			return records, skipped, err
		}
		records = append(records, record)
	}
	return records, skipped, nil
}

// injectAndRepairFault injects fault, and repairs it after faultDuration. The times of the record count from start.
func injectAndRepairFault(ctx context.Context, fault Fault, start time.Time, faultDuration time.Duration) (FaultRecord, error) {
	record := FaultRecord{Name: fault.Name, StartSecond: time.Since(start).Seconds()}
	nodes, repair, err := fault.Inject(ctx)
	if err != nil {
		return record, fmt.Errorf("inject fault %q: %w", fault.Name, err)
	}
	_ = wait.Sleep(ctx, faultDuration)
	record.Nodes, record.RepairSecond = nodes, time.Since(start).Seconds()
	// An interrupted run must not leave the cluster faulty.
	repairContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryTimeout)
	defer cancel()
	if err := repair(repairContext); err != nil {
		return record, fmt.Errorf("recover from fault %q on %q: %w", fault.Name, nodes, err)
	}
	record.RecoveredSecond = time.Since(start).Seconds()
	record.NeededOperator = fault.neededOperator != nil && *fault.neededOperator
	return record, nil
}
