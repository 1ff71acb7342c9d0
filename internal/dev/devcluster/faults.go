package devcluster

import (
	"os"
	"path/filepath"
	"strings"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
)

// A fault file's name is the node's name and one of these suffixes.
const (
	witnessFaultSuffix   = ".witness.json"
	hostClockFaultSuffix = ".host-clock.json"
)

// ClockFault identifies an injected fault.
type ClockFault struct {
	Node string
	// Verb is the `dev fault` verb that set it: "witness" or "host-clock".
	Verb string
}

// ListClockFaults returns the faults that are saved in directory. It skips an invalid file, which its process reports.
func ListClockFaults(directory string) (faults []ClockFault) {
	entries, _ := os.ReadDir(filepath.Join(directory, faultDirectory))
	for _, entry := range entries {
		path := filepath.Join(directory, faultDirectory, entry.Name())
		if node, isWitness := strings.CutSuffix(entry.Name(), witnessFaultSuffix); isWitness {
			var fault witness.Fault
			if config.ReadJSON(path, &fault) == nil && fault != (witness.Fault{}) && fault != (witness.Fault{Mode: witness.ModeOK}) {
				faults = append(faults, ClockFault{Node: node, Verb: "witness"})
			}
		} else if node, isHostClock := strings.CutSuffix(entry.Name(), hostClockFaultSuffix); isHostClock {
			var fault hostclock.Fault
			if config.ReadJSON(path, &fault) == nil && fault != (hostclock.Fault{Rate: 1}) {
				faults = append(faults, ClockFault{Node: node, Verb: "host-clock"})
			}
		}
	}
	return faults
}
