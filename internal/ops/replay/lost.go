package replay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/ops/manifest"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/audit"
)

// lostHistory is what a replay needs of the export's records that the cluster lacks.
type lostHistory struct {
	revocations []*pb.Write
	// addedActionsByRule has the actions that changes of action sets gave each deny rule after its last put.
	addedActionsByRule map[string][]string
	// rulePositions has, by name, the position of the last put of each deny rule in revocations.
	rulePositions map[string]uint64
	// conditionsByName has the last lost put of each condition, which conjoinConditions does not change.
	conditionsByName map[string]*pb.PutConditionRequest
	// clusterID is that of the first clock evidence.
	clusterID   string
	hasDataLoss bool
	// isQuarantined is true while only the recovery certificate can write.
	isQuarantined bool
	// creationIDs has the operation IDs of the writes that have a reversal.
	creationIDs map[string]bool
	// These have each version of a SCIM entry, in order.
	userVersions                    []userVersion
	groupVersions                   []lastVersion
	deletedGroupIDs, deletedUserIDs map[string]bool
	// lastVersions is by hashEntry, and position is the highest so far.
	lastVersions map[uint64]lastVersion
	position     uint64
	// inactiveUserIDs and lastSuspensionID are as of the last event.
	inactiveUserIDs  map[string]bool
	lastSuspensionID string
	// suspensionIDs has, by subject, the operation ID of each suspension that no reinstatement has ended.
	suspensionIDs map[string]string
	// suspendedUsers has, by subject, the active version of a user that an admin suspended,
	// or whose write inherited such a suspension or activated it during one.
	suspendedUsers     map[string]*pb.DirectoryEntry
	isSuspendedByAdmin map[string]bool
	// suspendedUsersByExternalID has each person's last version under an admin's suspension that no reinstatement has ended.
	suspendedUsersByExternalID, lastUsersBySubject map[string]*pb.DirectoryEntry
	// hadSuspension includes the subjects that were reinstated later.
	hadSuspension suspensionSet
	wasReinstated map[string]bool
	// suspendedSpellings has, by their lowercase form, the subjects that have been in isSuspendedByAdmin.
	suspendedSpellings map[string][]string
	// These are by the name of a stored group.
	createdEntriesByGroup map[string]*pb.DirectoryEntry
	adminsByCreatedGroup  map[string]*pb.Principals
	deletedGroups         map[string]bool
	// retention merges the changes of the audit retention, the last of which is in the record retentionSequence.
	retention         *pb.AuditRetention
	retentionSequence uint64
	// nodesByName has the last version of each changed node, or nil after its removal.
	nodesByName map[string]*pb.Node
	// keepsNodeKeys is true, by name, for a node none of whose lost changes altered its keys.
	keepsNodeKeys map[string]bool
	// earlierNodeKeys has the keys of the entries that a lost change replaced.
	earlierNodeKeys [][]byte
	// retirements are those of server keys in the changes of nodes.
	retirements []*pb.ServerKeyRetirement
	imports     lostImports
	authors     lostAuthors
	// fileItems finds the grants and memberships that apply must not create again.
	fileItems *manifest.LostRevocations
}

type userVersion struct {
	*pb.DirectoryEntry
	// wasInactive is true if the export shows the user as inactive before this version, or as suspended by it.
	wasInactive bool
	// followsDeactivation is true only in the first case.
	followsDeactivation bool
}

func newLostHistory() *lostHistory {
	return &lostHistory{
		addedActionsByRule: map[string][]string{}, rulePositions: map[string]uint64{},
		conditionsByName: map[string]*pb.PutConditionRequest{},

		creationIDs: map[string]bool{}, deletedGroupIDs: map[string]bool{}, deletedUserIDs: map[string]bool{},
		inactiveUserIDs: map[string]bool{},
		suspensionIDs:   map[string]string{},
		suspendedUsers:  map[string]*pb.DirectoryEntry{},
		lastVersions:    map[uint64]lastVersion{},
		nodesByName:     map[string]*pb.Node{},
		keepsNodeKeys:   map[string]bool{},
		hadSuspension:   map[string]bool{},
		imports:         newLostImports(),
		fileItems:       manifest.NewLostRevocations(),
		authors:         lostAuthors{map[string][]*pb.AuditCaller{}, map[string]string{}},

		wasReinstated:              map[string]bool{},
		suspendedSpellings:         map[string][]string{},
		isSuspendedByAdmin:         map[string]bool{},
		suspendedUsersByExternalID: map[string]*pb.DirectoryEntry{},
		lastUsersBySubject:         map[string]*pb.DirectoryEntry{},
		createdEntriesByGroup:      map[string]*pb.DirectoryEntry{},
		adminsByCreatedGroup:       map[string]*pb.Principals{},
		deletedGroups:              map[string]bool{},
	}
}

