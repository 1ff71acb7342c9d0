// Package removals describes to its caller what a revocation has ended.
package removals
