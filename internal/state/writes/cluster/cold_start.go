package cluster

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/elevation"
	"polaris.example/grantd/internal/wire"
)

// ApplyColdStart sets the members. A first start also sets the nodes and the admins, and a data loss suspends the grants.
func ApplyColdStart(t *tables.Transaction, coldStart *wire.ColdStart) {
	if t.Summary.Membership.GetIndex() == 0 || coldStart.GetDataLoss() {
		t.StartHistory()
	}
	if t.Summary.Membership.GetIndex() == 0 {
		t.Cluster.SetNodes(coldStart.GetNodes())
		for _, subject := range coldStart.GetAdmins() {
			t.Policy.AddRole(access.Principal{Name: subject}, access.RoleAdmin)
		}
	}
	if t.HasRule(migration.DataLossAdoptsSyncedNodes) && coldStart.GetDataLoss() &&
		model.Time(coldStart.GetNodesAsOfUnixNanos()) > t.Summary.Floor {
		t.Cluster.SetNodes(coldStart.GetNodes())
	}
	if coldStart.GetDataLoss() && t.HasRule(migration.TrustRecordHasGenerations) {
		startTrustEpoch(t, coldStart.GetTrustRecord())
	}
	t.Cluster.SetMembers(coldStart.GetMembers())
	if coldStart.GetDataLoss() {
		t.Cluster.RecordDataLoss()
	}
	if caller := coldStart.GetRecoveryCaller(); caller != nil {
		StartQuarantine(t, caller)
	}
}

// startTrustEpoch continues from the newer of the stored record and known, which may be nil. The
// result is newer than every record of the lost history, because each data loss raises the term.
func startTrustEpoch(t *tables.Transaction, known *pb.TrustRecord) {
	if !trust.IsNewer(known, t.Summary.Trust) {
		known = t.Summary.Trust
	}
	for _, keyFingerprint := range trust.ListAuthorityKeys(known, pb.TrustRecord_Authority_RETIRED) {
		t.Policy.RetireAuthority(keyFingerprint)
	}
	next := trust.BeginGeneration(known)
	trust.StartEpoch(next, t.Summary.Term)
	t.Cluster.PutTrustRecord(next)
}

// StartQuarantine makes the certificate of caller the only credential, and an admin,
// until AcceptGrants: any other may have lost its validity or its roles in the missing
// history. It cancels the pending requests, each of which may have been granted and revoked there.
func StartQuarantine(t *tables.Transaction, caller *wire.Caller) {
	t.Cluster.PutRecoveryCaller(caller)
	e := execution.NewRecoveryContext(t, caller)
	for _, id := range t.Requests.ListRequestIDs() {
		if q, exists := t.Requests.FindRequest(id); exists && q.State == pb.AccessRequest_PENDING {
			elevation.CloseRequest(e, q, pb.AccessRequest_CANCELED, "the cluster recovered with data loss")
			t.Requests.PutRequest(q)
		}
	}
}

type acceptGrantsOperation struct{ *pb.AcceptGrantsRequest }

func (acceptGrantsOperation) ValidateRequest() *apierror.Error { return nil }

func (op acceptGrantsOperation) FindFormat4Feature() string {
	if op.RevocationsRepeated {
		return "revocations_repeated"
	}
	return ""
}

func (op acceptGrantsOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.AcceptGrants, access.Cluster); refusal != nil {
		return refusal
	}
	if e.Summary.GrantsSuspended {
		if e.HasRule(migration.AcceptGrantsNeedsStatement) && !op.RevocationsRepeated {
			return apierror.NewForField(apierror.FailedPrecondition, "revocations_repeated",
				`it is false, so revoked grants could work again; run "grantd recover replay-audit", `+
					`then "grantd recover accept-grants" of this release, or set the field and use a new operation_id`)
		}
		e.Cluster.SuspendGrantsBefore(0)
		e.Cluster.EndQuarantine()
		e.Change.Kind = pb.Change_GRANTS_ACCEPTED
	}
	return nil
}

// NewAcceptGrants returns the operation of Write.AcceptGrants.
func NewAcceptGrants(request *pb.AcceptGrantsRequest) execution.Operation {
	return acceptGrantsOperation{request}
}
