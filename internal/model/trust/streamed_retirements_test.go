package trust

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestEncodedRetirementsAreTheLatestThatFit(t *testing.T) {
	var retirements []*pb.ServerKeyRetirement
	for index := range 5 {
		retirements = append(retirements,
			&pb.ServerKeyRetirement{KeyFingerprints: [][]byte{{byte(index)}}, Signature: make([]byte, MaxEncodedRetirementBytes/3)})
	}
	response := &pb.CheckStreamResponse{}
	testutil.RequireNoError(t, response.UnmarshalVT([]byte(EncodeLatestRetirements(retirements))))
	testutil.RequireEqual(t, "retirement count", len(response.Retirements), 2)
	testutil.RequireEqual(t, "key of the last retirement", response.Retirements[1].KeyFingerprints[0][0], 4)
}
