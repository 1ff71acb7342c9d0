package decisionlog

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

var testDecision = Decision{
	Caller:   "service:gateway",
	Query:    model.Query{Subject: `user:"alice"@polaris.example`, Action: "read", Resource: "projects/1234/datasets/56"},
	Reason:   "ALLOWED",
	GrantID:  model.NewID(5, 1, [16]byte{}),
	Index:    7,
	Interval: model.Interval{Earliest: 1e18 + 1, Latest: 1e18 + 1e6},
}

func getTestDecision(int) Decision { return testDecision }

func openTestLog(t testing.TB) *Log {
	log, err := Open(filepath.Join(t.TempDir(), "decisions.jsonl"), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func readLines(t *testing.T, log *Log) []string {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(ctx)
	content, err := os.ReadFile(log.path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(content)), "\n")
}

func TestFullBufferDropsAndReportsDecisions(t *testing.T) {
	log := openTestLog(t)
	log.AddDecisions(maxBufferedDecisions+3, getTestDecision)
	lines := readLines(t, log)
	const expected = `{"earliest":"2001-09-09T01:46:40.000000001Z","latest":"2001-09-09T01:46:40.001Z","caller":"service:gateway",` +
		`"subject":"user:\"alice\"@polaris.example","action":"read","resource":"projects/1234/datasets/56",` +
		`"reason":"ALLOWED","grant_id":"g_0000000000050001ecbb4b55","index":7}`
	if len(lines) != maxBufferedDecisions+1 || lines[1] != expected || lines[len(lines)-1] != `{"dropped_count":3}` {
		t.Errorf("%d lines, from %s to %s", len(lines), lines[1], lines[len(lines)-1])
	}
}

func TestUnwritableFileDropsDecisionsUntilItIsRepaired(t *testing.T) {
	log := openTestLog(t)
	if err := os.RemoveAll(filepath.Dir(log.path)); err != nil {
		t.Fatal(err)
	}
	log.AddDecisions(2, getTestDecision)
	log.flushDecisions()
	if err := os.Mkdir(filepath.Dir(log.path), 0o700); err != nil {
		t.Fatal(err)
	}
	log.AddDecisions(1, getTestDecision)
	if lines := readLines(t, log); len(lines) != 2 || lines[1] != `{"dropped_count":2}` || log.GetDroppedCount() != 2 {
		t.Errorf("lines = %q", lines)
	}
}

// BenchmarkDecisionLog reports the time on the path of a check, and that of the writer.
func BenchmarkDecisionLog(b *testing.B) {
	const flushLength = 800
	log := openTestLog(b)
	b.Run("add", func(b *testing.B) {
		for b.Loop() {
			if log.AddDecisions(1, getTestDecision); len(log.filling.entries) == flushLength {
				log.filling = decisionBuffer{log.filling.entries[:0], log.filling.text[:0]}
			}
		}
	})
	b.Run("add and write", func(b *testing.B) {
		for b.Loop() {
			if log.AddDecisions(1, getTestDecision); len(log.filling.entries) == flushLength {
				log.flushDecisions()
			}
		}
	})
}

func TestOpenExplainsAMissingDirectory(t *testing.T) {
	_, err := Open(filepath.Join(t.TempDir(), "missing", "decisions.jsonl"), slog.New(slog.DiscardHandler))
	if err == nil || !strings.Contains(err.Error(), "LogsDirectory=") {
		t.Errorf("got error %v, expected one that names the unit's setting", err)
	}
}

func TestLineHasTheTraceIDAndNoOtherKeyOfTheContext(t *testing.T) {
	log, decision := openTestLog(t), testDecision
	decision.Query.Context, _ = model.ParseContext([]byte(`{"trace_id": "4bf9\n2f", "ip": "10.0.0.1"}`))
	log.AddDecisions(1, func(int) Decision { return decision })
	if lines := readLines(t, log); len(lines) != 1 || !strings.HasSuffix(lines[0], `"index":7,"trace_id":"4bf9\n2f"}`) {
		t.Errorf("the log has %q, expected one line that ends with the trace ID", lines)
	}
}

func TestFlushSyncsTheLinesThatItHasWritten(t *testing.T) {
	log := openTestLog(t)
	var syncedContent []byte
	log.sync = func(file *os.File) (err error) {
		syncedContent, err = os.ReadFile(file.Name())
		return err
	}
	log.AddDecisions(2, getTestDecision)
	log.flushDecisions()
	testutil.RequireEqual(t, "the count of synced lines", strings.Count(string(syncedContent), "\n"), 2)
}

func TestFirstDecisionAfterACrashHasItsOwnLine(t *testing.T) {
	log := openTestLog(t)
	testutil.RequireNoError(t, os.WriteFile(log.path, []byte(`{"subject": "al`), 0o600))
	log, err := Open(log.path, log.logger)
	testutil.RequireNoError(t, err)
	log.AddDecisions(1, getTestDecision)
	testutil.RequireEqual(t, "the line count", len(readLines(t, log)), 2)
}
