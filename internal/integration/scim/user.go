package scim

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// userStore keeps userName, externalId and active. Names and addresses would stay in the audit log, so it drops them.
type userStore struct {
	api     apiClient
	options Options
}

func (s userStore) createEntry(ctx context.Context, u *update) (*pb.DirectoryEntry, error) {
	user := newEntry(pb.DirectoryEntry_USER)
	if err := s.setFields(user, u); err != nil {
		return nil, err
	}
	if err := s.releaseUnconfirmedName(ctx, user); err != nil {
		return nil, err
	}
	err := s.api.putEntry(ctx, user, u.arrival.minIndex)
	if isOvertaken(err) {
		return nil, errUnknownOrder
	} else if isRefusalOf(err, apierror.FailedPrecondition, "entry") {
		return s.completeRecreatedUser(ctx, user, u, err)
	}
	return user, err
}

// hasUnconfirmedName reports whether replay-audit has created user under a userName that is not its subject, and may since have passed
// to another person. No filter matches that name, because the other person's update would end the access of user.
func (s userStore) hasUnconfirmedName(user *pb.DirectoryEntry) bool {
	return s.options.UsesExternalID && user.Incomplete && user.Active
}

// releaseUnconfirmedName renames the entry of another subject that has the name of user as an unconfirmed one.
func (s userStore) releaseUnconfirmedName(ctx context.Context, user *pb.DirectoryEntry) error {
	if !s.options.UsesExternalID {
		return nil
	}
	existing, err := s.api.findEntries(ctx, user.Kind, pb.DirectoryEntry_NAME, user.Name)
	if len(existing) == 0 {
		return err
	}
	_, err = s.api.updateEntry(ctx, existing[0], func(other *pb.DirectoryEntry) error {
		if !s.hasUnconfirmedName(other) || other.Target == user.Target {
			return nil
		}
		other.Name = "renaming-" + other.EntryId
		return s.api.putEntry(ctx, other, 0)
	})
	return err
}

// completeRecreatedUser applies a creation to the entry that replay-audit has created for the same person, or else returns conflict.
func (s userStore) completeRecreatedUser(
	ctx context.Context, user *pb.DirectoryEntry, u *update, conflict error,
) (*pb.DirectoryEntry, error) {
	existing, err := s.api.findEntries(ctx, user.Kind, pb.DirectoryEntry_TARGET, user.Target)
	if len(existing) == 0 || !existing[0].Incomplete || !existing[0].Active || existing[0].ExternalId != user.ExternalId {
		return nil, cmp.Or(err, conflict)
	}
	return s.updateEntry(ctx, existing[0], u)
}

// updateEntry takes one write. A deactivation is a write of its own before that, so no other attribute can prevent it.
func (s userStore) updateEntry(ctx context.Context, user *pb.DirectoryEntry, u *update) (_ *pb.DirectoryEntry, err error) {
	activates, deactivates := u.active != nil && *u.active, u.active != nil && !*u.active
	if deactivates {
		if err := s.api.deprovisionEntry(ctx, user, true); err != nil {
			return nil, err
		}
		if user, err = s.api.findEntry(ctx, user.Kind, user.EntryId); err != nil {
			return nil, err
		}
	}
	return s.api.updateEntry(ctx, user, func(user *pb.DirectoryEntry) error {
		previous := proto.CloneOf(user)
		if err := cmp.Or(u.failure, s.setFields(user, u)); err != nil {
			return err
		}
		if proto.Equal(previous, user) && !activates {
			return nil
		}
		refusal := s.api.putEntry(ctx, user, u.arrival.minIndex)
		if !isOvertaken(refusal) {
			return refusal
		}
		if err := u.arrival.checkLaterRemoval(refusal); err != nil {
			return err
		}
		user.Active = false
		return s.api.putEntry(ctx, user, 0)
	})
}

func (s userStore) setFields(user *pb.DirectoryEntry, u *update) error {
	u.setFields(user)
	// Only externalId shows whether the entry that replay-audit has created is still the same person's.
	user.Incomplete = user.Incomplete && user.ExternalId != "" && u.externalID == nil && !s.options.UsesExternalID
	attribute, value := "userName", user.Name
	if s.options.UsesExternalID && user.Name != "" {
		attribute, value = "externalId", user.ExternalId
	}
	if value == "" {
		return newBadRequest(invalidValue, "%s is required", attribute)
	}
	user.Target = s.options.SubjectPrefix + value
	return nil
}
