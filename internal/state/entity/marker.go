package entity

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// This file has the owned items that both the state machine and "grantd apply" use. They are stored, so their forms must not change.

// The prefixes of the owned items that name no object.
const (
	MarkerKeyPrefix = "marker "
	LockKeyPrefix   = "lock "
)

// The kinds of markers. Each is also its marker's value.
const (
	// EndedMarker has the ID of a record that others have revoked, and whose item has since been changed, removed or restored.
	EndedMarker = "ended"
	// TombstoneMarker has a Tombstone.
	TombstoneMarker = "tombstone"
)

// NewMarkerKey returns the item in which the runs of owner keep a fact about name.
func NewMarkerKey(owner, kind, name string) string {
	return MarkerKeyPrefix + owner + " " + kind + " " + name
}

// NewLockKey returns the item that has the token of the lock of owner. It exists once a run of owner has written anything.
func NewLockKey(owner string) string { return LockKeyPrefix + owner + " token" }

// Tombstone stands for a revoked grant or membership that a purge or a data loss has removed, until the next run of its owner.
type Tombstone struct {
	Owner string
	// AccessDigest is the result of HashAccess.
	AccessDigest string
	// NotBefore is ExpiresAt, and DelegationDepth is UnknownDepth, if a data loss has left only a renewal of the record.
	NotBefore, ExpiresAt model.Time
	DelegationDepth      int
	// CreatedIndex is 0 if a data loss has removed the revocation.
	CreatedIndex uint64
}

// UnknownDepth matches every delegation depth.
const UnknownDepth = -1

// HashAccess returns a digest of the holder of a grant or a membership, and of what that allows.
func HashAccess(change *pb.Change) string {
	sortValues := func(values []string) []string { return slices.Compact(slices.Sorted(slices.Values(values))) }
	digest := sha256.Sum256(fmt.Appendf(nil, "%q%q%q",
		[]string{change.Subject, change.Group, change.MemberGroup, change.Resource, change.Condition},
		sortValues(change.Actions), sortValues(change.ActionSets)))
	return hex.EncodeToString(digest[:16])
}

// NewTombstone takes a change that describes the record. That has neither its start nor its delegation depth.
func NewTombstone(owner string, change *pb.Change, createdIndex uint64) Tombstone {
	end := model.TimeFromProto(change.ExpiresAt)
	return Tombstone{owner, HashAccess(change), end, end, UnknownDepth, createdIndex}
}

// GetKey returns the owned item of t.
func (t Tombstone) GetKey() string {
	return NewMarkerKey(t.Owner, TombstoneMarker,
		fmt.Sprintf("%s %d %d %d %d", t.AccessDigest, int64(t.NotBefore), int64(t.ExpiresAt), t.DelegationDepth, t.CreatedIndex))
}

// ParseTombstone is the inverse of GetKey.
func ParseTombstone(key string) (t Tombstone, isTombstone bool) {
	if !strings.Contains(key, " "+TombstoneMarker+" ") {
		return t, false
	}
	_, err := fmt.Sscanf(key, NewMarkerKey("%s", TombstoneMarker, "%s %d %d %d %d"),
		&t.Owner, &t.AccessDigest, &t.NotBefore, &t.ExpiresAt, &t.DelegationDepth, &t.CreatedIndex)
	return t, err == nil
}
