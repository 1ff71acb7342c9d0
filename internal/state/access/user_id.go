package access

import (
	"slices"

	"polaris.example/grantd/internal/wire"
)

// findCallerSuspension returns the subject whose suspension refuses caller, or "". That can be
// another subject than the caller's, if its token has the immutable ID of the suspended person.
func (p *Policy) findCallerSuspension(caller *wire.Caller) string {
	if suspended := p.findSuspension(caller.GetSubject()); suspended != "" {
		return suspended
	}
	for _, digest := range caller.GetUserIdDigests() {
		if subjects := p.suspensionsByUserID.getValue(string(digest)); len(subjects) > 0 {
			return subjects[0]
		}
	}
	return ""
}

// SetUserIDsRefused sets whether the suspension of subject refuses the tokens that have one of digests. p must not be published yet.
func (p *Policy) SetUserIDsRefused(subject string, digests [][]byte, isRefused bool) {
	for _, digest := range digests {
		subjects := slices.Clone(p.suspensionsByUserID.getValue(string(digest)))
		subjects = slices.DeleteFunc(subjects, func(other string) bool { return other == subject })
		if isRefused {
			subjects = append(subjects, subject)
		}
		if slices.Sort(subjects); len(subjects) == 0 {
			p.suspensionsByUserID.deleteKey(string(digest))
		} else {
			p.suspensionsByUserID.setValue(string(digest), subjects)
		}
	}
}
