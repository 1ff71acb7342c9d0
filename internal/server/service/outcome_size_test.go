package service

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/wire"
)

func TestWritesWithoutEffectAreChargedTheirResults(t *testing.T) {
	result := &pb.WriteResult{Removal: &pb.Removal{}, Request: &pb.AccessRequest{Justification: strings.Repeat("x", 12<<10)}}
	testutil.RunInBubble(t, func(t *testing.T) {
		s, storedBytes := &service{Options: Options{Replica: constantReplica{result: result}}}, 0
		for range 36_000 {
			if _, err := s.proposeWrites(t.Context(), &wire.Caller{Subject: "alice"}, admission.Urgent, []*pb.Write{{}}); err == nil {
				storedBytes += result.SizeVT()
			}
			time.Sleep(100 * time.Millisecond)
		}
		if storedBytes > 100<<20 {
			t.Errorf("the outcomes of one hour have %d bytes, expected at most 100 MiB", storedBytes)
		}
	})
}
