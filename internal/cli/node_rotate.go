package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/admin"
	"polaris.example/grantd/internal/ops/deployment"
)

func newNodeRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate NAME --output DIRECTORY",
		Short: "Create new keys and a new server certificate for a node",
		Long: `Create new keys and a new server certificate for a node.

The cluster accepts the old and the new keys until "node retire-keys". For keys
that may be stolen, use "node replace", which refuses the old ones at once.`,
		Example: "  grantd node rotate a1 --output a1-keys --directory prod\n  grantd node rotate a1 --keys tls --output a1-tls --directory prod",
	}
	kinds := command.Flags().StringSlice("keys", []string{"peer", "witness", "tls"}, "the `kinds` of key to rotate")
	outputDirectory := addOutputFlag(command)
	addServerNameFlag(command)
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		rotation, err := parseRotation(*kinds)
		if err != nil {
			return err
		}
		if request.ServerNames != nil && !rotation.Certificate {
			return fmt.Errorf("--%s needs a new certificate, but --keys %q lacks tls", serverNameFlag, *kinds)
		}
		result, err := s.cluster.RotateNode(ctx, request, rotation, *outputDirectory)
		if err != nil {
			return err
		}
		instructions := []string{fmt.Sprintf("Copy the files in %s over those in the directory of %s.", *outputDirectory, request.Name)}
		if rotation.HasKeys() {
			instructions = append(instructions,
				"Restart `grantd witness`, wait for /readyz, and restart `grantd serve`.",
				fmt.Sprintf("Then run `grantd node retire-keys %s`.", request.Name))
		}
		return s.printNodeResult(result, instructions...)
	})
}

func parseRotation(kinds []string) (rotation deployment.Rotation, err error) {
	fields := map[string]*bool{"peer": &rotation.PeerKey, "witness": &rotation.WitnessKey, "tls": &rotation.Certificate}
	for _, kind := range kinds {
		if fields[kind] == nil {
			return rotation, fmt.Errorf("--keys has %q, expected peer, witness or tls", kind)
		}
		*fields[kind] = true
	}
	if len(kinds) == 0 {
		err = errors.New("--keys is empty, expected peer, witness or tls")
	}
	return rotation, err
}

func newNodeRetireKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire-keys NAME",
		Short: "End a rotation by refusing the node's old keys",
		Long: `End a rotation by refusing the node's old keys.

A node that still uses them refuses checks until it restarts with the new ones.`,
	}
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		result, err := s.cluster.RetireNodeKeys(ctx, request)
		if err != nil {
			return err
		}
		return s.printNodeResult(result,
			fmt.Sprintf("The cluster accepts only the newest keys of %s. Run `grantd node sync` on every node's config.json.", request.Name))
	})
}
