package provisioning

import (
	"math"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// migrationSubject is the caller in the audit events of MigrateSuspensions.
const migrationSubject = "grantd:upgrade"

// MigrateSuspensions extends each earlier suspension of a SCIM user to all letter cases of its subject. Format 3 matched every
// suspension exactly, and format 4 still did if the admin had spelled the subject differently from the directory.
func MigrateSuspensions(e *execution.Context) {
	beginMigration(e)
	buckets, usesUserNames := e.Listings.ListSearchedBuckets(false), areSubjectsUserNames(e)
	for _, subject := range e.Summary.Access.ListSuspendedSubjects() {
		if e.Summary.Access.FindSuspendedSpelling(subject) == "" {
			extendSuspension(e, subject, usesUserNames, buckets)
		}
	}
}

// beginMigration makes migrationSubject the caller of the following derived writes.
func beginMigration(e *execution.Context) {
	e.BeginProposal(&wire.Proposal{Caller: &wire.Caller{Subject: migrationSubject}})
	e.Write = &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: &pb.SuspensionRequest{}}}
}

// areSubjectsUserNames reports whether the directory forms subjects from userName, which is the default.
// The entry of a deleted user is gone, so any other shows that.
func areSubjectsUserNames(e *execution.Context) bool {
	sample := e.GetUserTable().ListAllEntries(&pb.ListDirectoryEntriesRequest{}, 1).Entries
	return len(sample) == 0 || tables.IsNamedByUserName(sample[0])
}

func extendSuspension(e *execution.Context, subject string, usesUserNames bool, buckets []keyspace.Bucket) {
	user, isReleased := e.GetPersonTable().FindUser(subject), e.GetSubjectHistory(subject).FormerEntryId != ""
	if user.Revision == 0 && isReleased && usesUserNames {
		user = &pb.DirectoryEntry{Name: subject, Target: subject}
	}
	target := user.Target
	// The suspension of a former letter case says nothing about the present user, nor does one that an admin has since overruled.
	if target != subject && (isReleased || !e.IsSuspendedByAdmin(subject, "") || e.GetReinstatementCount(target) > 0) {
		return
	}
	variants := findCaseVariants(e, user)
	names := personNames{{target, variants}}
	if variants.target == "" || e.Summary.CheckNotLastAdmin(names.listSubjects()...) != nil || names.checkNotRecoverySubject(e) != nil {
		return
	}
	// Each revocation needs a position in the log entry. Without one, AdvancePersonRepair ends the grants.
	hasPosition := func() bool { return e.GetPosition() < model.MaxPosition/2 }
	if !e.Summary.Access.IsSuspended(target) && hasPosition() {
		recordSuspension(e, target, otherSpellingReason, false, "")
	}
	for _, variant := range variants.subjects {
		if hasPosition() && (hasLiveRecord(e, variant, buckets) || len(e.Requests.ListPendingRequests(variant)) > 0) {
			recordRevocation(e, variant, otherSpellingReason)
		}
	}
	e.Spellings.RefuseCaseVariants(subject)
}

// hasLiveRecord reports whether subject has a grant or a membership in buckets that has not ended.
func hasLiveRecord(e *execution.Context, subject string, buckets []keyspace.Bucket) bool {
	ids := e.Listings.CollectListedIDs(buckets, model.ID{}, math.MaxInt32, keyspace.NewListing(keyspace.ListingBySubject, subject))
	return slices.ContainsFunc(ids, func(id model.ID) bool {
		g, exists := e.Grants.FindRecord(id)
		return exists && g.Subject == subject && g.GetValidity().ExpiresAt > e.Summary.Floor && e.Grants.GetRevokedIndex(id) == 0
	})
}
