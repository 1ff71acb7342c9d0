// Package actionsets implements the writes that change action sets.
package actionsets
