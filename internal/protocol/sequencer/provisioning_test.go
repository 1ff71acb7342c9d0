package sequencer

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

func TestEntryHoldsFewerDirectoryWritesThanGrants(t *testing.T) {
	s := New(estimateNoSteps)
	addition := &pb.Write{Operation: &pb.Write_AddDirectoryMember{AddDirectoryMember: &pb.DirectoryMemberRequest{}}}
	s.AdmitProposal(newProposal("scim", 1, addition, maxEntryWeight))
	// The turn that reaches maxEntryWeight completes.
	const maxWriteCount = (maxEntryWeight + maxTurnWeight) / directoryWeight
	if writeCount := appendEntry(s, 1, &wire.ClockRecord{})["scim"]; writeCount == 0 || writeCount > maxWriteCount {
		t.Fatalf("the entry has %d writes, expected 1 to %d", writeCount, maxWriteCount)
	}
}
