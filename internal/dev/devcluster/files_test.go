package devcluster

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/membership"
)

func TestTemplateHasTheKeysOfCheckReplicas(t *testing.T) {
	var specs []deployment.NodeSpec
	for _, name := range append(slices.Clone(Voters), "r1", "r2") {
		spec, err := deployment.NewNodeSpec(name, map[byte]string{'a': "a", 'b': "b", 'c': "c", 'r': "a"}[name[0]], name+".invalid")
		testutil.RequireNoError(t, err)
		specs = append(specs, spec)
	}
	files := deployment.Deployment(t.TempDir())
	testutil.RequireNoError(t, files.Create(deployment.Spec{
		Voters: specs[:len(Voters)], Admin: deployment.DefaultAdmin,
		HostClock: config.HostClockMayFreeze, WitnessSource: config.WitnessSourceSimulated,
	}))
	for _, spec := range specs[len(Voters):] {
		testutil.RequireNoError(t, addCheckReplica(files, spec))
		entry, entryError := files.LoadNodeEntry(spec.Name)
		nodes, err := files.LoadTemplateNodes()
		testutil.RequireNoError(t, errors.Join(entryError, err))
		testutil.RequireEqual(t, "the template has "+spec.Name, proto.Equal(membership.FindNode(nodes, spec.Name), entry.ToProto()), true)
	}
}
