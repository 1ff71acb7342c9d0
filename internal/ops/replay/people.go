package replay

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// trackPeople adds the writes about people that remove authority: a link that no unlink has undone, and the confirmation of a new hire.
func (h *lostHistory) trackPeople(event *pb.AuditEvent) {
	switch write := event.GetWrite(); {
	case write.GetLinkSubject() != nil && !write.GetLinkSubject().HasNoSignIn:
		h.revocations = append(h.revocations, newRepetition(event))
	case write.GetUnlinkSubject() != nil:
		h.undoLinks(write.GetUnlinkSubject().Subject)
	case write.GetConfirmPerson().GetIdentity() == pb.ConfirmPersonRequest_NEW_HIRE:
		confirmation, subject := newRepetition(event), event.GetChange().GetSubject()
		confirmation.GetConfirmPerson().Subject, confirmation.GetConfirmPerson().ActivationIndex = subject, 0
		// The restored cluster may lack the activation, so the links since the leaver's suspension must follow the confirmation.
		start := len(h.revocations)
		for start > 0 && h.revocations[start-1].GetSuspendSubject().GetSubject() != subject {
			start--
		}
		var others, links []*pb.Write
		for _, earlier := range h.revocations[start:] {
			if findLinkedSubject(earlier, subject) == "" {
				others = append(others, earlier)
			} else {
				links = append(links, earlier)
			}
		}
		h.revocations = append(append(append(h.revocations[:start], others...), confirmation), links...)
	}
}

// findLinkedSubject returns the subject that write links to subject, or "".
func findLinkedSubject(write *pb.Write, subject string) string {
	switch link := write.GetLinkSubject(); {
	case strings.EqualFold(link.GetSubject(), subject):
		return link.GetOtherSubject()
	case strings.EqualFold(link.GetOtherSubject(), subject):
		return link.GetSubject()
	}
	return ""
}

// undoLinks drops the links of subject. The subjects that were linked through it stay linked to each other.
func (h *lostHistory) undoLinks(subject string) {
	var first string
	h.revocations = slices.DeleteFunc(h.revocations, func(write *pb.Write) bool {
		other := findLinkedSubject(write, subject)
		if other == "" {
			return false
		}
		if first == "" || first == other {
			first = other
			return true
		}
		write.GetLinkSubject().Subject, write.GetLinkSubject().OtherSubject = first, other
		return false
	})
}
