package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
)

// AdoptSettings writes into the template the settings that a new machine for the node name
// should have, given the statuses of the running nodes. Operators edit the nodes' own files, so
// the template alone is outdated. It returns what the operator must still review or copy.
func (d Deployment) AdoptSettings(name string, statuses []*pb.GetStatusResponse) (notes []string, err error) {
	// A copy of the chart's settings would stay in effect after the operator has removed them from its values.
	if errors.Is(checkAbsent(d.joinPath(helmFileName)), fs.ErrExist) {
		return []string{"On Kubernetes, put the files in " + d.GetNodeDirectory(name) + " instead, and apply `grantd helm-values`."}, nil
	}
	var reported []config.Settings
	for _, status := range statuses {
		if status.GetSettings() == "" {
			continue
		}
		settings, err := config.ParseSettings(status.GetSettings())
		if err != nil {
			return nil, fmt.Errorf("the settings of node %q: %w", status.GetNode(), err)
		}
		// A node that still answers keeps its own settings.
		if status.GetNode() == name {
			reported = []config.Settings{settings}
			break
		}
		reported = append(reported, settings)
	}
	if len(reported) == 0 {
		return []string{"No node reports its settings, so config.json has those of template.json. Compare it with a running node's."}, nil
	}
	selected, notes := selectSettings(reported)
	return notes, config.UpdateFile(d.joinPath(templateFileName), func(template *config.Config) error {
		return template.ReplaceSettings(selected)
	})
}

// isInputFileSetting reports whether the setting names a file that a replica reads and that a new node's directory lacks.
func isInputFileSetting(name string) bool {
	// The top-level paths name devices and outputs. Those within any section name inputs.
	return strings.Contains(name, ".") && strings.HasSuffix(name, "_file")
}

// selectSettings takes the most common value of each setting.
func selectSettings(reported []config.Settings) (selected config.Settings, notes []string) {
	selected = config.Settings{}
	for _, settings := range reported {
		maps.Copy(selected, settings)
	}
	for _, name := range slices.Sorted(maps.Keys(selected)) {
		countByValue := map[string]int{}
		for _, settings := range reported {
			countByValue[settings[name]]++
		}
		// The empty string, for a node without the setting, is last and so loses a tie.
		values := slices.Sorted(maps.Keys(countByValue))
		slices.Reverse(values)
		value := slices.MaxFunc(values, func(a, b string) int { return countByValue[a] - countByValue[b] })
		if len(values) > 1 {
			switch name {
			case "host_clock":
				// Only this value is safe on any machine.
				value = strconv.Quote(config.HostClockMayFreeze)
			case "oidc.console_url", "independent_callers", "confirmer_count", "vmclock_marker_signals_snapshots":
				// Except for the first, these are declarations, which a majority cannot make for another machine.
				value = ""
			case "max_unconfirmed_outage":
				// Any duration above zero is a declaration.
				if value = strconv.Quote(config.Duration(0).String()); countByValue[value] == 0 {
					value = ""
				}
			}
			notes = append(notes, fmt.Sprintf("Review %s in config.json: the running nodes differ in it.", name))
		}
		if selected[name] = value; value == "" {
			delete(selected, name)
		}
	}
	expanded := selected.ExpandArrays()
	for _, name := range slices.Sorted(maps.Keys(expanded)) {
		if isInputFileSetting(name) {
			notes = append(notes, fmt.Sprintf("Also copy %s (%s) from a running node.", expanded[name], name))
		}
	}
	// This one is a statement about a machine's storage, and a wrong one hides a restore.
	const declaration = "saved_mark_beyond_restore"
	if _, isSet := selected[declaration]; isSet {
		delete(selected, declaration)
		notes = append(notes, "Set "+declaration+" in config.json if it holds for the new machine too.")
	}
	return selected, notes
}
