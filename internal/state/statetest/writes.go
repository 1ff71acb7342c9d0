package statetest

import (
	"encoding/hex"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

// NewGrant lets subject read and write "docs/**" for ttl, with a delegation depth of 2.
func (f *WriteFactory) NewGrant(subject string, ttl time.Duration) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: f.NewID(), Subject: subject, Resource: "docs/**", Actions: []string{"write", "read", "read"},
		Ttl: durationpb.New(ttl), DelegationDepth: 2,
	}}}
}

// NewDelegation lets subject read "docs/a" for the rest of the parent's validity.
func (f *WriteFactory) NewDelegation(parent *pb.Grant, subject string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
		OperationId: f.NewID(), ParentGrantId: parent.GetGrantId(), Subject: subject, Resource: "docs/a", Actions: []string{"read"},
		DelegationDepth: max(parent.GetDelegationDepth(), 1) - 1,
	}}}
}

func (f *WriteFactory) NewRevoke(target *pb.Grant) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: f.NewID(), GrantId: target.GetGrantId()}}}
}

func (f *WriteFactory) NewRevokeSubject(subject string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: f.NewID(), Subject: subject}}}
}

func (f *WriteFactory) NewAddRole(subject, role string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_AddRole{AddRole: &pb.RoleRequest{OperationId: f.NewID(), Subject: subject, Role: role}}}
}

func (f *WriteFactory) NewRemoveRole(subject, role string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: &pb.RoleRequest{OperationId: f.NewID(), Subject: subject, Role: role}}}
}

func (f *WriteFactory) NewRevokeCertificate(serialNumber string) *pb.Write {
	request := &pb.RevokeCertificateRequest{OperationId: f.NewID(), SerialNumber: serialNumber}
	return &pb.Write{Operation: &pb.Write_RevokeCertificate{RevokeCertificate: request}}
}

func (f *Fixture) NewAcceptGrants() *pb.Write {
	request := &pb.AcceptGrantsRequest{OperationId: f.NewID()}
	request.RevocationsRepeated = f.Machine.GetSummary().GetClusterFormat() >= migration.Format4
	return &pb.Write{Operation: &pb.Write_AcceptGrants{AcceptGrants: request}}
}

func (f *WriteFactory) NewPutNode(node *pb.Node) *pb.Write {
	return &pb.Write{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{OperationId: f.NewID(), Node: node}}}
}

func (f *WriteFactory) NewRemoveNode(name string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_RemoveNode{RemoveNode: &pb.RemoveNodeRequest{OperationId: f.NewID(), Name: name}}}
}

func (f *Fixture) IssueGrant(subject string, ttl time.Duration) *pb.Grant {
	f.Helper()
	return f.ExpectWrite("admin", f.NewGrant(subject, ttl), Succeeded).Grant
}

func (f *Fixture) DelegateGrant(parent *pb.Grant, subject string) *pb.Grant {
	f.Helper()
	return f.ExpectWrite(parent.Subject, f.NewDelegation(parent, subject), Succeeded).Grant
}

// IssueChain grants alice an hour, which she delegates to bob, and he to carol.
func (f *Fixture) IssueChain() (alice, bob, carol *pb.Grant) {
	alice = f.IssueGrant("alice", time.Hour)
	bob = f.DelegateGrant(alice, "bob")
	return alice, bob, f.DelegateGrant(bob, "carol")
}

func (f *WriteFactory) NewRetireAuthority(authority string) *pb.Write {
	request := &pb.RetireAuthorityRequest{OperationId: f.NewID(), KeyFingerprint: hex.EncodeToString(getTestFingerprint(authority))}
	return &pb.Write{Operation: &pb.Write_RetireAuthority{RetireAuthority: request}}
}

func (f *Fixture) NewAcceptTime(presentTime model.Time) *pb.Write {
	request := &pb.AcceptTimeRequest{OperationId: f.NewID(), Time: presentTime.ToProto()}
	if f.Machine.GetSummary().HasRule(migration.AcceptTimeNeedsComparison) {
		interval := model.Interval{Earliest: presentTime, Latest: presentTime}
		request.WitnessInterval, request.ReferenceInterval = interval.ToProto(), interval.ToProto()
	}
	return &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: request}}
}

func (f *WriteFactory) NewSuspension(subject string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: &pb.SuspensionRequest{OperationId: f.NewID(), Subject: subject}}}
}

func (f *WriteFactory) NewReinstatement(subject string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: &pb.SuspensionRequest{OperationId: f.NewID(), Subject: subject}}}
}

func (f *WriteFactory) NewAuditRetention(maxAge time.Duration, maxBytes uint64) *pb.Write {
	request := &pb.SetAuditRetentionRequest{
		OperationId: f.NewID(),
		Retention:   &pb.AuditRetention{MaxAge: durationpb.New(maxAge), MaxBytes: maxBytes},
	}
	return &pb.Write{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: request}}
}

const ImportLifetime = 30 * 24 * time.Hour

// NewImport returns a row of an import whose last row expires ImportLifetime after StartTime.
func (f *WriteFactory) NewImport(subject string, lifetime time.Duration, edits ...func(*pb.GrantRequest)) *pb.Write {
	write := f.NewGrant(subject, 0)
	request := write.GetGrant()
	request.Ttl, request.ExpiresAt = nil, StartTime.Add(lifetime).ToProto()
	request.ImportOptions = &pb.ImportOptions{LastExpiresAt: StartTime.Add(ImportLifetime).ToProto()}
	for _, edit := range edits {
		edit(request)
	}
	return write
}

// SkipDays lets the retry window close and the sweep finish, and restarts the machine.
func (f *Fixture) SkipDays(count time.Duration) {
	f.AdvanceTime(count * 24 * time.Hour)
	for range 10 {
		f.AdvanceTime(tables.SweepPeriod)
	}
	f.ReopenMachine(state.Options{})
}

const RenewalFormat = `renew {grant_id: %q ttl {seconds: %d}}`

func NewTimestamp(sinceStart time.Duration) *timestamppb.Timestamp {
	return StartTime.Add(sinceStart).ToProto()
}
