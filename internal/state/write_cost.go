package state

import "polaris.example/grantd/internal/model/writekind"

// WriteCost is the work of applying consecutive writes of one caller and one kind.
type WriteCost struct {
	Subject               string
	Kind                  *writekind.Kind
	WriteCount, StepCount int
}

// recordCost charges the steps from firstStep on to the current write.
func (e *execution) recordCost(firstStep int) {
	subject, kind := e.caller.GetSubject(), writekind.GetKind(e.write)
	last := len(e.costs) - 1
	if last < 0 || e.costs[last].Kind != kind || e.costs[last].Subject != subject {
		e.costs = append(e.costs, WriteCost{Subject: subject, Kind: kind})
		last++
	}
	e.costs[last].WriteCount++
	e.costs[last].StepCount += e.getStepCount() - firstStep
}

// getStepCount includes the steps of all earlier changes to the check index, so only a difference of two results has a meaning.
func (t *transaction) getStepCount() int { return t.meter.stepCount + t.index.GetWriterStepCount() }
