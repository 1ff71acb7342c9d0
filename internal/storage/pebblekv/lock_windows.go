package pebblekv

import "os"

// lockForReading does nothing: Pebble opens its lock file without sharing, so an open file already excludes it.
func lockForReading(*os.File) error { return nil }
