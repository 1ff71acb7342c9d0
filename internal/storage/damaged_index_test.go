package storage_test

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
)

func TestDamageToTheIndexEndsWithARestart(t *testing.T) {
	for name, damage := range map[string]func(f *checkpointFixture, target *index.Index, end model.ID){
		"extra grant": func(f *checkpointFixture, _ *index.Index, _ model.ID) {
			f.addUnstoredGrant(model.Query{Subject: "mallory", Action: "read", Resource: "data"}, 0)
		},
		"revoked subjects": func(_ *checkpointFixture, target *index.Index, end model.ID) {
			for _, subject := range checkpointSubjects {
				target.RevokeSubject(subject, end.GetIndex()-1, end)
			}
		},
		"suspension": func(_ *checkpointFixture, target *index.Index, end model.ID) {
			target.SetSuspension(end, end.GetIndex()-1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCheckpointFixture(t, 1)
			machine := f.disk.GetMachine()
			damage(f, machine.GetIndex(), model.NewID(machine.GetSummary().Index+1, 0, [16]byte{}))
			f.completeCheckpoint()
			testutil.RequireEqual(t, "the checkpoint is loaded", f.restartAndCompare(), false)
		})
	}
}
