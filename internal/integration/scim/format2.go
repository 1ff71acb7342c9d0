package scim

import (
	"context"
	"net/http"

	pb "polaris.example/grantd/api/grantdv1"
)

// While a node of the previous release remains, the cluster lacks the atomic writes of format 3.
// Requests that remove access then use writes by name, and the others have to wait.
var errUpgradeInProgress = newError(http.StatusServiceUnavailable, "",
	"the cluster is being upgraded; until it has format 3, SCIM only deactivates, deletes and removes members")

// runRevocations runs writes, or runInFormat2 in their place. If the format rises meanwhile, it runs both.
// A target that was deleted concurrently has no access left.
func (c apiClient) runRevocations(ctx context.Context, writes []*pb.Write, runInFormat2 func() error) error {
	if !c.hasFormat3() {
		if err := runInFormat2(); err != nil || !c.hasFormat3() {
			return err
		}
	}
	return c.runWrites(ctx, isNotFound, writes...)
}

// deprovisionInFormat2 ends the access first, so a retry still finds the entry. Storing the entry detects a concurrent rename.
func (c apiClient) deprovisionInFormat2(ctx context.Context, entry *pb.DirectoryEntry, keepsEntry bool) error {
	_, err := c.updateEntry(ctx, entry, func(entry *pb.DirectoryEntry) error {
		if entry.Kind == pb.DirectoryEntry_GROUP {
			deletion := &pb.DeleteGroupRequest{Group: entry.Target, Reason: writeReason}
			return c.runWrites(ctx, isNotFound, &pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: deletion}})
		}
		suspension := &pb.SuspensionRequest{Subject: entry.Target, Reason: writeReason}
		if err := c.runWrites(ctx, nil, &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: suspension}}); err != nil {
			return err
		}
		entry.Active = false
		return c.runWrites(ctx, nil, newEntryWrite(entry))
	})
	if err != nil || keepsEntry {
		return err
	}
	deletion := &pb.DeleteDirectoryEntryRequest{Kind: entry.Kind, EntryId: entry.EntryId}
	return c.runWrites(ctx, nil, &pb.Write{Operation: &pb.Write_DeleteDirectoryEntry{DeleteDirectoryEntry: deletion}})
}
