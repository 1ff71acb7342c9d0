package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// failedLatency is how the results write the infinite latency of a failed call.
const failedLatency = 1e9

// run holds the numbers of one run by their path in its JSON, such as "generator/gc_count" or "faults/kill leader/revoke_max_ms".
type run struct {
	numbers map[string]float64
	// elements lists the names of each array's elements, in order.
	elements map[string][]string
	version  string
}

// results holds the runs of each series. A series is named SET.SYSTEM.
type results map[string][]*run

// elementNameKeys gives the key that names the elements of each array. Other arrays are skipped.
var elementNameKeys = map[string]string{
	"faults": "name", "saturation": "interface", "overload": "load", "outage/phases": "name", "noisy": "scenario",
}

// loadResults reads the files SET.SYSTEM.RUN.json, and merges the files SET.SYSTEM.RUN.SITE.json of a run's load machines.
func loadResults(directory string) (results, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.json"))
	if err != nil {
		return nil, err
	}
	loaded, runs := results{}, map[[3]string]*run{}
	for _, path := range paths {
		parts := strings.Split(filepath.Base(path), ".")
		if len(parts) < 4 {
			return nil, fmt.Errorf("%s: expected the name SET.SYSTEM.RUN.json or SET.SYSTEM.RUN.SITE.json", path)
		}
		series, key := parts[0]+"."+parts[1], [3]string(parts)
		if runs[key] == nil {
			runs[key] = &run{numbers: map[string]float64{}, elements: map[string][]string{}}
			loaded[series] = append(loaded[series], runs[key])
		}
		if err := runs[key].addFile(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return loaded, nil
}

func (r *run) addFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var object map[string]any
	if err := json.Unmarshal(data, &object); err != nil {
		return err
	}
	if count := object["violation_count"]; count != 0.0 {
		return fmt.Errorf("violation_count is %v: expected 0, because a wrong answer voids the run", count)
	}
	r.version = fmt.Sprint(object["version"])
	r.addObject("", object)
	return nil
}

// mergeNumbers adds up counts and rates, and keeps the worse of other numbers.
func mergeNumbers(path string, first, second float64) float64 {
	if strings.HasSuffix(path, "_count") || strings.HasSuffix(path, "_per_second") {
		return first + second
	}
	return max(first, second)
}

func (r *run) addObject(prefix string, object map[string]any) {
	for key, value := range object {
		path := prefix + key
		switch value := value.(type) {
		case float64:
			r.numbers[path] = mergeNumbers(path, r.numbers[path], value)
		case map[string]any:
			r.addObject(path+"/", value)
		case []any:
			r.addArray(path, value)
		}
	}
}

func (r *run) addArray(path string, elements []any) {
	for _, element := range elements {
		object, isObject := element.(map[string]any)
		if !isObject || elementNameKeys[path] == "" {
			return
		}
		name := fmt.Sprint(object[elementNameKeys[path]])
		if !slices.Contains(r.elements[path], name) {
			r.elements[path] = append(r.elements[path], name)
		}
		r.addObject(path+"/"+name+"/", object)
	}
}

// listValues returns one value for each run that has a path which matches the regular expression pattern.
// Several matches in a run, such as those of "faults/kill .*/failed_check_count", are merged.
func (r results) listValues(series, pattern string) (sorted []float64) {
	expression := regexp.MustCompile("^(?:" + pattern + ")$")
	for _, run := range r[series] {
		var merged float64
		hasMatch := false
		for path, value := range run.numbers {
			if expression.MatchString(path) {
				merged = mergeNumbers(path, merged, value)
				hasMatch = true
			}
		}
		if hasMatch {
			sorted = append(sorted, merged)
		}
	}
	slices.Sort(sorted)
	return sorted
}

// ListSeries returns the series of the sets that have results.
func (r results) ListSeries(sets ...string) (matching []string) {
	for _, set := range sets {
		for _, series := range slices.Sorted(maps.Keys(r)) {
			if strings.HasPrefix(series, set+".") {
				matching = append(matching, series)
			}
		}
	}
	return matching
}

// ListElements returns the names in an array of the series' first run.
func (r results) ListElements(series, array string) []string { return r[series][0].elements[array] }

// GetSet returns the name of the series' set.
func (results) GetSet(series string) string {
	set, _, _ := strings.Cut(series, ".")
	return set
}

var (
	earlierCommit = regexp.MustCompile(`^commit-[0-9a-f]+`)
	systemLabels  = strings.NewReplacer("noop", "No-op", "-grpc", ", gRPC", "-json", ", JSON", "-", ", ", "_", " ")
)

// DescribeSystem returns the label of the series' system. DescribeRuns names its commit.
func (results) DescribeSystem(series string) string {
	_, system, _ := strings.Cut(series, ".")
	return systemLabels.Replace(earlierCommit.ReplaceAllString(system, "grantd"))
}

// FormatCommits returns the distinct commits of the series' runs.
func (r results) FormatCommits(series string) string {
	var versions []string
	for _, run := range r[series] {
		if !slices.Contains(versions, run.version) {
			versions = append(versions, run.version)
		}
	}
	return strings.Join(versions, ", ")
}

// DescribeRuns returns five table cells: the series' commits, number and length of runs, grants, connections and steal.
func (r results) DescribeRuns(series string) string {
	return fmt.Sprintf("%s | %d × %s s | %s", r.FormatCommits(series), len(r[series]),
		r.FormatRange(series, "duration_seconds"), r.FormatCells(series, "", "grant_count connection_count steal_share"))
}

// GetMedian returns NaN if no run has the number.
func (r results) GetMedian(series, pattern string) float64 {
	values := r.listValues(series, pattern)
	if len(values) == 0 {
		return math.NaN()
	}
	lower, upper := values[(len(values)-1)/2], values[len(values)/2]
	if upper == failedLatency {
		return failedLatency
	}
	return (lower + upper) / 2
}

// GetMaximum returns NaN if no run has the number.
func (r results) GetMaximum(series, pattern string) float64 {
	values := r.listValues(series, pattern)
	if len(values) == 0 {
		return math.NaN()
	}
	return slices.Max(values)
}

// GetRatio divides the median of series by that of reference.
func (r results) GetRatio(series, reference, pattern string) float64 {
	return r.ComputeRatio(r.GetMedian(series, pattern), r.GetMedian(reference, pattern))
}

// ComputeRatio returns NaN if divisor is zero or a failed latency, because it is then no reference.
func (results) ComputeRatio(dividend, divisor float64) float64 {
	switch {
	case dividend == failedLatency:
		return failedLatency
	case divisor == 0 || divisor == failedLatency:
		return math.NaN()
	default:
		return dividend / divisor
	}
}

// FormatRange returns the median over the runs, and their range unless all agree.
func (r results) FormatRange(series, path string) string {
	values := r.listValues(series, path)
	// The no-op server gets no writes, and a latency of zero is that of a class without calls.
	if len(values) == 0 || strings.Contains(series, ".noop") && strings.HasPrefix(path, "revoke") ||
		values[len(values)-1] == 0 && !strings.HasSuffix(path, "_count") && !strings.HasSuffix(path, "_share") {
		return "-"
	}
	format := formatNumber
	if strings.HasSuffix(path, "_share") {
		format = func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }
	}
	median, low, high := format(r.GetMedian(series, path)), format(values[0]), format(values[len(values)-1])
	if low == high {
		return median
	}
	return fmt.Sprintf("%s (%s–%s)", median, low, high)
}

