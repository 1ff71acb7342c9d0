package state

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/cluster"
	"polaris.example/grantd/internal/wire"
)

var errRestored = errors.New("the state was restored and must be opened again")

// Restore turns the state of a backup into the first state of a new cluster.
// journal/decisions/disaster-recovery.md has the reasoning.
type Restore struct {
	// Nodes replaces the list of nodes, which may name keys that were retired since.
	Nodes []*pb.Node
	// Retirements are added to those of the state, which lacks the ones that followed it.
	Retirements []*pb.ServerKeyRetirement
	// Admin becomes an admin, and its certificate the only credential until
	// AcceptGrants. Any other may have lost its validity or its roles since the backup.
	Admin *wire.Caller
	// LastCorrectTime, if nonzero, is a time before the clocks ran ahead. It becomes the floor.
	LastCorrectTime model.Time
	// PresentTime, by the corrected clocks, is required with LastCorrectTime.
	PresentTime model.Time
	// CommitIndex is the last index that the source of an offline backup knew to be committed, or 0 for another backup.
	CommitIndex uint64
}

func (r Restore) validateAgainst(summary *tables.Summary) error {
	floor := summary.Floor
	switch {
	case summary.Membership.GetIndex() == 0:
		return errors.New("the state is that of a cluster that never started")
	case r.Admin.GetCertificateSerial() == "":
		return errors.New("the recovery credential is not a certificate")
	case r.LastCorrectTime < 0 || r.LastCorrectTime != 0 && r.LastCorrectTime >= floor:
		return fmt.Errorf("the last correct time is %s, expected a time before the backup's floor, %s", r.LastCorrectTime, floor)
	case r.PresentTime < r.LastCorrectTime:
		return fmt.Errorf("the present time is %s, expected one after the last correct time", r.PresentTime)
	case r.LastCorrectTime != 0:
		floor = r.LastCorrectTime
	}
	if failure := summary.Access.AuthenticateForRecovery(r.Admin, floor); failure != nil {
		return fmt.Errorf("the restored cluster would refuse the recovery certificate: %s", failure.Message)
	}
	return nil
}

// Restore applies restore as the next entry, with the given hash, and returns the
// number of grants that it ended. Unless it lowers the floor, a later restore can repeat it from
// the log archive, so its result must be as deterministic and as stable across versions as that of Apply.
// Afterwards the Machine applies nothing more, because its index is stale.
func (m *Machine) Restore(restore Restore, hash [32]byte) (endedGrantCount int, err error) {
	if err := restore.validateAgainst(m.GetSummary()); err != nil {
		return 0, err
	}
	m.failure = errRestored
	t := m.newTransaction()
	t.BeginEntry(t.Summary.Index+1, t.Summary.Term, hash)
	cluster.StartQuarantine(t, restore.Admin)
	if restore.LastCorrectTime != 0 {
		idempotency.CloseReclaimedIDs(t, restore.LastCorrectTime, restore.PresentTime)
		t.Restore.LowerReuseTimes(restore.LastCorrectTime, restore.PresentTime)
		endedGrantCount = t.Restore.LowerFloor(restore.LastCorrectTime, restore.PresentTime,
			func(caller string, write *pb.Write) { closeOperation(t, caller, write) })
	}
	coldStart := &wire.ColdStart{DataLoss: true, Admins: []string{restore.Admin.GetSubject()}, CommitIndex: restore.CommitIndex}
	cluster.ApplyColdStart(t, coldStart)
	record := t.Cluster.NewTrustRecord(restore.Nodes)
	for _, retirement := range restore.Retirements {
		keepsAll := t.HasRule(migration.RetirementsAreKept)
		// Without that rule, only an equal retirement makes a signed one redundant.
		isEqual := func(other *pb.ServerKeyRetirement) bool { return proto.Equal(other, retirement) }
		if !trust.HasRetirement(record, retirement) ||
			!keepsAll && len(retirement.GetSignature()) > 0 && !slices.ContainsFunc(record.GetRetirements(), isEqual) {
			trust.RetireServerKeys(record, []*pb.ServerKeyRetirement{proto.CloneOf(retirement)}, keepsAll)
		}
	}
	t.Cluster.PutTrustRecord(record)
	t.Policy.AddRole(access.Principal{Name: restore.Admin.GetSubject()}, access.RoleAdmin)
	e := execution.NewRecoveryContext(t, restore.Admin)
	e.AuditMembers(coldStart, true)
	e.AppendAuditRecords(nil)
	return endedGrantCount, m.commitTransaction(t)
}

// closeOperation makes every retry of write fail.
func closeOperation(t *tables.Transaction, caller string, write *pb.Write) {
	op := newOperation(write)
	id, failure := validateOperation(op)
	if failure != nil {
		return
	}
	outcome := execution.NewFailedOutcome(apierror.NewForField(apierror.RetryWindowClosed, idempotency.OperationIDField,
		"it was used before the cluster's time was corrected; the operation will not run again"))
	outcome.RequestHash = t.Outcomes.HashRequest(write, op.GetOperationId())
	t.Outcomes.PutOutcome(id, caller, outcome)
}
