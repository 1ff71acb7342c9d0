package tables

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
)

func (s *Summary) describeSuspension(subject string) model.SubjectSuspension {
	return model.SubjectSuspension{
		Subject: subject, IsSuspended: s.Access.IsSuspended(subject), CoversAllCases: s.Access.FindSuspendedSpelling(subject) != "",
		ChangedIndex: s.subjectSuspensionIndex,
	}
}

// changeSuspension applies change, which concerns the suspension of subject, to the policy and to the check index.
func (w PolicyWriter) changeSuspension(subject string, change func(*access.Policy)) {
	s := w.transaction.Summary
	previous := s.describeSuspension(subject)
	change(w.getMutableAccess())
	if !w.transaction.HasRule(migration.SuspensionsExcludeFromEveryone) {
		return
	}
	if s.describeSuspension(subject) != previous {
		w.saveSuspension(previous)
	}
	w.publishSuspension(subject)
}

// publishSuspension passes the present suspension of subject to the check index.
func (w PolicyWriter) publishSuspension(subject string) {
	t := w.transaction
	t.Summary.subjectSuspensionIndex = t.Summary.Index
	t.index.SetSubjectSuspension(t.Summary.describeSuspension(subject))
}

// PublishSuspensions passes the suspensions from before Format6 to the check index.
func PublishSuspensions(t *Transaction) {
	if !t.HasRule(migration.SuspensionsExcludeFromEveryone) {
		return
	}
	if t.Summary.format6Index != 0 {
		t.Policy.saveSuspension(model.SubjectSuspension{})
	}
	for _, subject := range t.Summary.Access.ListSuspendedSubjects() {
		t.Policy.publishSuspension(subject)
	}
}

// indexSuspensions writes the suspensions to a check index that is being loaded.
func (s *Summary) indexSuspensions(target indexWriter) {
	if s.subjectSuspensionIndex == 0 {
		return
	}
	target.SetSubjectSuspension(model.SubjectSuspension{ChangedIndex: s.subjectSuspensionIndex})
	for _, subject := range s.Access.ListSuspendedSubjects() {
		target.SetSubjectSuspension(s.describeSuspension(subject))
	}
}
