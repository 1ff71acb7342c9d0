package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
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
	elements         map[string][]string
	version, machine string
}

// results holds the runs of each series. A series is named SET.SYSTEM.
type results map[string][]*run

// elementNameKeys gives the key that names the elements of each array. Other arrays are skipped.
var elementNameKeys = map[string][]string{
	"sites": {"site"}, "faults": {"name"}, "saturation": {"interface"}, "overload": {"load"}, "operations": {"operation", "interface"},
	"curve": {"offered_rate"}, "outage/phases": {"name"}, "noisy": {"scenario"},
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
	r.version, r.machine = fmt.Sprint(object["version"]), fmt.Sprint(object["machine"])
	r.addObject("", object)
	return nil
}

// addObject adds up the counts and rates of several load machines, and keeps the worst of their other numbers.
func (r *run) addObject(prefix string, object map[string]any) {
	for key, value := range object {
		switch value := value.(type) {
		case float64:
			if strings.HasSuffix(key, "_count") || strings.HasSuffix(key, "_per_second") {
				r.numbers[prefix+key] += value
			} else {
				r.numbers[prefix+key] = max(r.numbers[prefix+key], value)
			}
		case map[string]any:
			r.addObject(prefix+key+"/", value)
		case []any:
			r.addArray(prefix+key, value)
		}
	}
}

func (r *run) addArray(path string, elements []any) {
	for _, element := range elements {
		object, isObject := element.(map[string]any)
		if !isObject || elementNameKeys[path] == nil {
			return
		}
		var words []string
		for _, key := range elementNameKeys[path] {
			words = append(words, fmt.Sprint(object[key]))
		}
		name := strings.Join(words, ", ")
		if !slices.Contains(r.elements[path], name) {
			r.elements[path] = append(r.elements[path], name)
		}
		r.addObject(path+"/"+name+"/", object)
	}
}

func (r results) listValues(series, path string) (sorted []float64) {
	for _, run := range r[series] {
		if value, found := run.numbers[path]; found {
			sorted = append(sorted, value)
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

// DescribeSources names the distinct versions and machines of the sets' runs.
func (r results) DescribeSources(sets ...string) string {
	sources := map[string]bool{}
	for _, series := range r.ListSeries(sets...) {
		for _, run := range r[series] {
			sources["`"+run.version+"` on "+run.machine] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(sources)), "; ")
}

// GetSet returns the name of the series' set.
func (results) GetSet(series string) string {
	set, _, _ := strings.Cut(series, ".")
	return set
}

var systemLabels = strings.NewReplacer("noop", "No-op server", "commit-", "Commit ", "-grpc", ", unary gRPC", "-json", ", JSON", "-", ", ")

// DescribeSystem returns the label of the series' system.
func (results) DescribeSystem(series string) string {
	_, system, _ := strings.Cut(series, ".")
	return systemLabels.Replace(system)
}

// DescribeRuns returns the number, length and size of the series' runs.
func (r results) DescribeRuns(series string) string {
	return fmt.Sprintf("%d × %s s, %s grants", len(r[series]), r.FormatRange(series, "duration_seconds"), r.FormatRange(series, "grant_count"))
}

// GetMedian returns 0 if no run has the number.
func (r results) GetMedian(series, path string) float64 {
	values := r.listValues(series, path)
	if len(values) == 0 {
		return 0
	}
	lower, upper := values[(len(values)-1)/2], values[len(values)/2]
	if upper == failedLatency {
		return failedLatency
	}
	return (lower + upper) / 2
}

// GetRatio divides the medians of two series. It returns 0 if either is missing, or if the reference failed.
func (r results) GetRatio(series, reference, path string) float64 {
	return computeRatio(r.GetMedian(series, path), r.GetMedian(reference, path))
}

// GetWorstRatio is GetRatio with the maximum of series in place of its median.
func (r results) GetWorstRatio(series, reference, path string) float64 {
	return computeRatio(slices.Max(append(r.listValues(series, path), 0)), r.GetMedian(reference, path))
}

func computeRatio(dividend, divisor float64) float64 {
	switch {
	case dividend == failedLatency:
		return failedLatency
	case divisor == 0 || divisor == failedLatency:
		return 0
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
	return fmt.Sprintf("%s (%s to %s)", median, low, high)
}

// FormatCells returns one table cell for each space-separated key, below prefix.
func (r results) FormatCells(series, prefix, keys string) string {
	var cells []string
	for key := range strings.FieldsSeq(keys) {
		cells = append(cells, r.FormatRange(series, prefix+key))
	}
	return strings.Join(cells, " | ")
}

// FormatTarget returns the cells for an upper limit, the measured value and whether that meets the limit.
func (results) FormatTarget(limit float64, unit string, measured float64) string {
	switch {
	case measured == 0:
		return fmt.Sprintf("%v %s | Not measured |", limit, unit)
	case measured == failedLatency:
		return fmt.Sprintf("%v %s | failed | No", limit, unit)
	case measured > limit:
		return fmt.Sprintf("%v %s | %s %[2]s | No", limit, unit, formatNumber(measured))
	}
	return fmt.Sprintf("%v %s | %s %[2]s | Yes", limit, unit, formatNumber(measured))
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
