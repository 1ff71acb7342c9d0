package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/importer"
	"polaris.example/grantd/internal/ops/manifest"
)

func newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Bring the cluster to the configuration in a YAML file",
		Long: `Bring the cluster to the configuration in a YAML file, and print the difference.

The file has an owner, and the lists groups, action_sets, conditions, deny_rules, entitlements, roles, memberships and grants.
It is first applied to a state machine in memory, so an invalid file changes nothing. A second run writes nothing.
It needs the admin role, or the auditor role with --dry-run.`,
		Example: "  grantd apply access.yaml --dry-run --prune",
		Args:    cobra.ExactArgs(1),
	}
	var options manifest.Options
	flags := command.Flags()
	isDryRun := flags.Bool("dry-run", false, "print the difference, and write nothing")
	flags.BoolVar(&options.Prune, "prune", false, "delete what the file's owner has, and the file no longer declares")
	flags.BoolVar(&options.TakeOwnership, "take-ownership", false, "move the declared objects of another owner to this file")
	flags.BoolVar(&options.RestoreRevoked, "restore-revoked", false, "create the declared items that were revoked by hand")
	flags.BoolVar(&options.AcceptReusedNames, "accept-reused-names", false, "give the declared items to the new users of leavers' subjects")
	hasExitCode := flags.Bool("exit-code", false, "exit with 1 if there is a difference")
	timeFormat := addTimeFormatFlags(flags)
	newClientCommand(command, func(ctx context.Context, s *session) error {
		path := flags.Arg(0)
		file, err := readUntilCanceled(ctx, func() (*manifest.File, error) { return readConfigurationFile(command, path, timeFormat) })
		if err != nil {
			return err
		}
		options.Owner = file.Owner
		var plan *manifest.Plan
		var result manifest.Result
		createPlan := func() (*manifest.Plan, error) { return planConfiguration(ctx, s, path, file, options, *isDryRun) }
		lock := manifest.NewLock(s.client, file.Owner, func() {
			command.PrintErrln("grantd: waiting for another run of the owner " + file.Owner)
		})
		if *isDryRun {
			plan, err = createPlan()
		} else {
			plan, err = lock.AcquireWithPlan(ctx, createPlan)
		}
		if err != nil {
			return err
		}
		defer func() { lock.Release(ctx, result) }()
		printWarnings(command, path, plan.Warnings)
		if err := printPlan(s.printer, plan); err != nil {
			return err
		}
		outcome := "This was a dry run: nothing was written."
		if !*isDryRun {
			result, err = plan.Apply(ctx, lock)
			printWarnings(command, path, result.Warnings)
			if err != nil {
				return fmt.Errorf("%w\n%d of %d writes are known to have succeeded; run the command again to continue from there",
					prefixErrorLines(path, err), result.WriteCount, plan.CountWrites())
			}
			if err := lock.VerifyHeld(ctx); err != nil {
				return err
			}
			outcome = fmt.Sprintf("Applied with %d writes.", result.WriteCount)
		}
		if len(plan.Changes) > 0 && !s.isJSON {
			fmt.Fprintln(s.output, outcome)
		}
		if len(plan.Withheld) > 0 {
			return prefixErrorLines(path, errors.New(strings.Join(plan.Withheld, "\n")))
		}
		if *hasExitCode && len(plan.Changes) > 0 {
			return exitError(exitRefused)
		}
		return nil
	})
	command.ValidArgsFunction = completeConfigurationFile
	return command
}

var completeConfigurationFile = cobra.FixedCompletions([]string{"yaml", "yml", "json"}, cobra.ShellCompDirectiveFilterFileExt)

// readConfigurationFile reads standard input if path is "-".
func readConfigurationFile(command *cobra.Command, path string, timeFormat *timeFormatFlags) (*manifest.File, error) {
	format, input := &importer.Format{}, command.InOrStdin()
	if err := timeFormat.configureFormat(format); err != nil {
		return nil, err
	}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	file, err := manifest.ParseFile(input, format.ParseTime)
	return file, prefixErrorLines(path, err)
}

