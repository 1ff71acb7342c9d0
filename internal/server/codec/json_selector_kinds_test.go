package codec

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/writekind"
)

// listEmptyFields returns, for each field of text in message, its JSON member with an empty value.
func listEmptyFields(message protoreflect.MessageDescriptor) map[protoreflect.Name]string {
	members := map[protoreflect.Name]string{}
	for index := range message.Fields().Len() {
		if field := message.Fields().Get(index); field.Kind() == protoreflect.StringKind && field.IsList() {
			members[field.Name()] = fmt.Sprintf(`%q: []`, field.Name())
		} else if field.Kind() == protoreflect.StringKind {
			members[field.Name()] = fmt.Sprintf(`%q: ""`, field.Name())
		}
	}
	return members
}

func isRefusedAsEmpty(t *testing.T, text string, message proto.Message) bool {
	testutil.RequireNoError(t, protojson.Unmarshal([]byte(text), message))
	failure := validateSelectors([]byte(text), message)
	batch, _ := message.(*pb.BatchWriteRequest)
	return failure != nil || slices.ContainsFunc(batch.GetWrites(), func(write *pb.Write) bool {
		return HasEmptyScopes(write.GetAddRole()) || HasEmptyScopes(write.GetRemoveRole())
	})
}

func TestEveryKindOfWriteRefusesTheSameEmptyFieldsInABatch(t *testing.T) {
	refusalCount := 0
	for _, kind := range writekind.ListKinds() {
		_, request := kind.NewWrite()
		for name, member := range listEmptyFields(request.ProtoReflect().Descriptor()) {
			if _, isRole := request.(*pb.RoleRequest); isRole && name != "role" {
				member += `, "role": "auditor"`
			}
			isRefused := isRefusedAsEmpty(t, "{"+member+"}", request)
			if isRefused {
				refusalCount++
			}
			write := fmt.Sprintf(`{%q: {%s}}`, kind.Name, member)
			testutil.RequireEqual(t, "refusal of "+write, isRefusedAsEmpty(t, write, &pb.Write{}), isRefused)
			batch := `{"writes": [{"grant": {}}, ` + write + `]}`
			testutil.RequireEqual(t, "refusal of "+batch, isRefusedAsEmpty(t, batch, &pb.BatchWriteRequest{}), isRefused)
		}
	}
	testutil.RequireEqual(t, "some fields are refused", refusalCount > 0, true)
}

func TestEveryFilterOfAListRefusesAnEmptyValue(t *testing.T) {
	// The empty value of these fields starts at the first page, or is refused as missing.
	otherFields := []string{
		"page_token", "after_entry_id", "ListActionsRequest.subject", "ListActionsRequest.resource", "ListResourcesRequest.subject",
		"ListResourcesRequest.action", "ListSubjectsRequest.resource", "ListSubjectsRequest.action",
	}
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		descriptor := messageType.Descriptor()
		if name := string(descriptor.FullName()); !strings.HasPrefix(name, "grantd.v1.List") || !strings.HasSuffix(name, "Request") {
			return true
		}
		for name, member := range listEmptyFields(descriptor) {
			fullName := fmt.Sprint(descriptor.Name(), ".", name)
			if !slices.Contains(otherFields, string(name)) && !slices.Contains(otherFields, fullName) &&
				!isRefusedAsEmpty(t, "{"+member+"}", messageType.New().Interface()) {
				t.Errorf("%s accepts an empty value", fullName)
			}
		}
		return true
	})
}
