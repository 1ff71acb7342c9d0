package provider

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/planmodifier"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema/stringplanmodifier"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/hashicorp/terraform-plugin-go/tftypes"
	"google.golang.org/protobuf/reflect/protoreflect"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/manifest"
)

const idAttribute, acceptedReusesAttribute = "id", "accepted_reuses"

// newSchema derives the attributes from the API's message, so a new field needs no code here.
func newSchema(kind *manifest.Kind) schema.Schema {
	attributes := newAttributes(kind.NewItem().Spec.ProtoReflect().Descriptor())
	for _, name := range kind.KeyFields {
		isRequired := slices.Contains([]string{"name", "role", "resource"}, name) || kind == manifest.Membership && name == "group"
		attribute := schema.StringAttribute{Required: isRequired, Optional: !isRequired}
		if kind != manifest.DenyRule { // A replacement would lift the rule for a moment, so Update renames it.
			attribute.PlanModifiers = []planmodifier.String{stringplanmodifier.RequiresReplace()}
		}
		attributes[name] = attribute
	}
	id := schema.StringAttribute{Computed: true, Description: "The ID for an import."}
	if kind != manifest.Grant && kind != manifest.DenyRule { // An update can issue another grant, and rename a rule.
		id.PlanModifiers = []planmodifier.String{stringplanmodifier.UseStateForUnknown()}
	}
	attributes[idAttribute] = id
	if !slices.Contains([]*manifest.Kind{manifest.ActionSet, manifest.Condition, manifest.DenyRule}, kind) {
		attributes[acceptedReusesAttribute] = schema.MapAttribute{
			Optional: true, ElementType: types.Int64Type,
			Description: "The subjects that SCIM has given to another user, who is to get this right. Each has the log index of that reuse.",
		}
	}
	return schema.Schema{Attributes: attributes}
}

func newAttributes(message protoreflect.MessageDescriptor) map[string]schema.Attribute {
	attributes := map[string]schema.Attribute{}
	for _, field := range manifest.ListFields(message) {
		var attribute schema.Attribute
		switch {
		case manifest.IsObject(field) && field.IsList():
			attribute = schema.SetNestedAttribute{
				Optional:     true,
				NestedObject: schema.NestedAttributeObject{Attributes: newAttributes(field.Message())},
			}
		case manifest.IsObject(field):
			attribute = schema.SingleNestedAttribute{Optional: true, Attributes: newAttributes(field.Message())}
		case field.IsList():
			attribute = schema.SetAttribute{Optional: true, ElementType: types.StringType}
		case field.Kind() == protoreflect.BoolKind:
			attribute = schema.BoolAttribute{Optional: true}
		case field.Kind() == protoreflect.Uint32Kind:
			attribute = schema.Int64Attribute{Optional: true}
		default:
			attribute = schema.StringAttribute{Optional: true}
		}
		attributes[field.TextName()] = attribute
	}
	return attributes
}

func parseTime(text string) (time.Time, error) {
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		err = errors.New("expected an RFC 3339 time such as 2030-01-31T18:00:00Z")
	}
	return instant, err
}

// validateKnownAttributes gives a placeholder to each unknown attribute of item, and then accepts only an error about a known one.
func validateKnownAttributes(declaration tftypes.Value, item manifest.Item) error {
	attributes, message := copyAttributes(declaration), item.Spec.ProtoReflect()
	for _, field := range manifest.ListFields(message.Descriptor()) {
		if attributes[field.TextName()].IsFullyKnown() || manifest.IsObject(field) {
			continue
		}
		for _, text := range []string{"1h", "1", "2200-01-01T00:00:00Z"} {
			if value, err := manifest.ParseValue(field, text, parseTime); err == nil && field.IsList() {
				message.Mutable(field).List().Append(value)
				break
			} else if err == nil {
				message.Set(field, value)
				break
			}
		}
	}
	err := manifest.ValidateItem(item)
	if failure, isFailure := errors.AsType[*apierror.Error](err); isFailure && !declaration.IsFullyKnown() {
		name, _, _ := strings.Cut(strings.TrimPrefix(failure.Metadata["field"], "entitlement."), "[")
		if value, exists := attributes[name]; !exists || !value.IsFullyKnown() || !slices.Contains(independentAttributes, name) {
			return nil
		}
	}
	return err
}