func (h *lostHistory) addRecord(record *pb.AuditRecord) {
	h.clusterID = cmp.Or(h.clusterID, getClusterID(record))
	h.position = max(h.position, uint64(record.GetTimeFloor().AsTime().UnixNano()))
	if coldStart := record.GetColdStart(); coldStart.GetDataLoss() {
		h.hasDataLoss, h.isQuarantined = true, len(coldStart.Admins) > 0
	}
	h.authors.addRecord(record)
	for event := range audit.WalkEvents(record) {
		if event.GetErrorReason() == "" {
			h.addEvent(event)
			if event.GetWrite().GetSetAuditRetention() != nil {
				h.retentionSequence = record.GetSequence()
			}
		} else if h.isQuarantined && event.ErrorReason == apierror.GrantNotFound && event.GetWrite().GetRevoke() != nil {
			// An earlier replay did not find the grant, which a newer backup can have.
			h.revocations = append(h.revocations, newRepetition(event))
		}
	}
}

func (h *lostHistory) addEvent(event *pb.AuditEvent) {
	if isReceipt(event.GetWrite()) {
		return // It lists what another history has executed.
	}
	if h.trackDenyRule(event) || h.trackCondition(event) {
		return
	}
	h.fileItems.AddEvent(event)
	h.revocations = appendRevocations(h.revocations, event)
	if newReversal(event) != nil {
		h.creationIDs[getOperationID(event)] = true
	}
	h.revocations = append(h.revocations, h.imports.addEvent(event)...)
	write := event.GetWrite()
	if entry := write.GetPutDirectoryEntry().GetEntry(); entry != nil {
		h.addVersion(entry)
	}
	h.hadSuspension.addWrite(write)
	h.trackSuspensions(event)
	h.trackStoredGroups(event)
	h.trackPeople(event)
	h.retirements = append(
		h.retirements,
		cmp.Or(write.GetPutNode().GetServerKeys(), write.GetRemoveNode().GetServerKeys()).GetRetirements()...)
	switch entry, added := write.GetPutDirectoryEntry().GetEntry(), write.GetAddRole(); {
	case entry.GetKind() == pb.DirectoryEntry_USER:
		wasInactive := h.inactiveUserIDs[entry.EntryId] || h.lastSuspensionID == getOperationID(event)
		h.userVersions = append(h.userVersions, userVersion{entry, wasInactive, h.inactiveUserIDs[entry.EntryId]})
		h.inactiveUserIDs[entry.EntryId] = !entry.Active
	case write.GetSuspendSubject() != nil || write.GetRevokeSubject() != nil:
		// A reuse revokes a subject that is already suspended.
		h.lastSuspensionID = getOperationID(event)
	case entry.GetKind() == pb.DirectoryEntry_GROUP:
		h.groupVersions = append(h.groupVersions, h.lastVersions[hashEntry(entry)])
	case cmp.Or(write.GetDeprovision().GetKind(), write.GetDeleteDirectoryEntry().GetKind()) == pb.DirectoryEntry_GROUP:
		h.deletedGroupIDs[cmp.Or(write.GetDeprovision().GetEntryId(), write.GetDeleteDirectoryEntry().GetEntryId())] = true
	case write.GetDeprovision().GetKeepEntry():
		h.inactiveUserIDs[write.GetDeprovision().GetEntryId()] = true
	case write.GetDeprovision() != nil || write.GetDeleteDirectoryEntry() != nil:
		h.deletedUserIDs[cmp.Or(write.GetDeprovision().GetEntryId(), write.GetDeleteDirectoryEntry().GetEntryId())] = true
	case write.GetSetAuditRetention() != nil:
		h.retention = mergeRetentions(h.retention, write.GetSetAuditRetention().GetRetention())
	case write.GetAcceptGrants() != nil:
		h.isQuarantined = false
	case write.GetPutNode() != nil:
		h.addNodeChange(write.GetPutNode())
	case write.GetRemoveNode() != nil:
		h.nodesByName[write.GetRemoveNode().GetName()] = nil
	case isAdminBinding(added):
		// The subject ends as an admin, and can be the cluster's last.
		h.revocations = slices.DeleteFunc(h.revocations, func(write *pb.Write) bool {
			return isAdminBinding(write.GetRemoveRole()) && write.GetRemoveRole().GetSubject() == added.GetSubject()
		})
	}
}

