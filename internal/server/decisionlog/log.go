// Package decisionlog appends decided checks to a file without ever delaying them.
package decisionlog

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/model"
)

const (
	decisionFlushInterval = 100 * time.Millisecond
	// One buffer holds 80 times the checks of one flush interval at 8,000 checks/s.
	maxBufferedDecisions = 1 << 16
	maxBufferedTextBytes = 8 << 20
	// traceIDKey is the key of a check's context that the log records. The other keys can be personal data.
	traceIDKey      = "trace_id"
	maxTraceIDBytes = 256
)

// Decision is one answered check. Log copies its strings.
type Decision struct {
	Caller string
	Query  model.Query
	// Reason is the name of a pb.Reason, or the error reason of an undecided check.
	Reason   string
	GrantID  model.ID
	Index    uint64
	Interval model.Interval
}

// decisionBuffer holds no pointers but its two slices, so it costs the garbage collector nothing.
type decisionBuffer struct {
	entries []decisionEntry
	text    []byte
}

type decisionEntry struct {
	// textEnds has the ends in text of the caller, subject, action, resource, reason and trace ID.
	textEnds [6]int32
	grantID  model.ID
	index    uint64
	interval model.Interval
}

// Line is the format of the file.
type Line struct {
	Earliest string `json:"earliest,omitempty"`
	Latest   string `json:"latest,omitempty"`
	Caller   string `json:"caller"`
	Subject  string `json:"subject"`
	Action   string `json:"action"`
	Resource string `json:"resource"`
	Reason   string `json:"reason"`
	GrantID  string `json:"grant_id,omitempty"`
	Index    uint64 `json:"index,omitempty"`
	TraceID  string `json:"trace_id,omitempty"`
	// DroppedCount is set in a line of its own, which stands for that many missing decisions.
	DroppedCount uint64 `json:"dropped_count,omitempty"`
}

// Log appends decisions to a file of JSON Lines. A check only copies its
// decision into memory. If the file is too slow or fails, decisions are dropped
// and counted, and the file gets a line with the count.
type Log struct {
	path   string
	logger *slog.Logger
	// mutex is never held during I/O.
	mutex        sync.Mutex
	filling      decisionBuffer
	droppedCount atomic.Uint64

	// The remaining fields belong to Run. reportedCount is the part of droppedCount that is in the file.
	draining      decisionBuffer
	reportedCount uint64
	isFailing     bool
	syncedFile    fs.FileInfo
	sync          func(*os.File) error
}

// Open fails if path cannot be written. Call Run on the result.
func Open(path string, logger *slog.Logger) (*Log, error) {
	log := &Log{path: path, logger: logger, sync: (*os.File).Sync}
	err := cmp.Or(terminateLastLine(path), log.writeFile())
	if errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; the directory must exist, and under systemd be in the unit's LogsDirectory= or ReadWritePaths=", err)
	}
	return log, err
}

// terminateLastLine ends a line that a crash has left incomplete, so that the next decision is not joined to it.
func terminateLastLine(path string) error {
	information, err := os.Stat(path)
	if err != nil || !information.Mode().IsRegular() || information.Size() == 0 {
		return nil //nolint:nilerr // writeFile reports an unusable path.
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0)
	if err != nil {
		return nil //nolint:nilerr // The file may be writable without being readable.
	}
	lastByte := []byte{'\n'}
	if _, _ = file.ReadAt(lastByte, information.Size()-1); lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return errors.Join(err, file.Close())
}

// GetDroppedCount returns the number of decisions that are missing from the file.
func (l *Log) GetDroppedCount() uint64 { return l.droppedCount.Load() }

func findTraceID(checkContext model.Context) string {
	if id, _ := checkContext.FindValue(traceIDKey).(string); len(id) <= maxTraceIDBytes {
		return id
	}
	return ""
}

