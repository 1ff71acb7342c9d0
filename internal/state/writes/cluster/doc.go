// Package cluster applies cold starts, and implements the writes that operate the cluster: nodes, time, recovery and audit retention.
package cluster
