package tables

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Nothing in a certificate and a token shows whether one human holds both, so only an admin's statement tells them apart.

// HasNoSignIn reports whether an admin has stated that the holder of the certificates of subject has no sign-in.
func (t PersonTable) HasNoSignIn(subject string) bool {
	return t.view.HasRule(migration.ApprovalsNeedKnownHolders) &&
		t.view.getValue(newProvisioningKey(infixHolderWithoutSignIn, subject), &wire.StoredPersonReference{})
}

// SetHasNoSignIn sets the result of HasNoSignIn, which must differ.
func (w PersonWriter) SetHasNoSignIn(subject string, hasNoSignIn bool) {
	if key := newProvisioningKey(infixHolderWithoutSignIn, subject); hasNoSignIn {
		w.transaction.putValue(key, &wire.StoredPersonReference{Subject: subject})
	} else {
		w.transaction.deleteValue(key)
	}
}

// isHolderKnown reports whether the person of certificateSubject has a SCIM user, a sign-in, or the statement that it has none.
// The prefix of tokenSubject shows which subjects are sign-ins in a cluster without the default prefix.
func (t PersonTable) isHolderKnown(certificateSubject, tokenSubject string) bool {
	person, tokenPrefix := t.FindPerson(certificateSubject), tokenSubject[:strings.Index(tokenSubject, ":")+1]
	return len(person.DirectorySubjects) > 0 || slices.ContainsFunc(person.LinkedSubjects, func(subject string) bool {
		isSignIn := strings.HasPrefix(subject, model.TokenNamespace) || subject[:strings.Index(subject, ":")+1] == tokenPrefix
		return isSignIn && len(person.LinkedSubjects) > 1 || len(t.getTokenDigests(subject)) > 0 || t.HasNoSignIn(subject)
	})
}

// party is the requester or an approver of a request, and the kind of its credential.
type party struct {
	subject                string
	isCertificate, isToken bool
}

// newParty takes a nil credential for a request or an approval from before Format6. The token of a service account has no human holder.
func newParty(subject, serial string, credential *wire.Caller) party {
	isServiceAccount := strings.HasPrefix(subject, model.ServiceAccountNamespace)
	isToken := serial == "" && (len(credential.GetUserIdDigests()) > 0 || !isServiceAccount && (credential == nil || credential.TokenId != ""))
	return party{subject, serial != "", isToken}
}

// listParties returns the requester of q, and then the approver of each of its approvals.
func listParties(q entity.Request) []party {
	parties := []party{newParty(q.Requester, q.Stored.RequesterSerial, q.Stored.RequesterCredential)}
	for position, approval := range q.Approvals {
		parties = append(parties, newParty(approval.Subject, q.Stored.ApproverSerials[position], findStoredApproval(q, approval).GetCredential()))
	}
	return parties
}

// FindUnknownHolder returns "", or the subject of a certificate whose holder may also hold the token of another party: caller,
// the requester of q, or an approver of q. An earlier approval is thereby kept, but completes q only once its holder is known.
func (t RequestTable) FindUnknownHolder(q entity.Request, caller *wire.Caller) string {
	if !t.view.HasRule(migration.ApprovalsNeedKnownHolders) {
		return ""
	}
	parties := append(listParties(q), newParty(caller.GetSubject(), caller.GetCertificateSerial(), caller))
	for _, certificate := range parties {
		for _, token := range parties {
			if certificate.isCertificate && token.isToken && !t.view.GetPersonTable().isHolderKnown(certificate.subject, token.subject) {
				return certificate.subject
			}
		}
	}
	return ""
}
