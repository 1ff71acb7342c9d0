package manifest

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
)

// This file reads what SCIM, admins and other files have done to the subjects and the objects of a configuration.

const (
	// maxSearchedPageCount bounds the search for others' grants that name an action set, which has no index.
	maxSearchedPageCount = 20
	concurrentReadCount  = 16
)

// readDirectory visits the responses for the entries of kind whose attribute is one of names.
func (r *stateReader) readDirectory(
	ctx context.Context, kind pb.DirectoryEntry_Kind, attribute pb.DirectoryEntry_Attribute, names []string,
	visit func(*pb.ListDirectoryEntriesResponse),
) error {
	for chunk := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(names))), pageSize) {
		response, err := r.client.ListDirectoryEntries(ctx,
			&pb.ListDirectoryEntriesRequest{Kind: kind, Attribute: attribute, Values: chunk, PageSize: pageSize})
		if err != nil {
			return err
		}
		visit(response)
	}
	return nil
}

func (r *stateReader) readProvisionedGroups(ctx context.Context, names []string) error {
	return r.readDirectory(ctx, pb.DirectoryEntry_GROUP, pb.DirectoryEntry_TARGET, names, func(response *pb.ListDirectoryEntriesResponse) {
		for _, entry := range response.Entries {
			r.state.provisionedKeys[newNamedKey(Group, entry.Target)] = true
		}
	})
}

// readSubjects reads which subjects of items were reused or are unconfirmed. It must follow the reads of the records,
// so that it sees each reuse that has removed one.
func (r *stateReader) readSubjects(ctx context.Context, items []Item) error {
	var subjects []string
	for _, item := range items {
		subjects = append(subjects, item.ListSubjects()...)
	}
	if len(subjects) == 0 {
		return nil
	}
	for request := (&pb.ListPeopleRequest{UnconfirmedOnly: true, PageSize: pageSize}); ; {
		page, err := r.client.ListPeople(ctx, request)
		if err != nil {
			return err
		}
		for _, person := range page.People {
			for _, rights := range person.DormantRights {
				r.state.unconfirmedSubjects[model.LowercaseASCII(rights.Subject)] = true
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	var users []*pb.DirectoryEntry
	addResponse := func(response *pb.ListDirectoryEntriesResponse) {
		users = append(users, response.Entries...)
		for _, reuse := range response.Reuses {
			r.state.reuseIndexesBySubject[reuse.Subject] = reuse.Index
		}
	}
	if err := r.readDirectory(ctx, pb.DirectoryEntry_USER, pb.DirectoryEntry_TARGET, subjects, addResponse); err != nil {
		return err
	}
	return r.searchReuses(ctx, items, users)
}

// readSharedObjects reads which groups of owner SCIM manages, and whether others' records depend on what owner no longer declares.
func (r *stateReader) readSharedObjects(ctx context.Context, owner string, items []Item) error {
	p := newPlanner(r.state, items, Options{Owner: owner})
	var groups []string
	for key, records := range r.state.recordsByKey {
		if records[0].Kind == Group && (len(p.itemsByKey[key]) > 0 || p.isUndeclared(key)) {
			groups = append(groups, records[0].GetText("name"))
		}
	}
	if err := r.readProvisionedGroups(ctx, groups); err != nil {
		return err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentReadCount)
	for _, name := range r.state.listGroupsAwaitingMembers(items) {
		reads.Go(func() error {
			page, err := r.client.ListMemberships(ctx, &pb.ListMembershipsRequest{Group: name, PageSize: 1})
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.state.memberlessKeys[newNamedKey(Group, name)] = err == nil && len(page.Memberships) == 0 && page.NextPageToken == ""
			return ignoreNotFound(err)
		})
	}
	for key, records := range r.state.recordsByKey {
		switch name := records[0].GetText("name"); {
		case !p.isUndeclared(key) || r.state.provisionedKeys[key]:
		case records[0].Kind == Group:
			reads.Go(func() error { return r.readForeignMembers(ctx, owner, name) })
		case records[0].Kind == ActionSet:
			reads.Go(func() error {
				isShared, err := r.isSetShared(ctx, owner, name)
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.state.sharedSetKeys[key] = isShared
				return err
			})
		}
	}
	return reads.Wait()
}

// listGroupsAwaitingMembers returns the existing groups whose declared memberships are all absent, as after an interrupted run.
func (s *State) listGroupsAwaitingMembers(items []Item) (groups []string) {
	hasMember := map[string]bool{}
	for _, item := range items {
		if group := item.GetText("group"); item.Kind == Membership && !hasMember[group] {
			hasMember[group] = len(s.recordsByKey[item.GetKey()]) > 0
		}
	}
	for group := range hasMember {
		if !hasMember[group] && len(s.recordsByKey[newNamedKey(Group, group)]) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}

func (r *stateReader) readForeignMembers(ctx context.Context, owner, group string) error {
	var members []Item
	err := r.readMemberships(ctx, &pb.ListMembershipsRequest{Group: group}, func(record Record) {
		if record.owner != owner {
			members = append(members, record.Item)
		}
	})
	slices.SortFunc(members, compareKeys)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.state.foreignMembersByGroup[group] = slices.CompactFunc(members, func(a, b Item) bool { return compareKeys(a, b) == 0 })
	return err
}

// isSetShared is false only if no entitlement and no grant of another owner gives access through the action set name.
func (r *stateReader) isSetShared(ctx context.Context, owner, name string) (bool, error) {
	for key, records := range r.state.recordsByKey {
		if entitlement, _ := records[0].Spec.(*pb.Entitlement); slices.Contains(entitlement.GetActionSets(), name) &&
			r.state.ownersByKey[key] != owner {
			return true, nil
		}
	}
	request := &pb.ListGrantsRequest{ActionSet: name, IncludeDerived: true, PageSize: pageSize}
	for range maxSearchedPageCount {
		page, err := r.client.ListGrants(ctx, request)
		if err != nil || slices.ContainsFunc(page.Grants, func(grant *pb.Grant) bool { return grant.Owner != owner }) {
			return true, err
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return false, nil
		}
	}
	return true, nil
}

// ReadForeignRecords adds what Options.TakeOwnership needs: the grants and memberships that other files have under the keys of items.
func (s *State) ReadForeignRecords(ctx context.Context, c *client.Client, owner string, items []Item) error {
	r := &stateReader{client: c, state: s}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentReadCount)
	for key, declared := range newPlanner(s, items, Options{}).itemsByKey {
		addRecord := func(record Record) {
			if record.owner != "" && record.owner != owner && !IsTerraformLabel(record.owner) && record.GetKey() == key {
				s.foreignRecordsByKey[key] = append(s.foreignRecordsByKey[key], record)
			}
		}
		switch spec := declared[0].Spec.(type) {
		case *pb.AddMemberRequest:
			request := &pb.ListMembershipsRequest{Group: spec.Group, Subject: spec.Subject, MemberGroup: spec.MemberGroup, IncludeInactive: true}
			if ValidateItem(declared[0]) == nil { // The trial names the line of an invalid item.
				reads.Go(func() error { return ignoreNotFound(r.readMemberships(ctx, request, addRecord)) })
			}
		case *pb.GrantRequest:
			request := newGrantFilter(spec)
			request.IncludeInactive = true
			if ValidateItem(declared[0]) == nil {
				reads.Go(func() error { return ignoreNotFound(r.readGrants(ctx, request, addRecord)) })
			}
		}
	}
	err := reads.Wait()
	s.separateEndedRecords(s.foreignRecordsByKey, s.foreignEndedRecordsByKey)
	return err
}
