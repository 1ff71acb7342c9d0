package audit

import (
	"maps"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// A past lookup needs only the changes that were still in effect at its time. Each change of a grant or a membership therefore adds filter
// keys with its validity class, which bounds the time from the change to the end of its record. A lookup probes only the classes that reach
// from a segment to its time, so it reads no segment for the grants that had expired by then.
const (
	// Class c has the remaining validities up to firstClassValidity * 4^c. The last class has no bound.
	firstClassValidity = 15 * time.Minute
	// ValidityClassCount is the number of classes.
	ValidityClassCount = 7

	keyLiveResource   keyKind = "R"
	keyLiveHolder     keyKind = "H"
	keyLiveGroup      keyKind = "G"
	keyRevokedSubject keyKind = "V"

	// textSeparator separates the alternatives in the text of SearchSegment. No name contains it.
	textSeparator = "\x00"
	// maxTextCount bounds the alternatives. Beyond it, decoding every record is faster than searching for each.
	maxTextCount = 32
)

var everyoneKey = model.GetGroupKey(model.EveryoneGroup)

// GetValidityClass returns the lowest class that has a remaining validity.
func GetValidityClass(remaining time.Duration) (class int) {
	for bound := firstClassValidity; remaining > bound && class < ValidityClassCount-1; bound *= 4 {
		class++
	}
	return class
}

func (k keyKind) addClass(class int) keyKind {
	const digits = "0123456"
	return k + keyKind(digits[class:class+1])
}

// IsGrantChange reports whether a change of this kind describes one grant, and sets or ends its validity.
func IsGrantChange(kind pb.Change_Kind) bool {
	return kind == pb.Change_GRANT_CREATED || kind == pb.Change_GRANT_RENEWED || kind == pb.Change_GRANT_SHORTENED ||
		kind == pb.Change_GRANT_REVOKED
}

// IsMembershipChange is IsGrantChange for the memberships of one member in one group.
func IsMembershipChange(kind pb.Change_Kind) bool {
	return kind == pb.Change_MEMBER_ADDED || kind == pb.Change_MEMBERSHIP_RENEWED || kind == pb.Change_MEMBER_REMOVED
}

// IsSubjectRevocation reports whether a change of this kind ends all grants and memberships of its subject.
func IsSubjectRevocation(kind pb.Change_Kind) bool {
	return kind == pb.Change_SUBJECT_REVOKED || kind == pb.Change_SUBJECT_SUSPENDED
}

// IsPolicyChange reports whether a change can alter the effect of grants that it does not name.
func IsPolicyChange(kind pb.Change_Kind, hasActionSets bool) bool {
	switch kind {
	case pb.Change_ACTION_SET_CHANGED,
		pb.Change_CONDITION_CHANGED,
		pb.Change_DENY_RULE_PUT,
		pb.Change_DENY_RULE_DELETED,
		pb.Change_GROUP_DELETED:
		return true
	default:
		return kind == pb.Change_ENTITLEMENT_CREATED && hasActionSets
	}
}

// addValidityKeys takes the resource without wildcards.
func (b *filterBuilder) addValidityKeys(change parsedChange, resource []byte) {
	class, end := ValidityClassCount-1, model.MaxTime
	// A shortening overrides a later end, so it matters after its own.
	if change.expiresAt != 0 && change.kind != pb.Change_GRANT_SHORTENED {
		class, end = GetValidityClass(change.expiresAt.Sub(b.floor)), change.expiresAt
	}
	holderGroup := change.group
	switch {
	case IsGrantChange(change.kind):
		b.addKey(keyLiveResource.addClass(class), resource)
		if string(resource) == model.AllResources || string(change.group) == model.EveryoneGroup {
			b.broadGrantsEnd = max(b.broadGrantsEnd, end)
		}
	case IsMembershipChange(change.kind):
		b.addKey(keyLiveGroup.addClass(class), change.group)
		holderGroup = change.memberGroup
	case IsSubjectRevocation(change.kind), change.kind == pb.Change_SUBJECT_REINSTATED:
		b.addKey(keyRevokedSubject, change.subject)
		return
	default:
		b.hasPolicyChange = b.hasPolicyChange || IsPolicyChange(change.kind, change.hasActionSets)
		return
	}
	holder := change.subject
	if len(holderGroup) > 0 {
		holder = []byte(model.GetGroupKey(string(holderGroup)))
	}
	b.addKey(keyLiveHolder.addClass(class), holder)
}

// GetHolder returns the subject or the key of the group that has the grant or the membership of change.
func GetHolder(change *pb.Change) string {
	group := change.GetGroup()
	if IsMembershipChange(change.GetKind()) {
		group = change.GetMemberGroup()
	}
	if group != "" {
		return model.GetGroupKey(group)
	}
	return change.GetSubject()
}

// ListCoveringResources returns the elements of Selection.Resources that select every grant that covers pattern.
func ListCoveringResources(pattern model.Pattern) []string {
	widened := widenWildcards(pattern)
	if widened == model.AllResources {
		return []string{widened}
	}
	return model.ListCoveringPatterns(strings.TrimSuffix(widened, model.SubtreeSuffix))
}

// Selection names the changes that one pass of a past lookup reads.
type Selection struct {
	// Resources selects grants, Groups memberships, and Holders both. Holders has subjects and keys of groups.
	Resources, Groups, Holders map[string]bool
	RevokedSubjects            map[string]bool
	HasPolicy                  bool
	// HasExpired also selects the changes whose expires_at had passed.
	HasExpired bool
}

// NewSelection returns a selection of nothing.
func NewSelection() *Selection {
	return &Selection{Resources: map[string]bool{}, Groups: map[string]bool{}, Holders: map[string]bool{}, RevokedSubjects: map[string]bool{}}
}

// CountNames returns the size of the four sets.
func (s *Selection) CountNames() int {
	return len(s.Resources) + len(s.Groups) + len(s.Holders) + len(s.RevokedSubjects)
}

// SelectsChange reports whether s names change.
func (s *Selection) SelectsChange(change *pb.Change) bool {
	switch kind := change.GetKind(); {
	case IsGrantChange(kind):
		return s.Holders[GetHolder(change)] ||
			s.Resources[widenWildcards(model.Pattern{Text: change.Resource, HasWildcards: change.HasWildcards})]
	case IsMembershipChange(kind):
		return s.Holders[GetHolder(change)] || s.Groups[change.Group]
	case IsSubjectRevocation(kind), kind == pb.Change_SUBJECT_REINSTATED:
		return s.RevokedSubjects[change.Subject]
	default:
		return s.HasPolicy && IsPolicyChange(kind, len(change.GetActionSets()) > 0)
	}
}

// NeedsWholeSegment reports whether the segment with header can have selected changes that NewKeys and NewText omit:
// those of the policy and of broad grants. Every lookup needs these, so their keys would only add false positives.
func (s *Selection) NeedsWholeSegment(header *wire.SegmentHeader, at model.Time) bool {
	end := model.Time(header.BroadGrantsEndUnixNanos)
	return !header.HasValidityKeys || s.HasPolicy && header.HasPolicyChange ||
		(end > at || s.HasExpired && end != 0) && (s.Resources[model.AllResources] || s.Holders[everyoneKey])
}

// walkNames yields each name of s that is not broad, with the kind of its keys.
func (s *Selection) walkNames(yield func(keyKind, string) bool) {
	sets := map[keyKind]map[string]bool{
		keyLiveResource: s.Resources, keyLiveGroup: s.Groups, keyLiveHolder: s.Holders, keyRevokedSubject: s.RevokedSubjects,
	}
	for kind, names := range sets {
		for name := range names {
			isBroad := kind == keyLiveResource && name == model.AllResources || kind == keyLiveHolder && name == everyoneKey
			if !isBroad && !yield(kind, name) {
				return
			}
		}
	}
}

// NewKeys returns the keys of the selected changes from minClass on.
func (s *Selection) NewKeys(minClass int) SearchKeys {
	var alternatives []uint64
	for kind, name := range s.walkNames {
		if kind == keyRevokedSubject {
			alternatives = append(alternatives, kind.hashKey(name))
			continue
		}
		for class := minClass; class < ValidityClassCount; class++ {
			alternatives = append(alternatives, kind.addClass(class).hashKey(name))
		}
	}
	return SearchKeys{alternatives}
}

// NewText returns the text for SearchSegment that every record with a selected change contains.
func (s *Selection) NewText() []byte {
	texts := map[string]bool{}
	for kind, name := range s.walkNames {
		if group, isGroup := model.ParseGroupKey(name); isGroup {
			name = group
		} else if root, isSubtree := strings.CutSuffix(name, model.SubtreeSuffix); isSubtree && kind == keyLiveResource {
			name = root + "/" + model.AnySegment // The name also stands for the patterns with wildcards below root.
		}
		if texts[name] = true; len(texts) > maxTextCount {
			return nil
		}
	}
	return []byte(strings.Join(slices.Collect(maps.Keys(texts)), textSeparator))
}
