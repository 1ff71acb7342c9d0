// Package migration defines the cluster formats, and names each rule of apply that a format changed.
//
// Every replica must compute the same outcome and audit record from a log entry, whichever version of grantd
// applies it. The rules of apply therefore have a replicated version, the cluster format, which a log entry raises.
// Code that behaves differently from a released version declares a Rule here, in the file of its feature, and keeps
// the released behavior while tables.View.HasRule is false.
package migration

import "polaris.example/grantd/internal/model"

// Format is a version of the rules by which log entries are applied and stored.
type Format uint32

// Version 0.N.0 of grantd introduced format N.
const (
	Format1 Format = iota + 1
	Format2
	Format3
	Format4
	Format5
	Format6

	// MinServingFormat is the oldest format in which this program serves, which a rolling upgrade needs.
	// It applies the rules of older formats only to replay a log that an earlier version wrote.
	MinServingFormat = Format4
	// LatestFormat is the newest format that this program can apply.
	LatestFormat Format = model.LatestClusterFormat
)

// DecodeFormat converts the format field of a message. Version 0.1.0 left that field unset.
func DecodeFormat(field uint32) Format { return max(Format(field), Format1) }
