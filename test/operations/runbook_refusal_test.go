//go:build integration

package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// An operator's shell continues after a command has failed. The stand-in for grantd refuses the command in $REFUSED.
const refusingShell = `
	grantd() {
		if [ "$2" = "$REFUSED" ]; then return 1; fi
		if [ "$2" = create-offline ]; then [ -e data/LOCK ] && touch "$3"; fi &&
		if [ "$2" = restore ]; then [ -e "$3" ] && mkdir data && touch data/LOCK; fi
	}
	runuser() { "${@:4}"; }
	systemctl() { if [ "$1" = start ]; then mkdir -p data; touch data/LOCK started; fi; }
	timeout() { :; }
`

func TestRefusedRunbookBlockLosesNothingAndCanBeRepeated(t *testing.T) {
	blocksByHeading := readRunbookBlocks(t)
	for _, test := range []struct{ heading, refusedCommand, afterRefusal, afterRepetition string }{
		{"Apply the archived log", "apply-log", "! -e started", "-e started"},
		{"Restore each voter", "restore", "! -e started", "-e started -a -e data-before-id/audit.archive/segment"},
		{"Lower the floor", "create-offline", "! -e started", "-e started -a -e data/audit.archive/segment"},
		{"Lower the floor", "restore", "! -e started", "-e started -a -e data/audit.archive/segment"},
		{"Resume service", "accept-grants", "-e recovery.key", "! -e recovery.key"},
	} {
		t.Run(test.heading+" "+test.refusedCommand, func(t *testing.T) {
			runScript(t, t.TempDir(), `mkdir -p data/audit.archive; echo id > cluster-id
				touch data/LOCK data/audit.archive/segment grantd.backup last-correct-time recovery.key
				REFUSED=$COMMAND bash -c "$BLOCK" || true
				[ `+test.afterRefusal+` ] || { find; exit 1; }
				REFUSED= bash -c "$BLOCK"
				[ `+test.afterRepetition+` ] || { find; exit 1; }`,
				"COMMAND="+test.refusedCommand, "BLOCK="+refusingShell+strings.Join(blocksByHeading[test.heading], ""))
		})
	}
}

// restoringShell refuses a second restore, as the command does. The file "started" exists while the node runs.
const restoringShell = `
	grantd() {
		if [ "$2" = create-offline ]; then return; fi
		grep -q former config.json && mkdir data && touch data/LOCK data/restored && echo '{"cluster_id": "id"}' > config.json
	}
	runuser() { "${@:4}"; }
	systemctl() { if [ "$1" = start ]; then touch started; else rm -f started; fi; }
`

func TestRepeatedRunbookBlockKeepsARestoredVoterRunning(t *testing.T) {
	blocksByHeading := readRunbookBlocks(t)
	for name, test := range map[string]struct{ heading, setup string }{
		"old disk":    {"Restore each voter", "mkdir data; touch data/LOCK"},
		"new machine": {"Restore each voter", ":"},
		"floor":       {"Lower the floor", "mkdir -p data/audit.archive"},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, t.TempDir(), test.setup+`; echo id > cluster-id; echo '{"cluster_id": "former"}' > config.json; touch last-correct-time
				for attempt in 1 2; do
					bash -c "$BLOCK" && [ -e started -a -e data/restored ] || { echo "attempt $attempt"; find; exit 1; }
				done`, "BLOCK="+restoringShell+strings.Join(blocksByHeading[test.heading], ""))
		})
	}
}

func readRunbookBlocks(t *testing.T) (blocksByHeading map[string][]string) {
	blocksByHeading = map[string][]string{}
	var heading string
	text := testutil.ReadFile(t, filepath.Join(repositoryRoot, "docs/runbook.md"))
	for _, match := range runbookElementPattern.FindAllStringSubmatch(text, -1) {
		if match[1] != "" {
			heading = match[1]
		} else {
			blocksByHeading[heading] = append(blocksByHeading[heading], match[2])
		}
	}
	return blocksByHeading
}