// independentAttributes are valid or invalid whatever the values of the other attributes are.
var independentAttributes = []string{"actions", "action_sets", "condition", "group", "member_group", "name", "resource", "role", "subject"}

// decodeAcceptedReuses returns the known elements of that attribute. The result is never nil.
func decodeAcceptedReuses(declaration tftypes.Value) map[string]uint64 {
	var elements map[string]tftypes.Value
	if value, exists := copyAttributes(declaration)[acceptedReusesAttribute]; exists {
		_ = value.As(&elements) // An unknown value accepts no reuse.
	}
	indexesBySubject := map[string]uint64{}
	for subject, element := range elements {
		var index big.Float
		if element.As(&index) == nil {
			indexesBySubject[subject], _ = index.Uint64()
		}
	}
	return indexesBySubject
}

// decodeObject sets the fields of message from the known attributes of object.
func decodeObject(object tftypes.Value, message protoreflect.Message) error {
	var attributes map[string]tftypes.Value
	if err := object.As(&attributes); err != nil {
		return err
	}
	for _, field := range manifest.ListFields(message.Descriptor()) {
		if value := attributes[field.TextName()]; value.IsKnown() && !value.IsNull() {
			if err := decodeField(value, field, message); err != nil {
				return fmt.Errorf("%s: %w", field.Name(), err)
			}
		}
	}
	return nil
}

func decodeField(value tftypes.Value, field protoreflect.FieldDescriptor, message protoreflect.Message) error {
	if !field.IsList() {
		decoded, err := decodeValue(value, field, message.NewField(field))
		if err == nil {
			message.Set(field, decoded)
		}
		return err
	}
	var elements []tftypes.Value
	if err := value.As(&elements); err != nil {
		return err
	}
	list := message.Mutable(field).List()
	for _, element := range elements {
		if element.IsKnown() {
			decoded, err := decodeValue(element, field, list.NewElement())
			if err != nil {
				return err
			}
			list.Append(decoded)
		}
	}
	return manifest.ValidateLength(field, len(elements))
}

func decodeValue(value tftypes.Value, field protoreflect.FieldDescriptor, zero protoreflect.Value) (protoreflect.Value, error) {
	var text string
	var err error
	switch {
	case manifest.IsObject(field):
		return zero, decodeObject(value, zero.Message())
	case value.Type().Is(tftypes.Bool):
		var isSet bool
		err = value.As(&isSet)
		text = fmt.Sprint(isSet)
	case value.Type().Is(tftypes.Number):
		var number big.Float
		err = value.As(&number)
		text = number.Text('f', -1)
	default:
		err = value.As(&text)
	}
	if err != nil {
		return zero, err
	}
	if text == "" && !manifest.MayBeEmpty(field.TextName()) {
		return zero, errors.New("is empty; set a value, or null")
	}
	return manifest.ParseValue(field, text, parseTime)
}

// encodeField returns null for a field that is not set, or that is an object without fields.
func encodeField(message protoreflect.Message, field protoreflect.FieldDescriptor, target tftypes.Type) tftypes.Value {
	value := message.Get(field)
	switch {
	case !message.Has(field):
		return tftypes.NewValue(target, nil)
	case !field.IsList():
		return encodeValue(value, field, target)
	}
	var elements []tftypes.Value
	for index := range value.List().Len() {
		elements = append(elements, encodeValue(value.List().Get(index), field, target.(tftypes.Set).ElementType))
	}
	return tftypes.NewValue(target, elements)
}

func encodeValue(value protoreflect.Value, field protoreflect.FieldDescriptor, target tftypes.Type) tftypes.Value {
	switch {
	case manifest.IsObject(field):
		attributes, isEmpty := map[string]tftypes.Value{}, true
		for _, member := range manifest.ListFields(field.Message()) {
			attributes[member.TextName()] = encodeField(value.Message(), member, target.(tftypes.Object).AttributeTypes[member.TextName()])
			isEmpty = isEmpty && !value.Message().Has(member)
		}
		if isEmpty {
			return tftypes.NewValue(target, nil)
		}
		return tftypes.NewValue(target, attributes)
	case target.Is(tftypes.Bool):
		return tftypes.NewValue(target, value.Bool())
	case target.Is(tftypes.Number):
		return tftypes.NewValue(target, value.Uint())
	default:
		return tftypes.NewValue(target, manifest.FormatValue(value))
	}
}
