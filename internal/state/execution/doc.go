// Package execution defines an operation and the context in which it runs, and turns each executed write into an audit event.
package execution
