package index

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestReclaimedDelegationFreesItsActionLimits(t *testing.T) {
	x, expiresAt := New(), model.Time(time.Hour)
	rootID, delegationID := model.NewID(1, 0, [16]byte{}), model.NewID(2, 0, [16]byte{})
	x.Add(
		model.Record{
			ID:         rootID,
			Subject:    "alice",
			ExpiresAt:  expiresAt,
			Permission: model.Permission{Resource: "docs", Actions: []string{"read"}},
		},
	)
	x.Add(
		model.Record{
			ID:         delegationID,
			Parent:     rootID,
			Subject:    "bob",
			ExpiresAt:  expiresAt,
			Permission: model.Permission{Resource: "docs", Actions: []string{"read"}},
		},
	)
	x.LimitActions(model.ActionLimit{ID: delegationID, Index: 3, RequestedActions: []string{"list"}, RequestedActionSets: []string{"viewer"}})
	testutil.RequireEqual(t, "limit count", x.actionLimits.getLength(&x.arena), 2)
	x.Reclaim(expiresAt.Add(24*time.Hour), 100)
	testutil.RequireEqual(t, "limit count after the reclamation", x.actionLimits.getLength(&x.arena), 0)
	testutil.RequireEqual(t, "name count", x.names.entryCount, New().names.entryCount)
}
