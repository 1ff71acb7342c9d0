// Package panics decides how much a panic ends: one call or connection, or the process.
package panics

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
)

// LogMessage is the message of a contained panic. Such a panic is a bug, so tests fail on it.
const LogMessage = "recovered from a panic"

// ContainPanic must be deferred directly. After a panic, it logs that and calls endWork, unless that is nil.
func ContainPanic(logger *slog.Logger, endWork func()) {
	cause := recover()
	if cause == nil {
		return
	}
	LogPanic(logger, cause)
	if endWork != nil {
		endWork()
	}
}

// LogPanic logs the result of recover with its stack. A nil logger selects slog.Default.
func LogPanic(logger *slog.Logger, cause any) {
	cmp.Or(logger, slog.Default()).Error(LogMessage, "error", fmt.Sprint("panic: ", cause), "stack", string(debug.Stack()))
}

// ExitOnPanic must be deferred directly. It makes a panic end the process, even below a function that would recover from it.
func ExitOnPanic() {
	if cause := recover(); cause != nil {
		fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
		os.Exit(2)
	}
}
