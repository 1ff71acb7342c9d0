package codec

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

const plainCheck = `{"subject":"user:a","action":"read","resource":"a/b"}`

func newCheckRequests(count int) []*pb.CheckRequest {
	requests := make([]*pb.CheckRequest, count)
	for index := range requests {
		requests[index] = &pb.CheckRequest{
			Subject: fmt.Sprintf("user:%06d@polaris.example", index), Action: "read", Resource: fmt.Sprintf("projects/%d/databases/main", index),
		}
	}
	return requests
}

func encodeMessage(t testing.TB, format Format, message proto.Message) []byte {
	t.Helper()
	data, err := format.Append(nil, message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func appendBytesField(data []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(data, number, protowire.BytesType), value)
}

// requireFieldError verifies the form that prefixField and the transports rely on.
func requireFieldError(t *testing.T, err *apierror.Error) {
	t.Helper()
	field, found := err.Metadata["field"]
	if !found || !strings.HasPrefix(err.Message, field+": ") || !utf8.ValidString(err.Message) || err.GetHTTPStatus() != 400 {
		t.Fatalf("malformed error %#v", err)
	}
}

func TestDecodeErrorNamesFieldAndValue(t *testing.T) {
	invalidCheck := appendBytesField(nil, 3, []byte("a\xff"))
	for _, test := range []struct {
		format         Format
		message        proto.Message
		data           string
		field, excerpt string
	}{
		{JSON{}, &pb.GrantRequest{}, `{"subject":`, "body", "malformed JSON at byte 11"},
		{JSON{}, &pb.GrantRequest{}, `{} x`, "body", "malformed JSON"},
		{JSON{}, &pb.GrantRequest{}, `[1]`, "body", "[1]"},
		{JSON{}, &pb.GrantRequest{}, `{"subjcet":"a"}`, "subjcet", "operation_id, subject"},
		{JSON{}, &pb.GrantRequest{}, `{"ttl":"15m"}`, "ttl", `"15m"; expected a duration in seconds`},
		{JSON{}, &pb.GrantRequest{}, `{"expiresAt":"tomorrow"}`, "expires_at", `"tomorrow"; expected an RFC 3339`},
		{JSON{}, &pb.GrantRequest{}, `{"actions":"read"}`, "actions", "an array"},
		{JSON{}, &pb.GrantRequest{}, `{"actions":["read",7]}`, "actions[1]", "invalid value 7"},
		{JSON{}, &pb.GrantRequest{}, `{"delegation_depth":-1}`, "delegation_depth", "-1"},
		{JSON{}, &pb.GrantRequest{}, `{"subject":"a","subject":"b"}`, "body", `"subject"`},
		{JSON{}, &pb.CheckRequest{}, `{"consistency":"quorum"}`, "consistency", "CONSISTENCY_QUORUM"},
		{JSON{}, &pb.BatchCheckRequest{}, `{"checks":[{},5]}`, "checks[1]", "an object"},
		{JSON{}, &pb.BatchWriteRequest{}, `{"writes":[{},{"grant":{"ttl":5}}]}`, "writes[1].grant.ttl", "invalid value 5"},
		{JSON{}, &pb.BatchWriteRequest{}, `{"writes":[` + strings.Repeat("{},", MaxBatchItems) + `{}]}`, "writes", "10000"},
		{JSON{}, &pb.BatchWriteRequest{}, strings.Repeat("[", 100), "body", "nesting limit"},
		{JSON{}, &pb.BatchWriteRequest{}, `{"writes":[{"grant":{"actions":[` + strings.Repeat(`"",`, maxValueCount+1), "body", "800000 values"},
		{Protobuf{}, &pb.GrantRequest{}, "\x0a\x05a", "body", "malformed protobuf"},
		{Protobuf{}, &pb.GrantRequest{}, "\xc0\x3e\x01", "body", "unknown field number 1000"},
		{Protobuf{}, &pb.BatchCheckRequest{}, string(appendBytesField([]byte("\x0a\x00"), 1, invalidCheck)), "checks[1].resource", `"a\xff"`},
		{Protobuf{}, &pb.BatchWriteRequest{}, strings.Repeat("\x0a\x00", MaxBatchItems+1), "writes", "10000"},
	} {
		err := test.format.Decode([]byte(test.data), test.message)
		if err == nil || err.Metadata["field"] != test.field || !strings.Contains(err.Message, test.excerpt) {
			t.Errorf("%.60q: error %v, expected field %s and %q", test.data, err, test.field, test.excerpt)
			continue
		}
		requireFieldError(t, err)
	}
}

func TestBatchCheckItemLimit(t *testing.T) {
	for _, format := range []Format{JSON{}, Protobuf{}} {
		data := encodeMessage(t, format, &pb.BatchCheckRequest{Checks: newCheckRequests(MaxBatchItems)})
		if request, err := format.DecodeBatchCheck(data, nil); err != nil || len(request.Checks) != MaxBatchItems {
			t.Errorf("%T at the limit: %d checks, error %v", format, len(request.Checks), err)
		}
		if err := format.Decode(data, &pb.BatchCheckRequest{}); err != nil {
			t.Errorf("%T at the limit: %v", format, err)
		}
		data = encodeMessage(t, format, &pb.BatchCheckRequest{Checks: newCheckRequests(MaxBatchItems + 1)})
		if _, err := format.DecodeBatchCheck(data, nil); err == nil || err.Reason != apierror.LimitExceeded {
			t.Errorf("%T over the limit: error %v", format, err)
		}
	}
	if _, err := ParseStreamRequest(
		bytes.Repeat([]byte{tagStreamCheck, 0}, MaxBatchItems+1),
	); err == nil ||
		err.Reason != apierror.LimitExceeded {
		t.Errorf("stream message over the limit: error %v", err)
	}
}

// compareCheckDecoders verifies that the fast paths of format agree with its library path.
func compareCheckDecoders(t *testing.T, format Format, data []byte) {
	expected := decodeCheckMessage(format, data)
	checks, err := format.DecodeCheck(data, nil)
	if (err == nil) != (expected.Err == nil) || err == nil && checks[0] != expected {
		t.Fatalf("DecodeCheck = %+v, %v; expected %+v", checks, err, expected)
	}
	if err != nil {
		requireFieldError(t, err)
	}

	expectedBatch, expectedError := decodeBatchCheckMessage(format, data, []protocol.Check{})
	batch, err := format.DecodeBatchCheck(data, []protocol.Check{})
	if !reflect.DeepEqual(err, expectedError) || !reflect.DeepEqual(batch, expectedBatch) {
		t.Fatalf("DecodeBatchCheck = %+v, %v; expected %+v, %v", batch, err, expectedBatch, expectedError)
	}
	if err != nil {
		requireFieldError(t, err)
	}
}

func FuzzJSONCheckDecoders(f *testing.F) {
	for _, seed := range []string{
		plainCheck, byteOrderMark + plainCheck, plainCheck + "x", "",
		" {\r\n\t\"resource\" : \"a/é\" , \"action\":\"r\",\"subject\":\"s\",\"consistency\":\"CONSISTENCY_QUORUM\"}\n",
		`{"subject":"s","action":"r","resource":"a\/b","consistency":1}`,
		`{"subject":"","subject":"s","action":"r","resource":"a"}`,
		`{"subject":"s","action":"r","resource":"a",}`,
		"{\"subject\":\"s\t\",\"action\":\"r\",\"resource\":\"\xff\"}",
		`{"checks":[` + plainCheck + `,` + plainCheck + `]}`, `{"checks":[` + plainCheck + `,]}`, `{"checks":[]}`, `{"checks":[{},null]}`,
		`{"checks":[` + plainCheck + `], "allow_pending": true}`, `{"allowPending":false,"checks":[` + plainCheck + `]}`,
		`{"allow_pending":true,"allowPending":true}`, `{"allow_pending":truefalse}`, `{"allow_pending" true}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) { compareCheckDecoders(t, JSON{}, data) })
}

func FuzzProtobufCheckDecoders(f *testing.F) {
	check := encodeMessage(f, Protobuf{}, &pb.CheckRequest{Subject: "s", Action: "r", Resource: "a/b", Consistency: 1})
	f.Add(check)
	f.Add(append(appendBytesField(nil, 1, []byte("\xff")), check...))
	f.Add(append(bytes.Clone(check), tagRequestConsistency, 7))
	f.Add(appendBytesField(appendBytesField(nil, 1, check), 1, check))
	f.Add(append(appendBytesField(nil, 1, check), tagBatchAllowPending, 1))
	f.Add([]byte{tagBatchAllowPending, 1, tagBatchAllowPending, 0})
	f.Add(appendBytesField(nil, 1, check[:len(check)-3]))
	f.Fuzz(func(t *testing.T, data []byte) { compareCheckDecoders(t, Protobuf{}, data) })
}

func FuzzStreamRequest(f *testing.F) {
	f.Add(
		encodeMessage(
			f,
			Protobuf{},
			&pb.CheckStreamRequest{FirstId: 7, CallerNanos: -5, Checks: append(newCheckRequests(2), &pb.CheckRequest{})},
		),
	)
	f.Add([]byte{})
	f.Add([]byte{tagStreamCheck, 5, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := &pb.CheckStreamRequest{}
		expectedError := Protobuf{}.Decode(data, expected)
		request, err := ParseStreamRequest(data)
		if err != nil {
			requireFieldError(t, err)
			if expectedError == nil && proto.Unmarshal(data, &pb.CheckStreamRequest{}) == nil && expected.SizeVT() == len(data) {
				t.Fatalf("refused a valid message: %v", err)
			}
			return
		}
		checks, _ := DecodeStreamChecks(data, nil, MaxBatchItems)
		if len(checks) != request.CheckCount {
			t.Fatalf("decoded %d checks, counted %d", len(checks), request.CheckCount)
		}
		if expectedError != nil {
			if !slices.ContainsFunc(checks, func(check protocol.Check) bool { return check.Err != nil }) {
				t.Fatalf("accepted a message that fails with %v", expectedError)
			}
			return
		}
		if request.FirstID != expected.GetFirstId() || request.CallerNanos != expected.GetCallerNanos() ||
			len(checks) != len(expected.GetChecks()) {
			t.Fatalf("parsed %+v, expected %v", request, expected)
		}
		for index, item := range expected.GetChecks() {
			if !reflect.DeepEqual(checks[index], NewCheck(item)) {
				t.Fatalf("checks[%d] = %+v, expected %v", index, checks[index], item)
			}
		}
	})
}

// FuzzDecode covers the size validation and the error location of both formats.
func FuzzDecode(f *testing.F) {
	request := &pb.BatchWriteRequest{Writes: []*pb.Write{
		{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{Subject: `a"[,\`, Actions: []string{"r", "w"}, DelegationDepth: 1}}},
		{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{Node: &pb.Node{Voter: true, PeerKeys: [][]byte{{0xff}}}}}},
	}}
	f.Add(encodeMessage(f, JSON{}, request))
	f.Add(encodeMessage(f, Protobuf{}, request))
	f.Add([]byte(`{"writes":[{"grant":{"ttl":"1m"},"revoke":{}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := (JSON{}).Decode(data, &pb.BatchWriteRequest{}); err != nil {
			requireFieldError(t, err)
			if len(data) < MaxBatchItems && protojson.Unmarshal(data, &pb.BatchWriteRequest{}) == nil {
				t.Fatalf("refused valid JSON: %v", err)
			}
		}
		actual, expected := &pb.BatchWriteRequest{}, &pb.BatchWriteRequest{}
		if err := (Protobuf{}).Decode(data, actual); err != nil {
			requireFieldError(t, err)
		} else if err := proto.Unmarshal(data, expected); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("decoded %v, expected %v with error %v", actual, expected, err)
		}
	})
}
