package auditlog

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// groupProbeBytes is what looking one group up in the filter of a segment counts toward maxSearchedBytes.
const groupProbeBytes = 1 << 10

// groupFieldTags are the encoded tags of Change.group and Change.member_group.
var groupFieldTags = [][]byte{protowire.AppendTag(nil, 20, protowire.BytesType), protowire.AppendTag(nil, 21, protowire.BytesType)}

// GroupStart is the lowest log index and time floor of the changes of a group that a query selects.
type GroupStart struct {
	Index uint64
	Time  model.Time
}

// mayNameGroup returns false if no change in the encoded record names one of the subject's groups.
func (s *search) mayNameGroup(encoded []byte) bool {
	if len(s.StartsByGroup) == 0 {
		return false
	}
	for _, tag := range groupFieldTags {
		for _, rest, isFound := bytes.Cut(encoded, tag); isFound; _, rest, isFound = bytes.Cut(rest, tag) {
			name, _ := protowire.ConsumeBytes(rest)
			if _, isListed := s.StartsByGroup[string(name)]; isListed {
				return true
			}
		}
	}
	return false
}

// findAffectedGroup returns the subject's group whose members gain or lose access by change, or "".
func (s *search) findAffectedGroup(record *pb.AuditRecord, change *pb.Change) string {
	var group string
	switch change.GetKind() {
	case pb.Change_GRANT_CREATED, pb.Change_GRANT_RENEWED, pb.Change_GRANT_REVOKED, pb.Change_GROUP_DELETED:
		group = change.Group
	case pb.Change_MEMBER_ADDED, pb.Change_MEMBERSHIP_RENEWED, pb.Change_MEMBER_REMOVED:
		group = change.MemberGroup
	default:
		return ""
	}
	start, isListed := s.StartsByGroup[group]
	if !isListed || record.Index < start.Index || model.TimeFromProto(record.TimeFloor) < start.Time {
		return ""
	}
	return group
}
