package writekind

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// MaxGroupLength is the most single writes that the SDK sends in one call.
const MaxGroupLength = 64

// IsGroupable reports whether the SDK may send write in one call with other such writes. They have no OrderConstraint among them.
func IsGroupable(write *pb.Write) bool { return write.GetGrant() != nil || write.GetDelegate() != nil }

// IsBulk reports whether the writes of one call are scheduled as a batch, and not like the single writes that the SDK may have grouped.
func IsBulk(writes []*pb.Write) bool {
	return len(writes) > MaxGroupLength ||
		len(writes) > 1 && slices.ContainsFunc(writes, func(write *pb.Write) bool { return !IsGroupable(write) })
}
