package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
)

// machinePoint combines the results of the load machines of one run.
type machinePoint struct{ machineCount, checksPerSecond, revokeP99 float64 }

func listMachinePoints(allSeries []series) (points []machinePoint, err error) {
	for _, s := range allSeries {
		count, err := strconv.Atoi(s.label)
		if err != nil || count < 1 {
			return nil, fmt.Errorf("label %q is not a machine count: expected a positive integer", s.label)
		}
		point := machinePoint{machineCount: float64(count)}
		for _, result := range s.results {
			point.checksPerSecond += result.ChecksPerSecond
			point.revokeP99 = max(point.revokeP99, clampLatency(result.RevokeP99))
		}
		points = append(points, point)
	}
	slices.SortFunc(points, func(a, b machinePoint) int { return cmp.Compare(a.machineCount, b.machineCount) })
	return points, nil
}

func buildMachinesChart(allSeries []series) ([]*plot.Plot, error) {
	points, err := listMachinePoints(allSeries)
	if err != nil {
		return nil, err
	}
	var measured, linear, revokes plotter.XYs
	var ticks plot.ConstantTicks
	for _, point := range points {
		measured = append(measured, plotter.XY{X: point.machineCount, Y: point.checksPerSecond})
		linear = append(linear, plotter.XY{X: point.machineCount, Y: points[0].checksPerSecond * point.machineCount / points[0].machineCount})
		revokes = append(revokes, plotter.XY{X: point.machineCount, Y: point.revokeP99})
		ticks = append(ticks, plot.Tick{Value: point.machineCount, Label: formatNumber(point.machineCount)})
	}
	throughput, latency := newPanel("", "checks per second"), newPanel("serving replicas", "revoke p99, worst site (ms)")
	err = errors.Join(addLine(throughput, "linear", 1, linear, false), addLine(throughput, "measured", 0, measured, true), addLine(latency, "", 0, revokes, true))
	panels := []*plot.Plot{throughput, latency}
	for _, panel := range panels {
		panel.X.Tick.Marker = ticks
		panel.X.Min, panel.X.Max, panel.Y.Min, panel.Y.Max = 0, 1.03*panel.X.Max, 0, 1.15*panel.Y.Max
	}
	return panels, err
}
