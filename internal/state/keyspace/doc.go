// Package keyspace defines the layout of the state store: the prefix of each table, and the values by which keys are ordered.
package keyspace
