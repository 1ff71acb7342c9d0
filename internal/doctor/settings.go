package doctor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/trust"
)

// examineSettings names the nodes whose settings differ from those of most nodes of their version.
func (s *diagnosisState) examineSettings() {
	settingsByNode := map[string]config.Settings{}
	nodesByVersion := map[string][]string{}
	for _, status := range s.statuses {
		if settings, err := config.ParseSettings(status.GetSettings()); err == nil {
			settingsByNode[status.GetNode()] = normalizeSettings(settings)
			nodesByVersion[status.GetVersion()] = append(nodesByVersion[status.GetVersion()], status.GetNode())
		}
	}
	for _, version := range slices.Sorted(maps.Keys(nodesByVersion)) {
		nodes := nodesByVersion[version]
		countEqual := func(node string) (count int) {
			for _, other := range nodes {
				if maps.Equal(settingsByNode[node], settingsByNode[other]) {
					count++
				}
			}
			return count
		}
		reference := slices.MaxFunc(nodes, func(a, b string) int { return cmp.Compare(countEqual(a), countEqual(b)) })
		for _, node := range nodes {
			if differences := listDifferences(settingsByNode[node], settingsByNode[reference]); len(differences) > 0 {
				s.AddFinding(Warning, "settings_differ", node,
					fmt.Sprintf("These nodes run with other settings than %s: %s.", reference, strings.Join(differences, "; ")),
					"Make the settings in config.json equal, and restart `grantd serve` on the nodes that you change, one at a time.")
			}
		}
	}
}

// normalizeSettings leaves what must be equal on all nodes.
func normalizeSettings(settings config.Settings) config.Settings {
	settings = settings.ExpandArrays()
	for name := range settings {
		if config.IsMachineSetting(name) {
			delete(settings, name)
		} else if config.IsPathSetting(name) {
			settings[name] = "set"
		}
	}
	return settings
}

func listDifferences(actual, expected config.Settings) (differences []string) {
	union := maps.Clone(actual)
	maps.Copy(union, expected)
	for _, name := range slices.Sorted(maps.Keys(union)) {
		if actual[name] != expected[name] {
			differences = append(differences,
				fmt.Sprintf("%s is %s, not %s", name, cmp.Or(actual[name], "unset"), cmp.Or(expected[name], "unset")))
		}
	}
	return differences
}

// examineStagedNodes finds a replacement that a leader should have committed.
func (s *diagnosisState) examineStagedNodes() {
	for _, status := range s.statuses {
		for _, peer := range status.GetNodes() {
			if name := peer.GetNode().GetName(); peer.GetStaged() && status.GetLeader() != "" && !s.hasFinding(name) {
				s.AddFinding(Warning, "replacement_staged", name,
					"The node was replaced without a quorum, and its new keys are not committed yet.",
					"Look again in a few seconds. If the finding stays, repeat `grantd node replace`.")
			}
		}
	}
}

// examineServerKeys finds the nodes that clients refuse, as after the restore of a machine with its earlier certificate.
func (s *diagnosisState) examineServerKeys() {
	for _, status := range s.statuses {
		if trust.IsServerKeyRetired(status.GetTrustRecord(), status.GetServerKey()) {
			s.AddFinding(
				Warning,
				"server_key_retired",
				status.GetNode(),
				"The key of the node's server certificate is retired, so the SDK refuses it.",
				"Run `grantd node rotate NAME --keys tls`, and install its files.",
			)
		}
	}
}
