package validation

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

const (
	// maxWriteBytes holds the largest entitlement, which has about 430 KiB.
	maxWriteBytes = 512 << 10
	// maxFieldBytes is the highest limit of any string.
	maxFieldBytes = model.MaxResourceBytes
)

// ValidateWriteFields bounds the size of write and of each value in it, and refuses a value that has no JSON form.
// It also covers the fields that an operation ignores, because the log and the audit log store a write as it was sent.
func ValidateWriteFields(write *pb.Write) *apierror.Error {
	request, _ := writekind.GetRequest(write)
	if invalid := findInvalidField(request.ProtoReflect()); invalid != nil {
		return apierror.NewForField(invalid.reason, strings.TrimPrefix(invalid.path, "."), "%s", invalid.message)
	}
	if size := write.SizeVT(); size > maxWriteBytes {
		return apierror.NewForField(apierror.LimitExceeded, writekind.GetKind(write).Name,
			"has %d bytes, and the limit for one write is %d", size, maxWriteBytes)
	}
	return nil
}

// invalidField is a failure whose path grows as the recursion returns, so that a valid write builds none.
type invalidField struct{ path, reason, message string }

func findInvalidField(message protoreflect.Message) *invalidField {
	// Timestamps and durations have this method.
	if value, hasRange := message.Interface().(interface{ IsValid() bool }); hasRange {
		if !value.IsValid() {
			return &invalidField{reason: apierror.InvalidArgument, message: fmt.Sprintf("is not a valid %s", message.Descriptor().FullName())}
		}
		return nil
	}
	fields := message.Descriptor().Fields()
	for fieldIndex := range fields.Len() {
		if field := fields.Get(fieldIndex); message.Has(field) {
			if invalid := findInvalidValue(message.Get(field)); invalid != nil {
				invalid.path = "." + field.TextName() + invalid.path
				return invalid
			}
		}
	}
	return nil
}

func findInvalidValue(value protoreflect.Value) *invalidField {
	var size int
	switch content := value.Interface().(type) {
	case protoreflect.Message:
		return findInvalidField(content)
	case protoreflect.List:
		for index := range content.Len() {
			if invalid := findInvalidValue(content.Get(index)); invalid != nil {
				invalid.path = fmt.Sprintf("[%d]%s", index, invalid.path)
				return invalid
			}
		}
	case []byte:
		size = len(content)
	case string:
		if size = len(content); !utf8.ValidString(content) {
			return &invalidField{reason: apierror.InvalidArgument, message: "is not valid UTF-8"}
		}
	}
	if size > maxFieldBytes {
		return &invalidField{reason: apierror.LimitExceeded, message: fmt.Sprintf("has %d bytes, and the limit is %d", size, maxFieldBytes)}
	}
	return nil
}
