package access

import (
	"slices"

	"polaris.example/grantd/internal/model"
)

// FindSuspendedSpelling returns the spelling of subject whose suspension ignores letter case, or "".
func (p *Policy) FindSuspendedSpelling(subject string) string {
	if p.suspendedSpellingCount == 0 {
		return ""
	}
	return p.suspendedSpellings.getValue(model.LowercaseASCII(subject))
}

// findSuspension returns the subject whose suspension refuses the credentials of subject, or "".
func (p *Policy) findSuspension(subject string) string {
	if p.IsSuspended(subject) {
		return subject
	}
	return p.FindSuspendedSpelling(subject)
}

// IsSuspendedInAnyCase is IsSuspended, but also true for another spelling of an offboarded user.
func (p *Policy) IsSuspendedInAnyCase(subject string) bool { return p.findSuspension(subject) != "" }

// anyCaseSuffix is in no valid subject.
const anyCaseSuffix = "\x00"

// GetAnyCaseKey returns what stands for all spellings of subject in the record of a reuse or of reinstatements.
func GetAnyCaseKey(subject string) string { return model.LowercaseASCII(subject) + anyCaseSuffix }

// SetSuspensionIgnoresCase sets whether the suspension of subject refuses all its spellings. p must not be published yet.
func (p *Policy) SetSuspensionIgnoresCase(subject string, ignoresCase bool) {
	if present := p.FindSuspendedSpelling(subject); ignoresCase && present == "" {
		p.suspendedSpellings.setValue(model.LowercaseASCII(subject), subject)
		p.suspendedSpellingCount++
	} else if !ignoresCase && present == subject {
		p.suspendedSpellings.deleteKey(model.LowercaseASCII(subject))
		p.suspendedSpellingCount--
	}
}

// ListKnownSpellings returns, in order, the other spellings of lowercase that have a role or a suspension.
// The caller must not modify them.
func (p *Policy) ListKnownSpellings(lowercase string) []string {
	return p.knownSpellings.getValue(lowercase)
}

// indexSpelling follows a change of the roles or the suspension of principal.
func (p *Policy) indexSpelling(principal Principal) {
	subject, lowercase := principal.Name, model.LowercaseASCII(principal.Name)
	if principal.IsGroup || lowercase == subject {
		return
	}
	spellings := slices.DeleteFunc(slices.Clone(p.ListKnownSpellings(lowercase)), func(other string) bool { return other == subject })
	if p.rolesBySubject.getValue(subject) != 0 || p.IsSuspended(subject) {
		spellings = append(spellings, subject)
	}
	if slices.Sort(spellings); len(spellings) == 0 {
		p.knownSpellings.deleteKey(lowercase)
	} else {
		p.knownSpellings.setValue(lowercase, spellings)
	}
}