// trackSuspensions relies on the events of derived writes, which precede that of their user's write.
func (h *lostHistory) trackSuspensions(event *pb.AuditEvent) {
	write := event.GetWrite()
	switch entry := write.GetPutDirectoryEntry().GetEntry(); {
	case write.GetSuspendSubject() != nil:
		request := write.GetSuspendSubject()
		h.suspensionIDs[request.Subject] = getOperationID(event)
		if request.Reason != scimReason {
			h.isSuspendedByAdmin[request.Subject] = true
			h.trackSuspendedPerson(h.lastUsersBySubject[request.Subject])
			h.addSuspendedSpelling(request.Subject)
			if user := h.lastUsersBySubject[request.Subject]; user.GetActive() && h.getLastUser(user.EntryId) == user {
				h.suspendedUsers[request.Subject] = user
			}
		}
	case write.GetDeprovision().GetKind() == pb.DirectoryEntry_USER && !write.GetDeprovision().GetKeepEntry():
		h.trackSuspendedSpelling(h.getLastUser(write.GetDeprovision().GetEntryId()))
	case write.GetReinstateSubject() != nil:
		subject := write.GetReinstateSubject().GetSubject()
		if h.isSuspendedByAdmin[subject] {
			maps.DeleteFunc(h.suspendedUsersByExternalID, func(_ string, user *pb.DirectoryEntry) bool { return user.Target == subject })
		}
		h.wasReinstated[subject] = true
		delete(h.suspensionIDs, subject)
		delete(h.suspendedUsers, subject)
		delete(h.isSuspendedByAdmin, subject)
	case entry.GetKind() == pb.DirectoryEntry_USER:
		inheritsSuspension := h.suspensionIDs[entry.Target] == getOperationID(event)
		if entry.Active && (inheritsSuspension || h.inactiveUserIDs[entry.EntryId] && h.isSuspendedByAdmin[entry.Target]) {
			h.suspendedUsers[entry.Target] = entry
		}
		h.lastUsersBySubject[entry.Target], h.lastUsersBySubject[access.GetAnyCaseKey(entry.Target)] = entry, entry
		h.trackSuspendedPerson(entry)
	}
}

func isAdminBinding(request *pb.RoleRequest) bool {
	if request.GetSubject() == "" {
		return false
	}
	role, failure := access.ParseRole(request.Role)
	return failure == nil && role == access.RoleAdmin
}

// appendRevocations appends the writes that repeat what a successful event has removed.
func appendRevocations(revocations []*pb.Write, event *pb.AuditEvent) []*pb.Write {
	isNarrowing := len(event.GetChange().GetRemovedActions()) > 0 || event.GetChange().GetKind() == pb.Change_ENTITLEMENT_NARROWED
	write := event.GetWrite()
	// Each step of an atomic write has an event of its own.
	isRevocation := writekind.IsRevocation(write) && write.GetAtomicWrite() == nil
	if isRevocation || isNarrowing || write.GetDeleteDirectoryEntry() != nil || write.GetRecordImport() != nil {
		revocations = append(revocations, newRepetition(event))
	}
	if isReleaseOfExtension(event) {
		// The restored cluster may lack the extension, and still have its grant under the extended request.
		revoke := &pb.RevokeRequest{GrantId: event.Change.GrantId, Reason: event.Write.GetCancelRequest().GetReason()}
		revocations = append(revocations, &pb.Write{Operation: &pb.Write_Revoke{Revoke: revoke}})
	}
	return revocations
}

// isReleaseOfExtension reports whether event revoked a grant by canceling a request that is newer than the grant.
func isReleaseOfExtension(event *pb.AuditEvent) bool {
	change := event.GetChange()
	// IDs have a fixed width and start with their position in the log.
	return event.GetWrite().GetCancelRequest() != nil && change.GetKind() == pb.Change_GRANT_REVOKED &&
		strings.TrimPrefix(change.GrantId, "g_") < strings.TrimPrefix(change.RequestId, "r_")
}

// newRepetition returns the write of event without its operation ID, whose retry window is closed.
func newRepetition(event *pb.AuditEvent) *pb.Write {
	write := proto.CloneOf(event.GetWrite())
	switch operation := write.GetOperation().(type) {
	case *pb.Write_RevokeEntitlement:
		// In the lost history, the name may have passed to another entitlement.
		operation.RevokeEntitlement.Entitlement = event.GetChange().GetEntitlementId()
	case *pb.Write_UpdateEntitlement:
		// The restored definition allows too much, and repeating the update could also add authority.
		write.Operation = &pb.Write_RevokeEntitlement{RevokeEntitlement: &pb.RevokeEntitlementRequest{
			Entitlement: event.GetChange().GetEntitlementId(), Reason: operation.UpdateEntitlement.GetReason(),
		}}
	case *pb.Write_PutActionSet:
		// Only the part that removed authority is repeated, and a removal has no precondition.
		write.Operation = &pb.Write_RemoveActions{RemoveActions: &pb.ActionSetRequest{
			Name: operation.PutActionSet.GetName(), Actions: event.GetChange().GetRemovedActions(), Reason: operation.PutActionSet.GetReason(),
		}}
	case *pb.Write_RevokeCertificate:
		// Earlier releases accepted a serial number of over 20 octets without the prefix.
		request := operation.RevokeCertificate
		request.SerialNumber = "0x" + strings.TrimPrefix(strings.ToLower(request.SerialNumber), "0x")
	case *pb.Write_DenyRequest:
		// Unlike a denial, a cancellation succeeds for a request that is no longer pending.
		write.Operation = &pb.Write_CancelRequest{CancelRequest: operation.DenyRequest}
	}
	_, operationID := writekind.GetRequest(write)
	*operationID = ""
	return write
}