// prefixErrorLines accepts nil.
func prefixErrorLines(path string, err error) error {
	if err == nil {
		return nil
	}
	return errors.New(path + ": " + strings.ReplaceAll(err.Error(), "\n", "\n"+path+": "))
}

// planConfiguration returns a plan whose items the state machine has accepted in a trial.
func planConfiguration(
	ctx context.Context, s *session, path string, file *manifest.File, options manifest.Options, isDryRun bool,
) (*manifest.Plan, error) {
	state, err := manifest.ReadState(ctx, s.client, file.Owner, file.Items)
	if err != nil {
		return nil, err
	}
	if options.TakeOwnership {
		if err := state.ReadForeignRecords(ctx, s.client, file.Owner, file.Items); err != nil {
			return nil, err
		}
	}
	if !isDryRun && !slices.Contains(state.Caller.GetRoles(), "admin") {
		return nil, fmt.Errorf(`%q needs the role "admin" to apply a file; an auditor can give --dry-run`, state.Caller.GetSubject())
	}
	if err := file.CheckOmittedApprovals(state); err != nil {
		return nil, prefixErrorLines(path, err)
	}
	plan, err := manifest.NewPlan(state, file.Items, options)
	if err != nil || len(plan.Changes) == 0 {
		return plan, prefixErrorLines(path, err)
	}
	trial, err := manifest.NewTrialPlan(state, file.Items, options, plan)
	if err == nil {
		_, err = applyInMemory(ctx, trial)
	}
	return plan, prefixErrorLines(path, err)
}

// applyInMemory returns a new server to which it has applied plan.
func applyInMemory(ctx context.Context, plan *manifest.Plan) (*testserver.Server, error) {
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	if err == nil {
		_, err = plan.Apply(ctx, server)
	}
	return server, err
}

func printWarnings(command *cobra.Command, path string, warnings []string) {
	for _, warning := range warnings {
		command.PrintErrln(escapeText("grantd: warning: " + path + ": " + warning))
	}
}

var actionSymbols = map[manifest.Action]string{
	manifest.Create: "+", manifest.Adopt: "=", manifest.Update: "~", manifest.Replace: "-/+", manifest.Delete: "-",
}

func printPlan(output printer, plan *manifest.Plan) error {
	if output.isJSON {
		return output.printValue(plan, nil)
	}
	writer, countsByAction := bufio.NewWriter(output.output), map[manifest.Action]int{}
	for _, change := range plan.Changes {
		countsByAction[change.Action]++
		printChange(writer, change)
	}
	if len(plan.Changes) == 0 {
		fmt.Fprintf(writer, "No changes; %d unchanged.\n", plan.UnchangedCount)
	} else {
		var counts []string
		for _, action := range []manifest.Action{manifest.Create, manifest.Adopt, manifest.Update, manifest.Replace, manifest.Delete} {
			if count := countsByAction[action]; count > 0 {
				counts = append(counts, fmt.Sprintf("%d to %s", count, action))
			}
		}
		fmt.Fprintf(writer, "\nPlan: %s; %d unchanged.\n", strings.Join(counts, ", "), plan.UnchangedCount)
	}
	if plan.UndeclaredCount > 0 {
		fmt.Fprintf(writer, "No longer in the file, but still in force: %d. Give --prune to delete them.\n", plan.UndeclaredCount)
	}
	return writer.Flush()
}

func printChange(writer io.Writer, change *manifest.Change) {
	heading := actionSymbols[change.Action] + " " + change.Key
	if change.Effect != "" {
		heading += " (" + change.Effect + ")"
	}
	fmt.Fprintln(writer, escapeText(heading))
	for _, difference := range change.Differences {
		previous, next := manifest.FormatList(difference.Old), manifest.FormatList(difference.New)
		text := previous + next
		switch {
		case change.Action == manifest.Create || change.Action == manifest.Delete:
		case previous == "":
			text = "+ " + next
		case next == "":
			text = "- " + previous
		default:
			text = previous + " -> " + next
		}
		fmt.Fprintln(writer, escapeText("    "+difference.Field+": "+text))
	}
}
