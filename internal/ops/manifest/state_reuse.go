package manifest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/tables"
)

// Before format 6, a replica of version 0.5.0 can answer, which lists no reuses. This file finds them in the audit log.

// maxSeparateSearchCount is the number of users above which one read of the whole log replaces a search for each,
// because each search can cost the replica nearly as much as that read.
const maxSeparateSearchCount = 32

// searchReuses adds the unlisted reuses of the subjects of items. users has the entries whose targets are exactly those.
func (r *stateReader) searchReuses(ctx context.Context, items []Item, users []*pb.DirectoryEntry) error {
	if r.state.hasFormat6() || r.state.lacksClock() { // Without a clock, the cluster accepts no new right.
		return nil
	}
	isSelected := r.state.selectSearchedSubjects(items)
	maps.DeleteFunc(isSelected, func(subject string, isSelected bool) bool {
		return !isSelected || r.state.reuseIndexesBySubject[subject] != 0
	})
	usersByLowercase, err := r.readUsersInAnyCase(ctx, slices.Collect(maps.Keys(isSelected)))
	if err != nil {
		return err
	}
	usersBySubject := map[string]*pb.DirectoryEntry{}
	for _, user := range users {
		usersBySubject[user.Target] = user
	}
	searchedUsers := map[string]*pb.DirectoryEntry{}
	for subject := range isSelected {
		if user := cmp.Or(usersBySubject[subject], usersByLowercase[model.LowercaseASCII(subject)]); user != nil {
			searchedUsers[subject] = user
		}
	}
	var changesBySubject map[string][]*pb.AuditMatch
	if len(searchedUsers) > maxSeparateSearchCount {
		if changesBySubject, err = r.readAllUserChanges(ctx); err != nil {
			return fmt.Errorf("search the audit log for former users: %w", err)
		}
	}
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(concurrentReadCount)
	for subject, user := range searchedUsers {
		searches.Go(func() error {
			index, err := r.searchReuseIndex(ctx, subject, user, changesBySubject)
			if err != nil {
				return fmt.Errorf("search the audit log for a former user of %q: %w", subject, err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if index != 0 {
				r.state.reuseIndexesBySubject[subject] = index
			}
			return nil
		})
	}
	return searches.Wait()
}

// readUsersInAnyCase returns, by their lowercase targets, the users whose names end one of subjects in any letter case.
// The prefix of a subject is configured in the nodes, so a name may start after any punctuation.
func (r *stateReader) readUsersInAnyCase(ctx context.Context, subjects []string) (map[string]*pb.DirectoryEntry, error) {
	names := slices.Clone(subjects)
	for _, subject := range subjects {
		for index, character := range subject {
			if character < unicode.MaxASCII && !unicode.IsLetter(character) && !unicode.IsDigit(character) && index+1 < len(subject) {
				names = append(names, subject[index+1:])
			}
		}
	}
	usersByLowercase := map[string]*pb.DirectoryEntry{}
	return usersByLowercase, r.readDirectory(ctx, pb.DirectoryEntry_USER, pb.DirectoryEntry_NAME, names,
		func(response *pb.ListDirectoryEntriesResponse) {
			for _, user := range response.Entries {
				if tables.IsNamedByUserName(user) {
					usersByLowercase[model.LowercaseASCII(user.Target)] = user
				}
			}
		})
}

// selectSearchedSubjects returns those to which items would give a new right, and those whose reuseMarker a plan must keep.
func (s *State) selectSearchedSubjects(items []Item) map[string]bool {
	isSelected, markedDigests := map[string]bool{}, map[string]bool{}
	for key := range s.ownersByKey {
		if parts := strings.Fields(key); isBookkeepingKey(key) && len(parts) == 4 && parts[2] == reuseMarker {
			markedDigests[parts[3]] = true
		}
	}
	for _, item := range items {
		hasRight := map[string]bool{}
		for _, record := range s.recordsByKey[item.GetKey()] {
			for _, subject := range record.ListSubjects() {
				hasRight[subject] = true
			}
		}
		for _, subject := range item.ListSubjects() {
			isSelected[subject] = isSelected[subject] || !hasRight[subject] || markedDigests[hashValues(subject)]
		}
	}
	return isSelected
}

// searchReuseIndex returns the log index at which subject has passed from another user to user, or 0.
// A search matches one spelling, so it misses a former user whose spelling is not subject, the target of user or their lowercase form.
// allChanges is the result of readAllUserChanges, or nil.
func (r *stateReader) searchReuseIndex(
	ctx context.Context, subject string, user *pb.DirectoryEntry, allChanges map[string][]*pb.AuditMatch,
) (index uint64, err error) {
	spellings := []string{subject, user.Target}
	if tables.IsNamedByUserName(user) {
		spellings = append(spellings, model.LowercaseASCII(subject))
	}
	var matches []*pb.AuditMatch
	for _, spelling := range slices.Compact(slices.Sorted(slices.Values(spellings))) {
		changes := allChanges
		if changes == nil {
			if changes, err = r.readUserChanges(ctx, spelling); err != nil {
				return 0, err
			}
		}
		matches = append(matches, changes[spelling]...)
	}
	slices.SortStableFunc(matches, func(a, b *pb.AuditMatch) int { return cmp.Compare(b.Sequence, a.Sequence) })
	history := subjectHistory{user: user}
	for _, match := range matches {
		if index := history.addEarlierMatch(match); index != 0 {
			return index, nil
		}
	}
	return 0, nil
}

// readAllUserChanges fails for a caller that may not search for other subjects, whose unfiltered search would have only its own events.
func (r *stateReader) readAllUserChanges(ctx context.Context) (map[string][]*pb.AuditMatch, error) {
	if _, err := r.client.QueryAudit(ctx, &pb.QueryAuditRequest{Subject: "grantd:apply", SecurityOnly: true, PageSize: 1}); err != nil {
		return nil, err
	}
	return r.readUserChanges(ctx, "")
}

// readUserChanges returns, by their subjects, the changes of SCIM entries and the confirmations of new hires
// among the audit events of subject, or among all if it is empty.
func (r *stateReader) readUserChanges(ctx context.Context, subject string) (map[string][]*pb.AuditMatch, error) {
	changesBySubject := map[string][]*pb.AuditMatch{}
	return changesBySubject, visitPages(func(token string) (string, error) {
		page, err := r.client.QueryAudit(ctx, &pb.QueryAuditRequest{Subject: subject, PageToken: token, PageSize: pageSize})
		for _, match := range page.GetMatches() {
			event := match.GetEvent()
			isNewHire := event.GetWrite().GetConfirmPerson().GetIdentity() == pb.ConfirmPersonRequest_NEW_HIRE
			if (isNewHire || getEntryID(event.GetWrite()) != "") && event.ErrorReason == "" {
				changed := event.GetChange().GetSubject()
				changesBySubject[changed] = append(changesBySubject[changed], match)
			}
		}
		return page.GetNextPageToken(), err
	})
}

// getEntryID returns "" for a write that changes no SCIM entry.
func getEntryID(write *pb.Write) string {
	return cmp.Or(write.GetPutDirectoryEntry().GetEntry().GetEntryId(), write.GetDeprovision().GetEntryId(),
		write.GetDeleteDirectoryEntry().GetEntryId())
}

// subjectHistory follows the audit events of the subject of user, from the newest.
type subjectHistory struct {
	user *pb.DirectoryEntry
	// firstIndex is that of the earliest put with the entry ID and the external ID of user.
	firstIndex uint64
	// hasOtherExternalID and wasOffboarded describe the entry of user.
	hasOtherExternalID, wasOffboarded bool
}

// addEarlierMatch takes a change of an entry, or the confirmation of a new hire.
// It returns the index of the last reuse once the matches show one, and otherwise 0.
func (h *subjectHistory) addEarlierMatch(match *pb.AuditMatch) (reuseIndex uint64) {
	write := match.Event.Write
	entry := write.GetPutDirectoryEntry().GetEntry()
	switch entryID := getEntryID(write); {
	case write.GetConfirmPerson() != nil:
		return match.Index
	case entryID != h.user.EntryId:
		return cmp.Or(h.firstIndex, match.Index)
	case entry.GetExternalId() != "" && h.user.ExternalId != "" && entry.GetExternalId() != h.user.ExternalId:
		h.hasOtherExternalID = true
	case entry != nil && !h.hasOtherExternalID:
		h.firstIndex = match.Index
	}
	if h.wasOffboarded = h.wasOffboarded || !entry.GetActive(); h.wasOffboarded && h.hasOtherExternalID {
		return cmp.Or(h.firstIndex, match.Index)
	}
	return 0
}
