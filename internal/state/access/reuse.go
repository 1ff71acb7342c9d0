package access

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// issuerClockTolerance keeps a certificate that is issued just after a reuse valid if its issuer's clock is behind.
const issuerClockTolerance = time.Minute

// maxTokenBackdating is twice that of Entra ID.
const maxTokenBackdating = 10 * time.Minute

// Reuse is the write that passed a subject from one provisioned user to another.
type Reuse struct {
	Index uint64
	Time  model.Time
	// RefusesByIssueTime is false for a reuse of format 3, which spares tokens and recent certificates.
	RefusesByIssueTime bool
	// After a lowered floor, the former user may have credentials with issue times from RefusedStart to RefusedEnd.
	RefusedStart, RefusedEnd model.Time
	// UserIDDigest, unless empty, is in the tokens of the new user and not in those of the former one.
	UserIDDigest string
}

// GetReuse returns the last reuse of subject, or the zero value.
func (p *Policy) GetReuse(subject string) Reuse {
	reuse := p.reusesBySubject.getValue(subject)
	if p.anyCaseReuseCount > 0 {
		if other := p.reusesByLowercase.getValue(model.LowercaseASCII(subject)); other.Index > reuse.Index {
			return other
		}
	}
	return reuse
}

// ListSubjectsReusedAfter returns, in lexical order, the subjects whose last reuse has a time after instant.
func (p *Policy) ListSubjectsReusedAfter(instant model.Time) []string {
	subjects := slices.Sorted(p.reusesBySubject.walkKeys)
	return slices.DeleteFunc(subjects, func(subject string) bool { return p.GetReuse(subject).Time <= instant })
}

// IsBeforeReuse reports whether the grant or request with id was created while subject belonged to a former user.
func (p *Policy) IsBeforeReuse(id model.ID, subject string) bool {
	return id.GetIndex() < p.GetReuse(subject).Index
}

// checkPresentUser refuses a credential that was issued before the last reuse of its subject.
func (p *Policy) checkPresentUser(caller *wire.Caller) *apierror.Error {
	reuse := p.GetReuse(caller.GetSubject())
	if reuse.RefusedEnd != 0 && reuse.isIssuedBefore(caller, reuse.RefusedEnd) && !reuse.isIssuedBefore(caller, reuse.RefusedStart) {
		return apierror.New(apierror.Unauthenticated,
			"the credential of %s has an issue time that wrong clocks showed while another user had that subject; issue a new one after %s",
			model.Quote(caller.GetSubject()), reuse.RefusedEnd)
	}
	if reuse.Index == 0 || !reuse.isIssuedBefore(caller, reuse.getFirstIssueTime(caller)) {
		return nil
	}
	return apierror.New(apierror.Unauthenticated,
		"the credential of %s was issued before that subject passed to another user at %s; "+
			"issue a new one, and if its issuer backdates credentials, first wait that long",
		model.Quote(caller.GetSubject()), reuse.Time)
}

// getFirstIssueTime allows for backdating if the token of caller identifies the new user.
func (r Reuse) getFirstIssueTime(caller *wire.Caller) model.Time {
	isNewUser := func(digest []byte) bool { return string(digest) == r.UserIDDigest }
	if r.UserIDDigest != "" && slices.ContainsFunc(caller.GetUserIdDigests(), isNewUser) {
		return r.Time.Add(-maxTokenBackdating)
	}
	return r.Time
}

func (r Reuse) isIssuedBefore(caller *wire.Caller, instant model.Time) bool {
	tolerance := issuerClockTolerance
	if r.RefusesByIssueTime {
		tolerance = time.Second // The times of credentials are whole seconds.
		if issuedAt := model.Time(caller.GetIssuedUnixNanos()); issuedAt != 0 {
			return issuedAt < instant.Add(-tolerance)
		}
	}
	return caller.GetCertificateSerial() != "" && getLeafStart(caller) < instant.Add(-model.CertificateBackdating-tolerance)
}

// getLeafStart returns the start of the caller's own certificate. That of its chain advances when an authority is renewed.
func getLeafStart(caller *wire.Caller) model.Time {
	if caller.LeafNotBeforeUnixNanos != nil {
		return model.Time(*caller.LeafNotBeforeUnixNanos)
	}
	return model.Time(caller.NotBeforeUnixNanos)
}
