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

// ListRoleSpellings returns, in order, the other spellings of lowercase that have a role. The caller must not modify them.
func (p *Policy) ListRoleSpellings(lowercase string) []string {
	return p.roleSpellings.getValue(lowercase)
}

// indexRoleSpelling follows a change of the roles of principal.
func (p *Policy) indexRoleSpelling(principal Principal) {
	subject, lowercase := principal.Name, model.LowercaseASCII(principal.Name)
	if principal.IsGroup || lowercase == subject {
		return
	}
	spellings := slices.DeleteFunc(slices.Clone(p.ListRoleSpellings(lowercase)), func(other string) bool { return other == subject })
	if p.rolesBySubject.getValue(subject) != 0 {
		spellings = append(spellings, subject)
	}
	if slices.Sort(spellings); len(spellings) == 0 {
		p.roleSpellings.deleteKey(lowercase)
	} else {
		p.roleSpellings.setValue(lowercase, spellings)
	}
}
