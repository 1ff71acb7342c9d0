package statetest

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// FieldsOutsideChecks lists the fields of wire.StoredGrant on which no check depends.
var FieldsOutsideChecks = []string{
	"DelegationDepth", "Issuer", "Reason", "RequestKey", "BreakGlass", "Bucket", "RenewedUnixNanos", "CreatedUnixNanos",
	"QuotaBytes", "IndirectIssuers", "Revocation", "RootOfGroup", "InheritedConditions", "Owner",
}

// storedNamesByAlias maps the field names of a grant's other representations to those of wire.StoredGrant.
var storedNamesByAlias = map[string]string{
	"NotBefore": "NotBeforeUnixNanos", "ExpiresAt": "ExpiresAtUnixNanos", "Group": "Subject", "RequestId": "RequestKey",
	"Parent": "ParentKey", "ParentId": "ParentKey", "ParentGrantId": "ParentKey", "EntitlementId": "ParentKey",
	"Path": "PathKeys", "MembershipIds": "PathKeys",
}

// FormatGrantFields returns the exported fields of any representation of a grant, by their names in wire.StoredGrant.
// Equal values have the same text in every representation, and the text of an unset field is empty.
func FormatGrantFields(grant any) map[string]string {
	textsByName := map[string]string{}
	for field, value := range reflect.Indirect(reflect.ValueOf(grant)).Fields() {
		if field.Anonymous {
			for name, text := range FormatGrantFields(value.Interface()) {
				textsByName[name] += text
			}
		} else if field.IsExported() {
			textsByName[cmp.Or(storedNamesByAlias[field.Name], field.Name)] += formatGrantField(field.Name, value)
		}
	}
	return textsByName
}

func formatGrantField(name string, value reflect.Value) string {
	if value.IsZero() {
		return ""
	}
	switch typed := value.Interface().(type) {
	case []byte:
		return trimIDPrefix(entity.ParseOptionalID(typed).String())
	case model.ID:
		return trimIDPrefix(typed.String())
	case model.Time:
		return fmt.Sprint(int64(typed))
	case *timestamppb.Timestamp:
		return fmt.Sprint(int64(model.TimeFromProto(typed)))
	case proto.Message:
		return fmt.Sprintf("{%v}", typed)
	case string:
		if strings.HasSuffix(name, "Id") || strings.HasSuffix(name, "Ids") {
			return trimIDPrefix(typed)
		}
		if name == "Group" {
			typed = model.GetGroupKey(typed)
		}
		return fmt.Sprintf("%q", typed)
	}
	if value.Kind() != reflect.Slice {
		return fmt.Sprint(value.Interface())
	}
	var text strings.Builder
	for _, element := range value.Seq2() {
		text.WriteString(formatGrantField(name, element) + ",")
	}
	return text.String()
}

func trimIDPrefix(id string) string { return id[strings.IndexByte(id, '_')+1:] }

// CompareGrantFields fails unless actual has every field of expected, other than omittedNames, with the same value.
func CompareGrantFields(t testing.TB, boundary string, actual, expected any, omittedNames ...string) {
	t.Helper()
	actualTexts := FormatGrantFields(actual)
	for name, expectedText := range FormatGrantFields(expected) {
		switch actualText, exists := actualTexts[name]; {
		case slices.Contains(omittedNames, name):
		case !exists:
			t.Errorf("%s: %T lacks the field %s of %T", boundary, actual, name, expected)
		case actualText != expectedText:
			t.Errorf("%s: the field %s is (%s), expected (%s)", boundary, name, actualText, expectedText)
		}
	}
}
