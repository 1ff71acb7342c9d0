// Package writekind reads the declaration of each kind of write from the options of pb.Write's fields.
package writekind

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "polaris.example/grantd/api/grantdv1"
)

// Kind is one field of pb.Write.
type Kind struct {
	*pb.WriteDeclaration
	// Name is the field's, such as "revoke_subject".
	Name string
	// FullMethodName is that of the gRPC method that runs one such write.
	FullMethodName string
	field          protoreflect.FieldDescriptor
}

var kinds, kindsByType = loadKinds()

// loadKinds panics if a declaration is incomplete, so no program or test starts with one.
func loadKinds() (all []*Kind, byType map[reflect.Type]*Kind) {
	byType = map[reflect.Type]*Kind{}
	fields := (&pb.Write{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		declaration := proto.GetExtension(field.Options(), pb.E_Declaration).(*pb.WriteDeclaration)
		kind := &Kind{WriteDeclaration: declaration, Name: field.TextName(), FullMethodName: findMethodName(field), field: field}
		if kind.GetClass() == 0 || kind.GetAudit() == 0 || kind.GetMinFormat() == 0 || kind.FullMethodName == "" {
			panic(fmt.Sprintf("%s needs a declaration with class, audit and min_format, and a method of the same name", field.FullName()))
		}
		write, _ := kind.NewWrite()
		all, byType[reflect.TypeOf(write.Operation)] = append(all, kind), kind
	}
	return all, byType
}

func findMethodName(field protoreflect.FieldDescriptor) (fullName string) {
	name := strings.ToUpper(field.JSONName()[:1]) + field.JSONName()[1:]
	protoregistry.GlobalFiles.RangeFilesByPackage(field.ParentFile().Package(), func(file protoreflect.FileDescriptor) bool {
		for index := range file.Services().Len() {
			if service := file.Services().Get(index); service.Methods().ByName(protoreflect.Name(name)) != nil {
				fullName = fmt.Sprintf("/%s/%s", service.FullName(), name)
			}
		}
		return fullName == ""
	})
	return fullName
}

// ListKinds returns every kind. The caller must not modify the result.
func ListKinds() []*Kind { return kinds }

// GetKind returns nil if write has no operation.
func GetKind(write *pb.Write) *Kind { return kindsByType[reflect.TypeOf(write.GetOperation())] }

// FindByMethod returns the kind that a method such as "RevokeSubject" runs, or nil.
func FindByMethod(name string) *Kind {
	if index := slices.IndexFunc(kinds, func(k *Kind) bool { return strings.HasSuffix(k.FullMethodName, "/"+name) }); index >= 0 {
		return kinds[index]
	}
	return nil
}

// NewWrite returns a write of kind k, and its empty request.
func (k *Kind) NewWrite() (*pb.Write, proto.Message) {
	write := &pb.Write{}
	return write, write.ProtoReflect().Mutable(k.field).Message().Interface()
}

// WrapRequest returns the write of request, which must be of kind k.
func (k *Kind) WrapRequest(request proto.Message) *pb.Write {
	write := &pb.Write{}
	write.ProtoReflect().Set(k.field, protoreflect.ValueOfMessage(request.ProtoReflect()))
	return write
}

// GetRequest returns the request in write and a pointer to its operation ID. Both are nil if there is no request.
func GetRequest(write *pb.Write) (request proto.Message, operationID *string) {
	// These two kinds arrive in bulk, and reflection takes a twentieth of their time at the replica that receives them.
	if grant := write.GetGrant(); grant != nil {
		return grant, &grant.OperationId
	}
	if delegation := write.GetDelegate(); delegation != nil {
		return delegation, &delegation.OperationId
	}
	kind := GetKind(write)
	if kind == nil {
		return nil, nil
	}
	message := write.ProtoReflect().Get(kind.field).Message()
	if !message.IsValid() {
		return nil, nil
	}
	return message.Interface(), reflect.ValueOf(message.Interface()).Elem().FieldByName("OperationId").Addr().Interface().(*string)
}

// OmitFields returns a write of the same kind that has only the operation ID.
func OmitFields(write *pb.Write) *pb.Write {
	_, operationID := GetRequest(write)
	if operationID == nil {
		return &pb.Write{}
	}
	reduced, _ := GetKind(write).NewWrite()
	_, reducedID := GetRequest(reduced)
	*reducedID = *operationID
	return reduced
}

// IsRevocation reports whether write only removes authority.
func IsRevocation(write *pb.Write) bool {
	if rule := write.GetPutDenyRule(); rule != nil {
		return rule.CreateOnly && rule.ExpiresAt != nil
	}
	if atomic := write.GetAtomicWrite(); len(atomic.GetWrites()) > 0 {
		return !RequiresLiveRecord(atomic) && AreRevocations(ListAtomicWrites(atomic))
	}
	kind := GetKind(write)
	return kind != nil && kind.Class == pb.WriteDeclaration_REVOCATION
}

// AddsGrant reports whether write adds a record to the state at a rate that only the caller limits.
func AddsGrant(write *pb.Write) bool {
	return HasStep(write, func(step *pb.Write) bool {
		return step.GetGrant() != nil || step.GetDelegate() != nil || step.GetAddMember() != nil || step.GetAddDirectoryMember() != nil ||
			step.GetPutActionSet() != nil
	})
}

// IsRepair reports whether write changes the cluster itself, which needs no clock.
func IsRepair(write *pb.Write) bool {
	kind := GetKind(write)
	return kind != nil && kind.Class == pb.WriteDeclaration_REPAIR
}

// AreRevocations reports whether every element of writes is a revocation.
func AreRevocations(writes []*pb.Write) bool {
	return !slices.ContainsFunc(writes, func(write *pb.Write) bool { return !IsRevocation(write) })
}

// ListFailedResults gives failure to each write with its operation ID, which the caller needs for a retry and may not have chosen.
func ListFailedResults(writes []*pb.Write, failure *pb.Error) (results []*pb.WriteResult) {
	for _, write := range writes {
		result := &pb.WriteResult{Error: &pb.Error{}}
		if _, operationID := GetRequest(write); operationID != nil {
			result.Error.Metadata = map[string]string{"operation_id": *operationID}
		}
		proto.Merge(result.Error, failure)
		results = append(results, result)
	}
	return results
}
