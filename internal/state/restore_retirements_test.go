package state_test

import (
	"bytes"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRestoreOmitsAnIncludedRetirementOnlyFromFormat6(t *testing.T) {
	first, second := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	newRetirement := func(keys ...[]byte) *pb.ServerKeyRetirement {
		return &pb.ServerKeyRetirement{KeyFingerprints: keys, AuthorityPublicKey: []byte("authority"), Signature: []byte{1}}
	}
	for format, expectedCount := range map[migration.Format]int{migration.Format5: 2, migration.Format6: 1} {
		f := statetest.NewFixtureOfFormat(t, format)
		_, err := f.Machine.Restore(state.Restore{
			Nodes: []*pb.Node{statetest.NewNode("a1", true, 7)}, Admin: statetest.RecoveryCaller,
			Retirements: []*pb.ServerKeyRetirement{newRetirement(first, second), newRetirement(first), newRetirement(first)},
		}, [32]byte{0xff})
		testutil.RequireNoError(t, err)
		f.ReopenMachine(state.Options{})
		testutil.RequireEqual(t, "retirements", len(f.Machine.GetSummary().Trust.GetRetirements()), expectedCount)
	}
}
