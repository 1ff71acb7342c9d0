package main

// Windows has no database of time zones for --time-zone.
import _ "time/tzdata"
