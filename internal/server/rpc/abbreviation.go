package rpc

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
)

// abbreviateResponse returns a copy of the response to a write that has at most maxBytes, and its size.
// The writes have run, so an error would misreport them. A later result is abbreviated before an earlier one.
func abbreviateResponse(response any, maxBytes int) (_ any, byteCount int) {
	batch, isBatch := response.(*pb.BatchWriteResponse)
	if !isBatch {
		batch = &pb.BatchWriteResponse{Results: []*pb.WriteResult{response.(*pb.WriteResult)}}
	}
	abbreviated := &pb.BatchWriteResponse{Results: slices.Clone(batch.Results)}
	excessBytes := batch.SizeVT() - maxBytes
	for _, abbreviate := range []func(*pb.WriteResult) *pb.WriteResult{omitText, omitRecords} {
		for index := len(batch.Results) - 1; index >= 0 && excessBytes > 0; index-- {
			if result, shorter := abbreviated.Results[index], abbreviate(batch.Results[index]); shorter.SizeVT() < result.SizeVT() {
				abbreviated.Results[index], excessBytes = shorter, excessBytes-result.SizeVT()+shorter.SizeVT()
			}
		}
	}
	if !isBatch {
		return abbreviated.Results[0], abbreviated.Results[0].SizeVT()
	}
	return abbreviated, abbreviated.SizeVT()
}

// omitText keeps the error of result, and the IDs, numbers and times of its records.
func omitText(result *pb.WriteResult) *pb.WriteResult {
	shorter := &pb.WriteResult{Error: result.Error, Abbreviated: new(true)}
	copyWithoutText(shorter.ProtoReflect(), result.ProtoReflect())
	for _, step := range result.Results {
		shorter.Results = append(shorter.Results, omitText(step))
	}
	return shorter
}

func copyWithoutText(target, source protoreflect.Message) {
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.IsList() || field.IsMap() || target.Has(field):
		case field.Message() != nil:
			copyWithoutText(target.Mutable(field).Message(), value.Message())
		case field.Kind() != protoreflect.StringKind || strings.HasSuffix(field.TextName(), "_id"):
			target.Set(field, value)
		}
		return true
	})
}

// omitRecords keeps only whether the write has taken effect, and at which index.
func omitRecords(result *pb.WriteResult) *pb.WriteResult {
	shorter := &pb.WriteResult{Index: result.Index, TimeFloor: result.TimeFloor, Abbreviated: new(true)}
	if result.Error != nil {
		shorter.Error = &pb.Error{}
		copyWithoutText(shorter.Error.ProtoReflect(), result.Error.ProtoReflect())
		shorter.Error.Reason = result.Error.Reason
	}
	return shorter
}
