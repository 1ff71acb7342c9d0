// Package rawsocket reads and writes TCP sockets without notifying Go's scheduler.
//
// Package net treats each read and write as a call that may block, although its sockets never do. In a
// process that is often idle, each such call wakes the runtime's monitor thread, which then polls
// every 20 µs and hands the caller's processor to another thread. journal/measurements/cpu-per-check.md has the cost.
package rawsocket
