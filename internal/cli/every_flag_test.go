//go:build integration || race

package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// visitFlags calls visit with the arguments that select each command, and each of its flags.
func visitFlags(command *cobra.Command, visit func(path []string, flag *pflag.Flag)) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { visit(strings.Fields(command.CommandPath())[1:], flag) })
	for _, subcommand := range command.Commands() {
		visitFlags(subcommand, visit)
	}
}

// The trailing --help keeps a command from running if its flags are accepted.
func TestEveryFlagRefusesASecondValueAndAnEmptyValue(t *testing.T) {
	t.Parallel()
	valuesByType := map[string][2]string{
		"bool": {"true", "false"}, "duration": {"1s", "2s"}, "time": {"2030-01-02T15:04:05Z", "2031-01-02T15:04:05Z"},
	}
	visitFlags(newRootCommand(), func(path []string, flag *pflag.Flag) {
		prefix := "--" + flag.Name + "="
		if flag.Name != "reason" && flag.Name != "description" {
			requireCommand(t, "", append(path, prefix, "--help"), 2, "must not be empty")
		}
		if kind := flag.Value.Type(); !strings.HasSuffix(kind, "Slice") && !strings.HasSuffix(kind, "Array") {
			values, found := valuesByType[kind]
			if !found {
				values = [2]string{"10", "20"}
			}
			switch flag.Name {
			case "max-sign-in-age":
				values = valuesByType["duration"]
			case "context":
				values = [2]string{`{"a":1}`, `{"a":2}`}
			}
			requireCommand(t, "", append(path, prefix+values[0], prefix+values[1], "--help"), 2, "takes one value")
		}
	})
}
