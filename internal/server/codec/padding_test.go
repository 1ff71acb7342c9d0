package codec

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

func TestStreamMessageCannotBePaddedWithHeaderFields(t *testing.T) {
	for _, tag := range []byte{tagStreamFirstID, tagStreamCallerNanos} {
		if _, err := ParseStreamRequest(bytes.Repeat([]byte{tag, 1}, 16<<20)); err == nil || err.Reason != apierror.LimitExceeded {
			t.Errorf("tag %d: the error is %v, expected LIMIT_EXCEEDED", tag, err)
		}
	}
}

func TestOversizedStreamCheckFailsAlone(t *testing.T) {
	largest := encodeMessage(t, Protobuf{}, &pb.CheckRequest{
		Subject: strings.Repeat("s", 512), Action: strings.Repeat("a", 128), Resource: strings.Repeat("r", 2048),
		Consistency: pb.Consistency_CONSISTENCY_QUORUM,
	})
	for expectedField, content := range map[string][]byte{
		bodyField:  slices.Concat(largest, bytes.Repeat([]byte{tagRequestConsistency, 0}, 15<<20)),
		"resource": encodeMessage(t, Protobuf{}, &pb.CheckRequest{Subject: "s", Action: "a", Resource: strings.Repeat("r", 30<<20)}),
	} {
		data := protowire.AppendBytes([]byte{tagStreamCheck}, content)
		checks, _ := DecodeStreamChecks(protowire.AppendBytes(append(data, tagStreamCheck), largest), nil, 2)
		if err := checks[0].Err; err == nil || err.Reason != apierror.LimitExceeded || err.Metadata["field"] != expectedField {
			t.Errorf("the error is %v, expected LIMIT_EXCEEDED for %s", err, expectedField)
		}
		if err := checks[1].Err; err != nil {
			t.Errorf("the largest valid check failed: %v", err)
		}
	}
}
