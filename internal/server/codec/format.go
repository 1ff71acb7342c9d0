// Package codec converts API messages to and from protobuf and JSON.
//
// Decoding is strict in both formats. An unknown field is refused, because a
// server that ignored a restriction in a grant would widen access. Item counts
// are verified before anything is allocated for the items.
//
// Checks bypass the generated message types: they are decoded in place into
// protocol.Check values and encoded by appending, without allocation. These fast
// paths accept only the plain form of a request and pass everything else to the
// library decoders, which therefore define what is valid and produce the errors.
package codec

import (
	"fmt"
	"maps"
	"unsafe"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

const (
	// MaxBatchItems limits the checks or writes of one request or stream message.
	MaxBatchItems = 10_000
	// maxValueCount limits the values of a request at all levels together. It
	// admits a full batch of writes that each have every field and 64 actions.
	maxValueCount = 80 * MaxBatchItems
	// bodyField names the request as a whole in an error.
	bodyField = "body"
)

// Format is one encoding of the API.
//
// The check decoders append to checks. The strings of the appended queries may
// point into data, so data must not change while they are in use.
type Format interface {
	// WithReserver returns the same format, whose decoders call reserver before they allocate a generated message.
	WithReserver(reserver MemoryReserver) Format
	// Decode fills the empty message from data.
	Decode(data []byte, message proto.Message) *apierror.Error
	// Append appends the encoding of message to buffer.
	Append(buffer []byte, message proto.Message) ([]byte, error)

	// DecodeCheck decodes and validates a CheckRequest.
	DecodeCheck(data []byte, checks []protocol.Check) ([]protocol.Check, *apierror.Error)
	// DecodeBatchCheck decodes a BatchCheckRequest and validates all of its checks.
	DecodeBatchCheck(data []byte, checks []protocol.Check) (BatchRequest, *apierror.Error)
	// AppendCheck appends the CheckResponse of a check that has a decision.
	AppendCheck(buffer []byte, check *protocol.Check) []byte
	// AppendBatchCheck appends the BatchCheckResponse of checks that all have a decision.
	AppendBatchCheck(buffer []byte, checks []protocol.Check) []byte
}

// BatchRequest is a decoded BatchCheckRequest.
type BatchRequest struct {
	Checks       []protocol.Check
	AllowPending bool
}

// NewCheck converts and validates request. An invalid check is decided with an error.
func NewCheck(request *pb.CheckRequest) protocol.Check {
	query, err := model.NewQuery(request)
	if err != nil {
		return protocol.Check{Query: query, Quorum: request.GetConsistency() == pb.Consistency_CONSISTENCY_QUORUM, Decided: true, Err: err}
	}
	return newValidatedCheck(query, request.GetConsistency())
}

func newValidatedCheck(query model.Query, consistency pb.Consistency) protocol.Check {
	isQuorum := consistency == pb.Consistency_CONSISTENCY_QUORUM
	err := model.ValidateQuery(query)
	if err == nil && !isQuorum && consistency != pb.Consistency_CONSISTENCY_UNSPECIFIED {
		err = apierror.NewInvalid("consistency", "%d is not a known value; expected CONSISTENCY_QUORUM or none", consistency)
	}
	return protocol.Check{Query: query, Quorum: isQuorum, Decided: err != nil, Err: err}
}

// decodeCheckMessage is the library path for a CheckRequest.
func decodeCheckMessage(format Format, data []byte) protocol.Check {
	request := &pb.CheckRequest{}
	if err := format.Decode(data, request); err != nil {
		return protocol.Check{Decided: true, Err: err}
	}
	return NewCheck(request)
}

// decodeBatchCheckMessage is the library path for a BatchCheckRequest.
func decodeBatchCheckMessage(format Format, data []byte, checks []protocol.Check) (BatchRequest, *apierror.Error) {
	request := &pb.BatchCheckRequest{}
	if err := format.Decode(data, request); err != nil {
		return BatchRequest{Checks: checks}, err
	}
	for index, item := range request.GetChecks() {
		check := NewCheck(item)
		if check.Err != nil {
			return BatchRequest{Checks: checks}, prefixField(formatItemPath("checks", index), check.Err)
		}
		checks = append(checks, check)
	}
	return BatchRequest{Checks: checks, AllowPending: request.GetAllowPending()}, nil
}

// prefixField returns a copy of the field error err, with its field nested in parent.
func prefixField(parent string, err *apierror.Error) *apierror.Error {
	field := err.Metadata["field"]
	path := parent + "." + field
	if field == bodyField {
		path = parent
	}
	result := *err
	result.Message = path + err.Message[len(field):]
	result.Metadata = maps.Clone(err.Metadata)
	result.Metadata["field"] = path
	return &result
}

func formatItemPath(field string, index int) string { return fmt.Sprintf("%s[%d]", field, index) }

func newItemLimitError(field string) *apierror.Error {
	return apierror.NewForField(apierror.LimitExceeded, field, "has more than %d items; the limit is %d items",
		MaxBatchItems, MaxBatchItems)
}

func newValueLimitError() *apierror.Error {
	return apierror.NewForField(apierror.LimitExceeded, bodyField, "the request exceeds the limit of %d values", maxValueCount)
}

// aliasString returns a string that shares the memory of data.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
