package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

// The decoder with reused storage must agree with the protobuf library on every message that the library accepts.
func FuzzStreamResponse(f *testing.F) {
	seed, err := proto.Marshal(&pb.CheckStreamResponse{Results: []*pb.CheckStreamResult{{Id: 1}, {}, {Id: 1 << 40}}})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		var response streamResponse
		if err := response.UnmarshalVT(seed); err != nil {
			t.Fatal(err)
		}
		expected := &pb.CheckStreamResponse{}
		if response.UnmarshalVT(data) != nil || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, expected) != nil {
			return
		}
		for index := range response.results {
			response.header.Results = append(response.header.Results, &response.results[index])
		}
		// The round trip drops the unknown fields.
		actual := &pb.CheckStreamResponse{}
		encoded, err := proto.Marshal(&response.header)
		if err == nil {
			err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, actual)
		}
		if err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("decoded {%v}, %v; expected {%v}", actual, err, expected)
		}
	})
}
