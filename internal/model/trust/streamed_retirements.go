package trust

import pb "polaris.example/grantd/api/grantdv1"

// MaxEncodedRetirementBytes limits the retirements on a check stream. A client gets the older ones from a status.
const MaxEncodedRetirementBytes = 32 << 10

// EncodeLatestRetirements returns a CheckStreamResponse with the last retirements that fit in MaxEncodedRetirementBytes.
// Protobuf merges concatenated messages, so it can be appended to another response.
func EncodeLatestRetirements(retirements []*pb.ServerKeyRetirement) string {
	firstIndex := len(retirements)
	for byteCount := 0; firstIndex > 0; firstIndex-- {
		byteCount += (&pb.CheckStreamResponse{Retirements: retirements[firstIndex-1 : firstIndex]}).SizeVT()
		if byteCount > MaxEncodedRetirementBytes {
			break
		}
	}
	encoded, _ := (&pb.CheckStreamResponse{Retirements: retirements[firstIndex:]}).MarshalVT() // proto3 has no required field.
	return string(encoded)
}
