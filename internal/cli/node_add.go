package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/deployment"
)

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --site SITE --host HOST[:PORT]",
		Short: "Write the directory of a new check replica and admit it to the cluster",
		Long: `Write the directory of a new check replica and admit it to the cluster.

--directory must be the output of init, with its CA key. The replica joins by
itself once it runs. If the cluster could not be reached, repeat the command.`,
		Example: "  grantd node add r1 --site east --host 10.0.1.3 --directory prod",
	}
	var name, site, address string
	command.Flags().StringVar(&name, "name", "", "the `name` of the check replica")
	// This takes the place of the connection flag, which accepts only existing sites.
	command.Flags().StringVar(&site, "site", "", "the `name` of its site, which may be new")
	command.Flags().StringVar(&address, "host", "", fmt.Sprintf("its `HOST[:PORT]`; it uses three ports from PORT (default %d)", deployment.DefaultPort))
	requireFlags(command, "site", "host")
	bindOperands(command, "name")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		spec, err := deployment.NewNodeSpec(name, site, address)
		if err != nil {
			return err
		}
		status, err := s.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		// PutNode would replace the keys of the existing node.
		if slices.ContainsFunc(status.GetNodes(), func(node *pb.NodeStatus) bool { return node.GetNode().GetName() == name }) {
			return fmt.Errorf("the cluster already has a node %q", name)
		}
		files := deployment.Deployment(cmp.Or(command.Flag("directory").Value.String(), implicitDirectory))
		addError := files.AddCheckReplica(spec)
		if addError != nil && !errors.Is(addError, fs.ErrExist) {
			return addError
		}
		entry, err := files.LoadNodeEntry(name)
		if err != nil {
			return err
		}
		// An existing directory is used only if an earlier attempt of this command wrote it.
		if entry.Site != site || entry.GRPCAddress != spec.GetEndpoints().GRPCAddress {
			return addError
		}
		result, err := s.client.PutNode(ctx, &pb.PutNodeRequest{Node: entry.ToProto()})
		if err != nil {
			return err
		}
		return s.printResult(result, func(t *table) {
			t.addRow(fmt.Sprintf("Added %s. Copy %s to %s.", name, files.GetNodeDirectory(name), spec.Host))
			t.addRow(nodeStartInstructions)
		})
	})
}