// FormatCells returns one table cell for each space-separated key, below prefix.
func (r results) FormatCells(series, prefix, keys string) string {
	var cells []string
	for key := range strings.FieldsSeq(keys) {
		cells = append(cells, r.FormatRange(series, prefix+key))
	}
	return strings.Join(cells, " | ")
}

// FormatSeriesCells returns one table cell with the number at path for each space-separated series of seriesNames.
func (r results) FormatSeriesCells(seriesNames, path string) string {
	var cells []string
	for series := range strings.FieldsSeq(seriesNames) {
		cells = append(cells, r.FormatRange(series, path))
	}
	return strings.Join(cells, " | ")
}

// FormatUpperLimit returns the cells for a target, the measured value and whether that meets the target. unit follows each number.
func (results) FormatUpperLimit(limit float64, unit string, measured float64) string {
	return formatTarget("≤", limit, unit, measured, measured <= limit)
}

// FormatLowerLimit is FormatUpperLimit for a target that is a minimum.
func (results) FormatLowerLimit(limit float64, unit string, measured float64) string {
	return formatTarget("≥", limit, unit, measured, measured >= limit)
}

func formatTarget(operator string, limit float64, unit string, measured float64, isMet bool) string {
	target := fmt.Sprintf("%s %v%s", operator, limit, unit)
	if limit == 0 {
		target = "0"
	}
	switch {
	case math.IsNaN(measured):
		return target + " | - | Not measured"
	case measured == failedLatency:
		return target + " | failed | **Missed**"
	case isMet:
		return target + " | " + formatNumber(measured) + unit + " | Met"
	}
	return target + " | " + formatNumber(measured) + unit + " | **Missed**"
}

// formatNumber keeps three significant digits.
func formatNumber(value float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64)
	switch {
	case value == failedLatency:
		return "failed"
	case rounded >= 1e6:
		return fmt.Sprintf("%.3gM", rounded/1e6)
	case rounded >= 1e4:
		return fmt.Sprintf("%.3gk", rounded/1e3)
	case rounded < 1:
		return fmt.Sprintf("%.2g", value)
	}
	return fmt.Sprint(rounded)
}
