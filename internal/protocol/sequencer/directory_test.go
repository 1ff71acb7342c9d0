package sequencer

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

func TestEntryHoldsFewerDirectoryWritesThanGrants(t *testing.T) {
	s := New()
	addition := &pb.Write{Operation: &pb.Write_AddDirectoryMember{AddDirectoryMember: &pb.DirectoryMemberRequest{}}}
	s.AdmitProposal(newProposal("scim", 1, addition, maxEntryWeight))
	testutil.RequireEqual(t, "write count", appendEntry(s, 1, &wire.ClockRecord{})["scim"], maxEntryWeight/directoryWeight)
}
