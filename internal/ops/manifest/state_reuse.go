package manifest

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
)

// Before format 6, a replica of version 0.5.0 can answer, which lists no reuses. This file finds them in the audit log.

// searchReuses adds the unlisted reuses of users.
func (r *stateReader) searchReuses(ctx context.Context, items []Item, users []*pb.DirectoryEntry) error {
	if r.state.hasFormat6() || r.state.lacksClock() { // Without a clock, the cluster accepts no new right.
		return nil
	}
	needsSearch := r.state.selectSearchedSubjects(items)
	for subject := range r.state.reuseIndexesBySubject {
		delete(needsSearch, subject)
	}
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(concurrentReadCount)
	for _, user := range users {
		if !needsSearch[user.Target] {
			continue
		}
		searches.Go(func() error {
			index, err := r.searchReuseIndex(ctx, user)
			if err != nil {
				return fmt.Errorf("search the audit log for a former user of %q: %w", user.Target, err)
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if index != 0 {
				r.state.reuseIndexesBySubject[user.Target] = index
			}
			return nil
		})
	}
	return searches.Wait()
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

// searchReuseIndex returns the log index at which the subject of user has passed to it from another user, or 0.
func (r *stateReader) searchReuseIndex(ctx context.Context, user *pb.DirectoryEntry) (reuseIndex uint64, err error) {
	history := subjectHistory{user: user}
	err = visitPages(func(token string) (string, error) {
		page, err := r.client.QueryAudit(ctx, &pb.QueryAuditRequest{Subject: user.Target, PageToken: token, PageSize: pageSize})
		for _, match := range page.GetMatches() {
			if reuseIndex = history.addEarlierMatch(match); reuseIndex != 0 {
				return "", nil
			}
		}
		return page.GetNextPageToken(), err
	})
	return reuseIndex, err
}

// subjectHistory follows the audit events of the subject of user, from the newest.
type subjectHistory struct {
	user *pb.DirectoryEntry
	// firstIndex is that of the earliest put with the entry ID and the external ID of user.
	firstIndex uint64
	// hasOtherExternalID and wasOffboarded describe the entry of user.
	hasOtherExternalID, wasOffboarded bool
}

// addEarlierMatch returns the index of the last reuse once the matches show one, and otherwise 0.
func (h *subjectHistory) addEarlierMatch(match *pb.AuditMatch) (reuseIndex uint64) {
	event := match.GetEvent()
	if event.GetErrorReason() != "" || event.GetChange().GetSubject() != h.user.Target {
		return 0
	}
	write := event.GetWrite()
	entry := write.GetPutDirectoryEntry().GetEntry()
	switch entryID := cmp.Or(entry.GetEntryId(), write.GetDeprovision().GetEntryId(), write.GetDeleteDirectoryEntry().GetEntryId()); {
	case write.GetConfirmPerson().GetIdentity() == pb.ConfirmPersonRequest_NEW_HIRE:
		return match.Index
	case entryID == "":
		return 0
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