// AddDecisions buffers count decisions, which getDecision returns by position.
func (l *Log) AddDecisions(count int, getDecision func(position int) Decision) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	buffer := &l.filling
	for position := range count {
		if len(buffer.entries) >= maxBufferedDecisions || len(buffer.text) >= maxBufferedTextBytes {
			l.droppedCount.Add(uint64(count - position))
			return
		}
		d := getDecision(position)
		entry := decisionEntry{grantID: d.GrantID, index: d.Index, interval: d.Interval}
		traceID := findTraceID(d.Query.Context)
		for field, text := range [...]string{d.Caller, d.Query.Subject, d.Query.Action, d.Query.Resource, d.Reason, traceID} {
			buffer.text = append(buffer.text, text...)
			entry.textEnds[field] = int32(len(buffer.text))
		}
		buffer.entries = append(buffer.entries, entry)
	}
}

// Run writes the buffered decisions until ctx ends, and once more after that.
func (l *Log) Run(ctx context.Context) {
	ticks := time.Tick(decisionFlushInterval)
	for isStopping := false; !isStopping; {
		select {
		case <-ctx.Done():
			isStopping = true
		case <-ticks:
		}
		l.flushDecisions()
	}
}

func (l *Log) flushDecisions() {
	l.mutex.Lock()
	l.draining, l.filling = l.filling, decisionBuffer{l.draining.entries[:0], l.draining.text[:0]}
	l.mutex.Unlock()
	if len(l.draining.entries) == 0 && l.GetDroppedCount() == l.reportedCount {
		return
	}
	err := l.writeFile()
	if err != nil {
		l.droppedCount.Add(uint64(len(l.draining.entries)))
		if !l.isFailing {
			l.logger.Warn("dropping decisions", "error", err)
		}
	}
	l.isFailing = err != nil
}

// writeFile opens the file each time, so that renaming it rotates the log.
func (l *Log) writeFile() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return fmt.Errorf("open the decision log: %w", err)
	}
	// output keeps its first error for Flush, and a Line always encodes.
	output := lineWriter{bufio.NewWriterSize(file, 64<<10)}
	encoder := json.NewEncoder(output)
	text, start := string(l.draining.text), int32(0)
	var line Line
	for _, entry := range l.draining.entries {
		line = Line{GrantID: entry.grantID.String(), Index: entry.index}
		for field, target := range [...]*string{&line.Caller, &line.Subject, &line.Action, &line.Resource, &line.Reason, &line.TraceID} {
			*target, start = text[start:entry.textEnds[field]], entry.textEnds[field]
		}
		if entry.interval != (model.Interval{}) {
			line.Earliest, line.Latest = entry.interval.Earliest.String(), entry.interval.Latest.String()
		}
		_ = encoder.Encode(&line)
	}
	droppedCount := l.GetDroppedCount()
	if droppedCount > l.reportedCount {
		_ = encoder.Encode(map[string]uint64{"dropped_count": droppedCount - l.reportedCount})
	}
	if err := errors.Join(output.Flush(), l.syncFile(file), file.Close()); err != nil {
		return fmt.Errorf("write the decision log: %w", err)
	}
	l.reportedCount = droppedCount
	return nil
}

// syncFile makes the lines of file durable, and its name if the last call got another file. It ignores a pipe or a device.
func (l *Log) syncFile(file *os.File) error {
	information, err := file.Stat()
	if err != nil || !information.Mode().IsRegular() {
		return err
	}
	if !os.SameFile(information, l.syncedFile) {
		_ = durable.SyncDirectory(filepath.Dir(l.path)) // That needs the permission to read the directory, which the log does not.
		l.syncedFile = information
	}
	return l.sync(file)
}

// lineWriter never divides a line between two writes, because a replica and its check process append to one file.
type lineWriter struct{ *bufio.Writer }

func (w lineWriter) Write(line []byte) (int, error) {
	if len(line) > w.Available() {
		_ = w.Flush() // Write returns the same error.
	}
	return w.Writer.Write(line)
}
