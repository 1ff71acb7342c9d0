package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDocumentsAreCurrent(t *testing.T) {
	documents, err := generateDocuments("../..")
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range documents {
		if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
			t.Errorf("%s differs from the results (read error: %v): run go -C benchmarks run ./report", path, err)
		}
	}
}

func loadFiles(t *testing.T, files map[string]string) (results, error) {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return loadResults(directory)
}

func TestCellsMergeLoadMachinesAndSpanRuns(t *testing.T) {
	loaded, err := loadFiles(t, map[string]string{
		"set.grantd.1.a.json": `{"violation_count":0,"p99_ms":2,"failed_count":3,"faults":[
			{"name":"kill a","max_ms":1234,"late_count":1},{"name":"kill b","max_ms":5,"late_count":2},{"name":"pause","late_count":9}]}`,
		"set.grantd.1.b.json": `{"violation_count":0,"p99_ms":4.567,"failed_count":4}`,
		"set.grantd.2.a.json": `{"violation_count":0,"p99_ms":1e9,"failed_count":25000}`,
		"set.grantd.3.a.json": `{"violation_count":0,"p99_ms":0.314,"failed_count":0}`,
		"set.noop.1.json": `{"violation_count":0,"p99_ms":2,"failed_count":0,
			"version":"abc1234","duration_seconds":20,"grant_count":3000000,"steal_share":0.012}`,
	})
	if err != nil {
		t.Fatal(err)
	}
	ratio := loaded.GetRatio("set.grantd", "set.noop", "p99_ms")
	for _, test := range []struct{ actual, expected string }{
		{loaded.FormatCells("set.grantd", "", "p99_ms failed_count missing"), "4.57 (0.31–failed) | 7 (0–25k) | -"},
		{loaded.FormatCells("set.grantd", "faults/kill .*/", "max_ms late_count"), "1230 | 3"},
		{loaded.FormatSeriesCells("set.noop set.etcd set.grantd", "failed_count"), "0 | - | 7 (0–25k)"},
		{loaded.DescribeRuns("set.noop"), "abc1234 | 1 × 20 s | 3M | - | 1.2%"},
		{loaded.FormatUpperLimit(2, "×", ratio), "≤ 2× | 2.28× | **Missed**"},
		{loaded.FormatLowerLimit(2, "×", ratio), "≥ 2× | 2.28× | Met"},
		{loaded.FormatUpperLimit(2, " ms", loaded.GetMaximum("set.grantd", "p99_ms")), "≤ 2 ms | failed | **Missed**"},
		{loaded.FormatUpperLimit(0, "", loaded.GetMaximum("set.noop", "failed_count")), "0 | 0 | Met"},
		{loaded.FormatUpperLimit(0, "", loaded.GetMaximum("set.etcd", "failed_count")), "0 | - | Not measured"},
		{loaded.FormatUpperLimit(2, "×", loaded.GetRatio("set.grantd", "set.etcd", "p99_ms")), "≤ 2× | - | Not measured"},
	} {
		if test.actual != test.expected {
			t.Errorf("cells = %q, expected %q", test.actual, test.expected)
		}
	}
}

func TestInvalidResultsAreRefused(t *testing.T) {
	for fragment, files := range map[string]map[string]string{
		"violation_count is 2":     {"set.grantd.1.json": `{"violation_count":2}`},
		"violation_count is <nil>": {"set.grantd.1.json": `{}`},
		"expected the name":        {"result.json": `{"violation_count":0}`},
	} {
		if _, err := loadFiles(t, files); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("%v: error = %v, expected %q", files, err, fragment)
		}
	}
}
