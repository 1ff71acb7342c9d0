package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Kind classifies a violation. Its text names the broken promise.
type Kind string

// The kinds of violation.
const (
	LostWrite           Kind = "P1 lost write"
	WrongWriteResult    Kind = "P1 wrong write result"
	WrongElevation      Kind = "P1 authority that was not given"
	WrongRead           Kind = "P1 wrong read"
	WriteOrder          Kind = "P2 write out of order"
	WrongAllow          Kind = "P2/P3 wrong allow"
	WrongRefusal        Kind = "P2/P3 wrong refusal"
	WrongReason         Kind = "P3 wrong reason"
	NeedlessUncertainty Kind = "P3 needless VALIDITY_UNCERTAIN"
	WrongInterval       Kind = "P4 wrong interval"
	RetryMismatch       Kind = "P5 retry with another outcome"
	UnexplainedGrant    Kind = "P5 grant without a write of its own"
	WrongFloor          Kind = "P6 wrong floor"
)

// maxExampleCount bounds the violations that a report spells out.
const maxExampleCount = 20

// Event is one call that takes part in a violation.
type Event struct {
	Call
	Description string
}

// Violation is a broken promise with the few calls that prove it, in order of their start.
type Violation struct {
	Kind    Kind
	Summary string
	Events  []Event
	// provenAt is the end of the call that was verified.
	provenAt Time
}

func (v Violation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s", v.Kind, v.Summary)
	for _, event := range v.Events {
		fmt.Fprintf(&text, "\n  %s +%.3fms [%s] %s", event.Start, float64(event.End-event.Start)/1e6, event.Node, event.Description)
	}
	return text.String()
}

// Report is the result on a history.
type Report struct {
	// CheckCount counts decided checks, and WriteCount distinct operations.
	CheckCount, WriteCount, ReadCount int64
	// UnknownWriteCount counts operations for which no attempt learned the outcome.
	UnknownWriteCount int64
	ViolationCount    int64
	CountByKind       map[Kind]int64
	// Violations holds the earliest violations.
	Violations []Violation
}

// Err returns nil for a history without violations, and otherwise spells out the earliest ones.
func (r *Report) Err() error {
	if r.ViolationCount == 0 {
		return nil
	}
	lines := []string{fmt.Sprintf("history has %d violations", r.ViolationCount)}
	for _, violation := range r.Violations {
		lines = append(lines, violation.String())
	}
	return errors.New(strings.Join(lines, "\n"))
}

// describer is a call that can appear in a violation.
type describer interface {
	describeEvent() Event
}

// collector builds a Report from concurrent workers, independently of their interleaving.
type collector struct {
	mutex  sync.Mutex
	report Report
}

// addViolation blames verified. Context entries whose description is empty are skipped.
func (c *collector) addViolation(kind Kind, summary string, verified describer, context ...describer) {
	violation := Violation{Kind: kind, Summary: summary, Events: []Event{verified.describeEvent()}}
	violation.provenAt = violation.Events[0].End
	for _, call := range context {
		if call == nil {
			continue
		}
		if event := call.describeEvent(); event.Description != "" && !slices.Contains(violation.Events, event) {
			violation.Events = append(violation.Events, event)
		}
	}
	slices.SortStableFunc(violation.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.ViolationCount++
	c.report.CountByKind[kind]++
	c.addExample(violation)
}

// addReport adds the report of one partition.
func (c *collector) addReport(other *Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.WriteCount += other.WriteCount
	c.report.ReadCount += other.ReadCount
	c.report.UnknownWriteCount += other.UnknownWriteCount
	c.report.ViolationCount += other.ViolationCount
	for kind, count := range other.CountByKind {
		c.report.CountByKind[kind] += count
	}
	for _, violation := range other.Violations {
		c.addExample(violation)
	}
}

// addExample keeps violation if it is among the earliest. It needs the mutex.
func (c *collector) addExample(violation Violation) {
	position, _ := slices.BinarySearchFunc(c.report.Violations, violation, func(a, b Violation) int {
		if a.provenAt != b.provenAt {
			return cmp.Compare(a.provenAt, b.provenAt)
		}
		return cmp.Compare(a.String(), b.String())
	})
	examples := slices.Insert(c.report.Violations, position, violation)
	c.report.Violations = examples[:min(len(examples), maxExampleCount)]
}

func (c *Check) describeEvent() Event {
	text := fmt.Sprintf(
		"check %q %q %q: %s at index %d, interval [%s, %s]",
		c.Subject,
		c.Action,
		c.Resource,
		c.Reason,
		c.Index,
		c.Earliest,
		c.Latest,
	)
	if c.GrantID != "" {
		text += fmt.Sprintf(", grant %s expiring %s", c.GrantID, c.ExpiresAt)
	}
	return Event{c.Call, text}
}

func (w *Write) describeEvent() Event {
	return Event{w.Call, fmt.Sprintf("write by %q {%v}: {%v}", w.Caller, w.Request, w.Result)}
}

func (r *Read) describeEvent() Event {
	if r.Grant == nil {
		return Event{r.Call, fmt.Sprintf("read %s: not found", r.GrantID)}
	}
	return Event{r.Call, fmt.Sprintf("read %s: {%v}", r.GrantID, r.Grant)}
}

func (f Floor) describeEvent() Event {
	return Event{Call{Start: f.ObservedAt, End: f.ObservedAt}, fmt.Sprintf("index %d has floor %s", f.Index, f.Floor)}
}
