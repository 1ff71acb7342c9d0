package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
)

// machinePoint combines the results of the load machines of one run.
type machinePoint struct{ machineCount, checksPerSecond, revokeP99 float64 }

// machineLine is the runs of one condition, in ascending order of machine count.
type machineLine struct {
	name   string
	points []machinePoint
}

// groupMachineLines takes labels of the form NAME:COUNT, and keeps the order of the names.
func groupMachineLines(allSeries []series) (lines []machineLine, err error) {
	for _, s := range allSeries {
		name, countText, _ := strings.Cut(s.label, ":")
		count, err := strconv.Atoi(countText)
		if err != nil || count < 1 {
			return nil, fmt.Errorf("label %q has no machine count: expected NAME:COUNT with a positive integer", s.label)
		}
		point := machinePoint{machineCount: float64(count)}
		for _, result := range s.results {
			point.checksPerSecond += result.ChecksPerSecond
			point.revokeP99 = max(point.revokeP99, clampLatency(result.RevokeP99))
		}
		index := slices.IndexFunc(lines, func(line machineLine) bool { return line.name == name })
		if index < 0 {
			index, lines = len(lines), append(lines, machineLine{name: name})
		}
		lines[index].points = append(lines[index].points, point)
	}
	for _, line := range lines {
		slices.SortFunc(line.points, func(a, b machinePoint) int { return cmp.Compare(a.machineCount, b.machineCount) })
	}
	return lines, nil
}

func (l machineLine) listValues(getValue func(machinePoint) float64) (values plotter.XYs) {
	for _, point := range l.points {
		values = append(values, plotter.XY{X: point.machineCount, Y: getValue(point)})
	}
	return values
}

// buildMachinesChart also draws linear scaling from the first point of the first line.
func buildMachinesChart(allSeries []series) ([]*plot.Plot, error) {
	lines, err := groupMachineLines(allSeries)
	if err != nil {
		return nil, err
	}
	throughput, latency := newPanel("", "checks per second"), newPanel("serving replicas", "revoke p99, worst site (ms)")
	for i, line := range lines {
		err = errors.Join(err,
			addLine(throughput, line.name, i, line.listValues(func(point machinePoint) float64 { return point.checksPerSecond }), true),
			addLine(latency, "", i, line.listValues(func(point machinePoint) float64 { return point.revokeP99 }), true))
	}
	base := lines[0].points[0]
	linear := lines[0].listValues(func(point machinePoint) float64 { return base.checksPerSecond * point.machineCount / base.machineCount })
	err = errors.Join(err, addLine(throughput, "linear", len(lines), linear, false))

	var ticks plot.ConstantTicks
	for _, point := range lines[0].points {
		ticks = append(ticks, plot.Tick{Value: point.machineCount, Label: formatNumber(point.machineCount)})
	}
	panels := []*plot.Plot{throughput, latency}
	for _, panel := range panels {
		panel.X.Tick.Marker = ticks
		panel.X.Min, panel.X.Max, panel.Y.Min, panel.Y.Max = 0, 1.03*panel.X.Max, 0, 1.15*panel.Y.Max
	}
	return panels, err
}
