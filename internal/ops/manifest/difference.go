package manifest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"polaris.example/grantd/internal/base/duration"
)

// Difference is one field that a change sets, changes or removes. A list has only its removed and its added elements.
type Difference struct {
	Field string   `json:"field"`
	Old   []string `json:"old,omitempty"`
	New   []string `json:"new,omitempty"`
}

// fieldValues has the sorted texts of each field that is set, by a path such as "admins.subjects". The order of a list never matters.
type fieldValues map[string][]string

// flattenSpec accepts nil.
func flattenSpec(spec proto.Message) fieldValues {
	values := fieldValues{}
	if spec != nil {
		values.addFields("", spec.ProtoReflect())
	}
	return values
}

func (v fieldValues) addFields(prefix string, message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch path := prefix + field.TextName(); {
		case slices.Contains(undeclaredFields, field.Name()):
		case field.IsList():
			var texts []string
			for index := range value.List().Len() {
				texts = append(texts, FormatValue(value.List().Get(index)))
			}
			slices.Sort(texts)
			v[path] = slices.Compact(texts)
		case IsObject(field):
			v.addFields(path+".", value.Message())
		default:
			v[path] = []string{FormatValue(value)}
		}
		return true
	})
}

// IsObject is true for a message other than a duration or a timestamp, which users write as text.
func IsObject(field protoreflect.FieldDescriptor) bool {
	return field.Message() != nil && field.Message().FullName().Parent() != "google.protobuf"
}

// FormatValue returns a single value as a configuration spells it.
func FormatValue(value protoreflect.Value) string {
	message, isMessage := value.Interface().(protoreflect.Message)
	if !isMessage {
		return value.String()
	}
	switch typed := message.Interface().(type) {
	case *timestamppb.Timestamp:
		return typed.AsTime().Format(time.RFC3339Nano)
	case *durationpb.Duration:
		return formatDuration(typed.AsDuration())
	default:
		var parts []string
		for _, field := range listDifferences(nil, flattenSpec(typed)) {
			parts = append(parts, field.Field+": "+FormatList(field.New))
		}
		return "{" + strings.Join(parts, "; ") + "}"
	}
}

// FormatList joins the values of a Difference.
func FormatList(values []string) string { return strings.Join(values, ", ") }

func formatDuration(value time.Duration) string {
	for _, unit := range []struct {
		length time.Duration
		suffix string
	}{{duration.Day, "d"}, {time.Hour, "h"}, {time.Minute, "m"}} {
		if value%unit.length == 0 {
			return fmt.Sprint(int64(value/unit.length), unit.suffix)
		}
	}
	return value.String()
}

// listDifferences is sorted by field.
func listDifferences(previous, next fieldValues, ignoredFields ...string) (differences []Difference) {
	fields := slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(next))
	slices.Sort(fields)
	for _, field := range slices.Compact(fields) {
		if !slices.Equal(previous[field], next[field]) && !slices.Contains(ignoredFields, field) {
			differences = append(differences, Difference{field, omitValues(previous[field], next[field]), omitValues(next[field], previous[field])})
		}
	}
	return differences
}

// omitValues returns the elements of values that omitted lacks.
func omitValues(values, omitted []string) (kept []string) {
	omitted = slices.Sorted(slices.Values(omitted))
	for _, value := range values {
		if _, isOmitted := slices.BinarySearch(omitted, value); !isOmitted {
			kept = append(kept, value)
		}
	}
	return kept
}
