package codec

import (
	"bytes"
	"encoding/json"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func listRequestTypes(t *testing.T) (types []protoreflect.MessageType) {
	protoregistry.GlobalFiles.RangeFilesByPackage("grantd.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			methods := file.Services().Get(serviceIndex).Methods()
			for index := range methods.Len() {
				requestType, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(index).Input().FullName())
				testutil.RequireNoError(t, err)
				types = append(types, requestType)
			}
		}
		return true
	})
	return types
}

func parseStruct(t *testing.T, text string) *structpb.Struct {
	fields := &structpb.Struct{}
	testutil.RequireNoError(t, fields.UnmarshalJSON([]byte(text)))
	return fields
}

// fillMessage sets every field that holds messages or a list, with the smallest encodings. variant selects the member of a oneof.
func fillMessage(message protoreflect.Message, context *structpb.Struct, variant, itemCount int) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if oneof := field.ContainingOneof(); field.IsMap() || oneof != nil && oneof.Fields().Get(variant%oneof.Fields().Len()) != field {
			continue
		}
		switch {
		case field.IsList():
			list := message.Mutable(field).List()
			for itemIndex := range itemCount {
				if list.Append(list.NewElement()); field.Message() != nil {
					fillMessage(list.Get(itemIndex).Message(), context, itemIndex, min(itemCount, 12)/2)
				}
			}
		case field.Message() != nil && field.Message().FullName() == structTypeName:
			message.Set(field, protoreflect.ValueOfMessage(context.ProtoReflect()))
		case field.Message() != nil:
			fillMessage(message.Mutable(field).Message(), context, variant, itemCount)
		}
	}
}

func readLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestEveryRequestReservesWhatItsDecodedFormHolds(t *testing.T) {
	const minMeasuredBytes, toleranceBytes = 32 << 10, 64 << 10
	repeat := func(value string, count int) string { return strings.TrimSuffix(strings.Repeat(value+",", count), ",") }
	contexts := []string{
		`{"a":[` + repeat("null", 128) + `]}`, `{"a":[` + repeat("{}", 128) + `]}`, `{"a":[` + repeat("[[[[[[]]]]]]", 20) + `]}`,
		`{"a":[` + repeat(`{"":{"":{"":{"":{"":{}}}}}}`, 20) + `]}`,
	}
	measuredCount := 0
	for _, requestType := range listRequestTypes(t) {
		var previous proto.Message
		for _, context := range contexts {
			request := requestType.New()
			if fillMessage(request, parseStruct(t, context), 0, 400); proto.Equal(request.Interface(), previous) {
				break
			}
			previous = request.Interface()
			for name, format := range map[string]Format{"JSON": JSON{}, "protobuf": Protobuf{}} {
				data, err := proto.Marshal(previous)
				if name == "JSON" {
					data, err = protojson.Marshal(previous)
				}
				testutil.RequireNoError(t, err)
				reservedBytes := 0
				format = format.WithReserver(func(byteCount int) *apierror.Error {
					reservedBytes = byteCount
					return nil
				})
				// Several copies of a small request exceed the tolerance if each holds more than it has reserved.
				failure := format.Decode(data, requestType.New().Interface())
				if reservedBytes <= 4<<10 { // The charge for any request covers that.
					if failure != nil {
						t.Errorf("%s in %s: %v", requestType.Descriptor().Name(), name, failure)
					}
					continue
				}
				copies, initialBytes := make([]proto.Message, 1+min(16*minMeasuredBytes/reservedBytes, 256)), readLiveBytes()
				for index := range copies {
					copies[index] = requestType.New().Interface()
					_ = format.Decode(data, copies[index])
				}
				// Admission charges each request its encoding, and more than 1 KiB besides.
				heldBytes, chargedBytes := readLiveBytes()-initialBytes, len(copies)*(reservedBytes+len(data)+1<<10)
				if measuredCount++; heldBytes > chargedBytes+toleranceBytes {
					t.Errorf(
						"%d of %s in %s hold %d bytes, and are charged %d",
						len(copies),
						requestType.Descriptor().Name(),
						name,
						heldBytes,
						chargedBytes,
					)
				}
				runtime.KeepAlive(copies)
			}
		}
	}
	if measuredCount < 20 {
		t.Errorf("measured %d requests, expected at least 20", measuredCount)
	}
}

func TestExpansiveRequestsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	nested := strings.Repeat(`{"":`, 11) + "0" + strings.Repeat("}", 11)
	check := `{"context":{"a":[` + strings.Repeat(nested+",", 9) + nested + `]}}`
	batch := `{"checks":[` + strings.Repeat(check+",", 4000) + check + "]}"
	deepCheck, err := proto.Marshal(&pb.CheckRequest{Context: parseStruct(t, `{"a":`+strings.Repeat("[", 100)+strings.Repeat("]", 100)+"}")})
	testutil.RequireNoError(t, err)
	for name, test := range map[string]struct {
		format  Format
		data    []byte
		message proto.Message
		text    string
	}{
		"nested objects": {JSON{}, []byte(batch), &pb.BatchCheckRequest{}, "bytes of memory"},
		"one context":    {JSON{}, []byte(`{"context":{"a":[` + strings.Repeat("{},", 2000) + "{}]}}"), &pb.CheckRequest{}, "4096 bytes"},
		"nested lists":   {Protobuf{}, deepCheck, &pb.CheckRequest{}, "levels"},
	} {
		failure := test.format.Decode(test.data, test.message)
		if failure == nil || failure.Reason != apierror.LimitExceeded || !strings.Contains(failure.Message, test.text) ||
			proto.Size(test.message) > 0 {
			t.Errorf("%s: got %v after decoding %d bytes, expected LIMIT_EXCEEDED with %q", name, failure, proto.Size(test.message), test.text)
		}
	}
}

func TestJSONOfABatchOfResultsIsThatOfTheLibrary(t *testing.T) {
	results := []*pb.WriteResult{{Index: 1, Grant: &pb.Grant{Subject: `"<a>`}}, {Error: &pb.Error{Reason: "R"}}, nil}
	for count := range len(results) + 1 {
		batch := &pb.BatchWriteResponse{Results: results[:count]}
		actual, err := JSON{}.Append([]byte("prefix"), batch)
		testutil.RequireNoError(t, err)
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(batch)
		testutil.RequireNoError(t, err)
		expected := bytes.NewBufferString("prefix")
		testutil.RequireNoError(t, json.Compact(expected, encoded))
		testutil.RequireEqual(t, "the JSON", string(actual), expected.String())
	}
}
