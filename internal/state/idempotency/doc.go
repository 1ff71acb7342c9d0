// Package idempotency runs each operation ID at most once: it admits IDs and finds their recorded outcomes.
package idempotency
