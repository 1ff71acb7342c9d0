// Package clock turns signed observations from clock witnesses into intervals
// that contain true time. It is pure: readings and messages go in, and nothing
// here reads a clock.
//
// Three rules carry the reasoning.
//
// Elapsed time is an interval. A Reading holds two timebases, and one of them is
// assumed to run at the real rate. The larger elapsed time therefore bounds true
// elapsed time from above, and the smaller one from below.
//
// A signature proves origin, not truth. Up to two witnesses may sign any time. Of
// three or more observations, the third-highest lower bound and the third-lowest
// upper bound are each implied by an honest one, so this quorum interval contains
// true time. The decision interval is its hull with the local observation.
//
// A freeze can stop both timebases, after which old evidence looks fresh. An
// Estimate therefore names the lease round that its remote evidence and a probe of the local witness postdate, and
// a CallerTimebase measures the time that only the caller saw pass.
//
// Beyond that model, a baseline keeps a step of many witnesses from moving the floor or deciding a check.
//
// journal/decisions/time-model.md and journal/decisions/clock-steps.md record the alternatives and measurements.
package clock
