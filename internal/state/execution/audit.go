package execution

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// maxQuotaExcessBytes is the size up to which the refusal that exhausts a quota is recorded completely.
const maxQuotaExcessBytes = 4 << 10

// maxRecordEventBytes ends an audit record. Watches and exports send whole records, and gRPC clients accept 4 MiB by default.
const maxRecordEventBytes = 512 << 10

// describeRequest sets what can be audited about request whether or not it is permitted.
func describeRequest(change *pb.Change, request any) {
	if named, hasSubject := request.(interface{ GetSubject() string }); hasSubject {
		change.Subject = named.GetSubject()
	}
	if named, hasResource := request.(interface{ GetResource() string }); hasResource {
		change.Resource = named.GetResource()
	}
}

// AuditMembers starts the entry's first record if it changed the members.
// isFirstStart is true if the state before it had none.
func (e *Context) AuditMembers(coldStart *wire.ColdStart, isFirstStart bool) {
	if e.Summary.Membership.GetIndex() != e.Summary.Index {
		return
	}
	record := &pb.AuditRecord{Security: true}
	if coldStart != nil {
		record.ColdStart = &pb.AuditColdStart{DataLoss: coldStart.GetDataLoss(), Restored: len(coldStart.GetMembers()) == 0}
		if e.HasRule(migration.DataLossAuditsCommitIndex) {
			record.ColdStart.CommitIndex = coldStart.GetCommitIndex()
		}
		if isFirstStart {
			record.ColdStart.Admins = coldStart.GetAdmins()
		}
		if caller := coldStart.GetRecoveryCaller(); caller != nil {
			record.ColdStart.Admins = append(slices.Clip(record.ColdStart.Admins), caller.GetSubject())
		}
	}
	for _, member := range e.Summary.Membership.GetMembers() {
		record.Members = append(record.Members, member.GetNode()+"="+strings.ToLower(member.GetRole().String()))
	}
	e.records = append(e.records, record)
}

// auditWrite adds the write that has just been executed to the entry's records. The two kinds
// of event share no record, or a batch could fill the security window with routine writes.
func (e *Context) auditWrite(event *pb.AuditEvent, write *pb.Write) {
	refusal := e.Outcome.GetError()
	*event = pb.AuditEvent{Write: write, ErrorReason: refusal.GetReason(), ErrorMessage: refusal.GetMessage(), Change: e.Change}
	if refusal != nil {
		// The ID of a refused request names nothing.
		e.Change.Kind, e.IsSecurityEvent = pb.Change_KIND_UNSPECIFIED, false
		if write.GetRequestAccess() != nil {
			e.Change.RequestId = ""
		}
		if getServerKeyChange(write).GetRetirements() != nil && e.HasRule(migration.RefusedRetirementsAreNotAudited) {
			// Clients would accept the signature from any server.
			event.Write = proto.CloneOf(write)
			getServerKeyChange(event.Write).Retirements = nil
		}
	}
	event.AdditionalChanges = repeatChange(e.Change, e.AdditionalParts)
	if !e.admitAuditEvent(event) {
		return
	}
	if len(e.records) == 0 || e.records[len(e.records)-1].Security != e.IsSecurityEvent || e.recordEventBytes >= maxRecordEventBytes {
		e.records = append(e.records, &pb.AuditRecord{Security: e.IsSecurityEvent})
		e.call, e.recordEventBytes = nil, 0
	}
	if e.HasRule(migration.LargeAuditRecordsAreSplit) {
		e.recordEventBytes += event.SizeVT()
	}
	if e.call == nil {
		audited := &e.buffers.calls.AllocateElements(1)[0]
		audited.caller = pb.AuditCaller{
			Subject:           e.Caller.GetSubject(),
			Groups:            e.Caller.GetGroups(),
			CertificateSerial: e.Caller.GetCertificateSerial(),
		}
		audited.call.Caller, e.call = &audited.caller, &audited.call
		record := e.records[len(e.records)-1]
		record.Calls = append(record.Calls, e.call)
	}
	e.call.Events = append(e.call.Events, event)
}

// admitAuditEvent reports whether to record event. A write that any caller can repeat without limit is charged
// to the caller's quota, or it could evict other records. Beyond the quota it is omitted if it changed nothing.
func (e *Context) admitAuditEvent(event *pb.AuditEvent) bool {
	hasNoEffect := event.ErrorReason != "" || e.HasNoEffect || event.Write.GetCancelRequest() != nil && !e.IsSecurityEvent
	e.HasNoEffect = false
	isRepeatable := hasNoEffect || event.Write.GetRevokeSubject() != nil
	if !isRepeatable || !e.HasRule(migration.RefusalsHaveAuditQuota) ||
		event.ErrorReason == "" && e.IsAuthorized(access.ExceedQuota, access.Cluster) {
		return true
	}
	// A replay skips a removal only if the audit log shows that an earlier replay has executed it, even without effect.
	if e.HasRule(migration.RecoveryHasNoAuditQuota) && e.Summary.Access.IsRecoveryCaller(e.Caller) {
		return true
	}
	isCharged := e.GetAuditChain().ChargeQuota(event, e.Caller, e.Summary.Floor)
	if event.RefusalsOmittedUntil != nil && event.ErrorReason != "" && event.SizeVT() > maxQuotaExcessBytes &&
		e.HasRule(migration.LargeRefusalsAreTruncated) {
		event.Write, event.AdditionalChanges = writekind.OmitFields(event.Write), nil
	}
	return isCharged || !hasNoEffect
}

// CheckAuditQuota bounds a repeatable write that cannot be omitted, because Apply does not know whether it changed anything.
func (e *Context) CheckAuditQuota() *apierror.Error {
	renewal, isExhausted := e.GetAuditChain().FindQuotaRenewal(e.Caller.GetSubject(), e.Summary.Floor)
	if !isExhausted || e.IsAuthorized(access.ExceedQuota, access.Cluster) {
		return nil
	}
	return apierror.New(apierror.LimitExceeded,
		"%s has exhausted its quota of refused and repeated writes until %s; revoke each grant by its ID, or ask an admin",
		model.Quote(e.Caller.GetSubject()), renewal)
}

// AppendAuditRecords ends an entry.
func (e *Context) AppendAuditRecords(evidence []*wire.Evidence) {
	if e.ClockFailure != nil {
		evidence = nil
	}
	for _, record := range e.records {
		record.Index = e.Summary.Index
		if e.ClockFailure == nil {
			record.Interval = e.Interval.ToProto()
		}
	}
	e.PutAuditRecords(e.records, evidence)
}

// DescribeBundle sets the current write's change, which concerns the first part of b.
func (e *Context) DescribeBundle(change *pb.Change, b entity.Bundle) {
	e.Change, e.AdditionalParts = change, b.GetAdditionalResources()
}

// repeatChange returns a copy of change for each of parts.
func repeatChange(change *pb.Change, parts []*pb.ResourceAccess) (changes []*pb.Change) {
	for _, part := range parts {
		other := proto.CloneOf(change)
		other.Resource = part.Resource
		other.HasWildcards = part.HasWildcards
		other.Actions = part.Actions
		other.GrantId = part.GrantId
		changes = append(changes, other)
	}
	return changes
}

func getServerKeyChange(write *pb.Write) *pb.ServerKeyChange {
	return cmp.Or(write.GetPutNode().GetServerKeys(), write.GetRemoveNode().GetServerKeys(), write.GetRetireAuthority().GetServerKeys())
}
