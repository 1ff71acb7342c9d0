package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// freeTextFlagNames may be empty, because their values select nothing.
var freeTextFlagNames = []string{"reason", "description"}

var decimalPattern = regexp.MustCompile(`^[+-]?(0|[1-9][0-9]*)$`)

// enforceStrictInput makes command and its subcommands refuse the input that cobra and
// pflag would drop or misread. commandLine holds the arguments of the process.
func enforceStrictInput(command *cobra.Command, commandLine []string) {
	for _, set := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		set.VisitAll(func(flag *pflag.Flag) {
			if _, isStrict := flag.Value.(*strictValue); !isStrict {
				flag.Value = &strictValue{Value: flag.Value, flag: flag, command: command, commandLine: commandLine}
			}
			// The help text omits these defaults only for pflag's own types.
			if flag.DefValue == "[]" || flag.DefValue == "0s" {
				flag.DefValue = ""
			}
		})
	}
	for _, subcommand := range command.Commands() {
		enforceStrictInput(subcommand, commandLine)
	}
	if !command.Runnable() {
		return
	}
	// Without a validator, cobra ignores operands.
	validateOperands := command.Args
	if validateOperands == nil {
		validateOperands = cobra.NoArgs
	}
	command.Args = func(command *cobra.Command, operands []string) error {
		// The arguments of another program can be empty.
		runsProgram := command.Name() == execCommandName || command.Name() == superviseCommandName
		if index := slices.Index(operands, ""); index >= 0 && (!runsProgram || index <= command.ArgsLenAtDash()) {
			return addUsageHint(command, fmt.Errorf("operand %d is empty", index+1))
		}
		return validateOperands(command, operands)
	}
}

// strictValue validates the text of a flag before the flag's own Value parses it.
type strictValue struct {
	pflag.Value
	flag        *pflag.Flag
	command     *cobra.Command
	commandLine []string
	// previousText is that of the last Set, if flag.Changed.
	previousText string
}

// isList reports whether one text holds comma-separated elements.
func (v *strictValue) isList() bool { return strings.HasSuffix(v.Type(), "Slice") }

func (v *strictValue) isRepeatable() bool { return v.isList() || strings.HasSuffix(v.Type(), "Array") }

func (v *strictValue) Set(text string) error {
	switch {
	case text == "" && !slices.Contains(freeTextFlagNames, v.flag.Name):
		return errors.New("must not be empty")
	case v.flag.Changed && !v.isRepeatable() && text != v.previousText:
		return fmt.Errorf("the flag takes one value, and it is already %q", v.previousText)
	case v.isFollowingFlag(text):
		return fmt.Errorf("--%s has no value; if that text is its value, write --%s=%s", v.flag.Name, v.flag.Name, text)
	case v.isList() && strings.ContainsAny(text, "\r\n"):
		// pflag reads a list as CSV, and drops every record but the first.
		return errors.New("contains a line break; separate elements with commas")
	case v.isList() && slices.Contains(strings.Split(text, ","), ""):
		return errors.New("has an empty element")
	case strings.HasPrefix(strings.TrimPrefix(v.Type(), "u"), "int") && !v.isList() && !decimalPattern.MatchString(text):
		// pflag reads 010 as octal.
		return errors.New("expected a decimal number without leading zeros")
	}
	v.previousText = text
	return v.Value.Set(text)
}

// isFollowingFlag reports whether text is the next flag on the command line, as in
// "--reason $UNSET --dry-run". pflag would consume it as this flag's value.
func (v *strictValue) isFollowingFlag(text string) bool {
	name, isLongFlag := strings.CutPrefix(text, "--")
	name, _, _ = strings.Cut(name, "=")
	if !isLongFlag || v.command.Flags().Lookup(name) == nil {
		return false
	}
	for index := 1; index < len(v.commandLine); index++ {
		previousName, isFlag := strings.CutPrefix(v.commandLine[index-1], "--")
		if isFlag && v.commandLine[index] == text && v.command.Flags().Lookup(previousName) == v.flag {
			return true
		}
	}
	return false
}
