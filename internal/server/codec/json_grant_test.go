package codec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// The library emits default values, so a field that the fast path lacks fails this test.
func TestGrantEncodersMatchLibraryBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	drawText := func() string {
		if random.IntN(30) == 0 {
			return []string{`a"b`, `a\b`, "a\n", "é", "\x7f", "\xff"}[random.IntN(6)]
		}
		return []string{"", "user:a@example.com", "a/<b>&/**"}[random.IntN(3)]
	}
	drawTimestamp := func() *timestamppb.Timestamp {
		if random.IntN(20) == 0 {
			return []*timestamppb.Timestamp{nil, {Seconds: 1e11}, {Nanos: -1}}[random.IntN(3)]
		}
		return newRandomTime(random).ToProto()
	}
	for range 500 {
		page := &pb.ListGrantsResponse{NextPageToken: drawText(), Index: random.Uint64()}
		messages := []proto.Message{page}
		for range random.IntN(4) {
			grant := &pb.Grant{
				Actions: []string{drawText(), drawText()}[:random.IntN(3)], NotBefore: drawTimestamp(), ExpiresAt: drawTimestamp(),
				DelegationDepth: random.Uint32(), CreatedIndex: random.Uint64(), RevokedIndex: random.Uint64N(2),
			}
			fields := grant.ProtoReflect().Descriptor().Fields()
			for position := range fields.Len() {
				if field := fields.Get(position); field.Kind() == protoreflect.StringKind && !field.IsList() {
					grant.ProtoReflect().Set(field, protoreflect.ValueOfString(drawText()))
				}
			}
			page.Grants, messages = append(page.Grants, grant), append(messages, grant)
		}
		for _, message := range messages {
			expected, expectedError := appendJSONMessage([]byte("prefix"), message)
			actual, err := JSON{}.Append([]byte("prefix"), message)
			if (err == nil) != (expectedError == nil) || err == nil && !bytes.Equal(actual, expected) {
				t.Fatalf("encoded %s with error %v, expected %s with error %v", actual, err, expected, expectedError)
			}
		}
	}
}
