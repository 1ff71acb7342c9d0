package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
)

const independentCallersUsage = "with may-freeze: declare that no caller or agent shares a physical host with a node"

const confirmerCountUsage = "with may-freeze: declare that `N`+1 replicas of different zones of one site are never faulty at the same time"

func newInitCommand() *cobra.Command {
	var (
		directory     string
		nodeArguments []string
		spec          deployment.Spec
	)
	command := &cobra.Command{
		Use:   "init --directory DIRECTORY --host-clock continuous|may-freeze --node NAME,SITE,HOST[:PORT][,ZONE] ...",
		Short: "Write the configuration, keys and certificates of a new cluster",
		Long: `Write the configuration, keys and certificates of a new cluster of five or six voters.

Each node gets one self-contained directory to copy to its machine. Nothing is overwritten.

--host-clock has no default. Choose "continuous" only if the host's clock or the
witness keeps running whenever real time does, as on bare metal. Choose "may-freeze"
for virtual machines. A check then takes a round trip to another site, or with zones
and --confirmer-count one within its own site.`,
		Example: `  grantd init --directory prod --host-clock may-freeze --confirmer-count 1 \
    --node a1,east,10.0.1.1,east-1 --node a2,east,10.0.1.2,east-2 \
    --node b1,central,10.0.2.1,central-1 --node b2,central,10.0.2.2,central-2 \
    --node c1,west,10.0.3.1,west-1 --node c2,west,10.0.3.2,west-2`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := config.ValidateVoterCount(len(nodeArguments)); err != nil {
				return fmt.Errorf("--node is given %d times: %w", len(nodeArguments), err)
			}
			for _, argument := range nodeArguments {
				fields := strings.Split(argument, ",")
				if len(fields) != 3 && len(fields) != 4 {
					return fmt.Errorf("--node is %q, expected NAME,SITE,HOST[:PORT][,ZONE]", argument)
				}
				voter, err := deployment.NewNodeSpec(strings.TrimSpace(fields[0]), strings.TrimSpace(fields[1]), strings.TrimSpace(fields[2]))
				if err != nil {
					return err
				}
				if len(fields) == 4 {
					voter.Zone = strings.TrimSpace(fields[3])
				}
				spec.Voters = append(spec.Voters, voter)
			}
			files := deployment.Deployment(directory)
			if err := files.Create(spec); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintln(output, "Created a cluster. Copy each node's directory to its machine:")
			for _, voter := range spec.Voters {
				fmt.Fprintf(output, "  %s -> %s\n", files.GetNodeDirectory(voter.Name), voter.Host)
			}
			fmt.Fprintf(
				output,
				"%s\nOnce all of them run, found the cluster with `grantd recover confirm-disks --directory %s`.\nKeep ca.key off the nodes.\n",
				nodeStartInstructions,
				directory,
			)
			fmt.Fprintf(output, "\n%s\n", strings.Join(spec.DescribeCosts(), "\n"))
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&directory, "directory", "", "the output `directory`")
	flags.StringArrayVar(
		&nodeArguments,
		"node",
		nil,
		fmt.Sprintf(
			"a voter as `NAME,SITE,HOST[:PORT][,ZONE]`, five or six times; it uses three ports from PORT (default %d)",
			deployment.DefaultPort,
		),
	)
	flags.StringVar(&spec.HostClock, "host-clock", "", `"continuous" or "may-freeze"`)
	flags.IntVar(&spec.ConfirmerCount, "confirmer-count", 0, confirmerCountUsage)
	flags.BoolVar(&spec.IndependentCallers, "independent-callers", false, independentCallersUsage)
	flags.StringVar(
		&spec.WitnessSource,
		"witness-source",
		config.WitnessSourceKernel,
		`"kernel", or "simulated" for a trial on hosts without a synchronized clock`,
	)
	flags.StringVar(&spec.Admin, "admin", deployment.DefaultAdmin, "the `subject` of the first admin")
	flags.StringSliceVar(&spec.ServerNames, serverNameFlag, nil, "further `names` of all nodes, such as that of a load balancer")
	requireFlags(command, "directory", "host-clock", "node")
	return command
}

const nodeStartInstructions = "In that directory, run both `grantd witness --config config.json` and `grantd serve --config config.json`."
