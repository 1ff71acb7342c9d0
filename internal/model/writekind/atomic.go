package writekind

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// ListAtomicWrites returns each step of request as a Write that shares the step's request. An empty step gives an empty Write.
func ListAtomicWrites(request *pb.AtomicWriteRequest) []*pb.Write {
	writes := make([]*pb.Write, len(request.GetWrites()))
	for index, step := range request.GetWrites() {
		writes[index] = &pb.Write{}
		copyOperation(writes[index], step)
	}
	return writes
}

// WalkSteps yields the steps of an atomic write, and any other write itself. Code that classifies writes by their kind uses it.
func WalkSteps(write *pb.Write) iter.Seq[*pb.Write] {
	return func(yield func(*pb.Write) bool) {
		if write.GetAtomicWrite() == nil {
			yield(write)
			return
		}
		for _, step := range ListAtomicWrites(write.GetAtomicWrite()) {
			if !yield(step) {
				return
			}
		}
	}
}

// HasStep reports whether isMatch accepts a result of WalkSteps.
func HasStep(write *pb.Write, isMatch func(step *pb.Write) bool) bool {
	for step := range WalkSteps(write) {
		if isMatch(step) {
			return true
		}
	}
	return false
}

// RequiresLiveRecord reports whether request has a precondition that a record has not ended, which only a clock can show.
func RequiresLiveRecord(request *pb.AtomicWriteRequest) bool {
	return slices.ContainsFunc(request.GetPreconditions(), func(required *pb.Precondition) bool { return !required.GetAbsent() })
}

// copyOperation sets in target the field with the number of the operation of source, and reports whether there is one.
func copyOperation(target, source proto.Message) (isCopied bool) {
	source.ProtoReflect().Range(func(sourceField protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if sourceField.ContainingOneof() == nil {
			return true
		}
		if field := target.ProtoReflect().Descriptor().Fields().ByNumber(sourceField.Number()); field != nil && value.Message().IsValid() {
			target.ProtoReflect().Set(field, value)
			isCopied = true
		}
		return false
	})
	return isCopied
}

// IsAtomicBatch reports whether batch must pass through NewAtomicWrite.
func IsAtomicBatch(batch *pb.BatchWriteRequest) bool {
	return batch.GetAtomic() || len(batch.GetPreconditions()) > 0
}

// NewAtomicWrite returns the one write that runs batch. It has the operation ID of the batch's first write.
func NewAtomicWrite(batch *pb.BatchWriteRequest) (*pb.Write, *apierror.Error) {
	if !batch.GetAtomic() {
		return nil, apierror.NewInvalid("preconditions", "requires atomic")
	}
	if len(batch.GetWrites()) == 0 {
		return nil, apierror.NewInvalid("writes", "must contain at least one write")
	}
	request := &pb.AtomicWriteRequest{Preconditions: batch.GetPreconditions()}
	fence := batch.Writes[0].GetFence()
	for index, original := range batch.GetWrites() {
		if !proto.Equal(original.GetFence(), fence) {
			return nil, apierror.NewInvalid(fmt.Sprintf("writes[%d].fence", index), "must equal that of the first write of an atomic batch")
		}
		write, step := proto.CloneOf(original), &pb.AtomicStep{}
		if !copyOperation(step, write) {
			var names []string
			for fields := step.ProtoReflect().Descriptor().Fields(); len(names) < fields.Len(); {
				names = append(names, fields.Get(len(names)).TextName())
			}
			return nil, apierror.NewInvalid(fmt.Sprintf("writes[%d]", index), "an atomic batch accepts only %s", strings.Join(names, ", "))
		}
		_, operationID := GetRequest(write)
		if index == 0 {
			request.OperationId = *operationID
		}
		*operationID, request.Writes = "", append(request.Writes, step)
	}
	return &pb.Write{Operation: &pb.Write_AtomicWrite{AtomicWrite: request}, Fence: fence}, nil
}

// NewAtomicResponse returns the response to batch, given the result of its NewAtomicWrite.
func NewAtomicResponse(batch *pb.BatchWriteRequest, result *pb.WriteResult) *pb.BatchWriteResponse {
	if result.GetError() != nil {
		return &pb.BatchWriteResponse{Results: slices.Repeat([]*pb.WriteResult{result}, len(batch.GetWrites()))}
	}
	return &pb.BatchWriteResponse{Results: result.GetResults()}
}
