package main

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// usage is where a message occurs. Responses include default values, so their fields are required.
type usage int

const (
	inRequest usage = iota
	inResponse
)

// selectorLists are the lists whose omission selects everything, and for which the server therefore refuses an empty value.
var selectorLists = []string{"RequestAccessRequest.actions", "RequestAccessRequest.max_access", "RoleRequest.scopes"}

// schemaSet holds the named JSON Schemas, which follow the protobuf JSON mapping with snake_case names.
type schemaSet map[string]object

// addMessage adds message and the types of its fields, and returns a schema that refers to it.
func (s schemaSet) addMessage(message *protogen.Message, use usage) object {
	switch message.Desc.FullName() {
	case "google.protobuf.Timestamp":
		return object{"type": "string", "format": "date-time"}
	case "google.protobuf.Struct":
		return object{"type": "object", "additionalProperties": true}
	case "google.protobuf.Duration":
		return object{"type": "string", "pattern": `^-?[0-9]+(\.[0-9]{1,9})?s$`, "examples": []string{"900s"}}
	}
	name := getSchemaName(message.Desc)
	if s[name] != nil {
		return newReference(name)
	}
	properties := object{}
	s[name] = addDescription(object{"type": "object", "properties": properties}, formatComment(message.Comments.Leading))
	var required []string
	for _, field := range message.Fields {
		description := formatComment(field.Comments.Leading)
		if field.Oneof != nil && !field.Oneof.Desc.IsSynthetic() {
			description += fmt.Sprintf(" Excludes the other alternatives of %q.", field.Oneof.Desc.Name())
		}
		properties[field.Desc.TextName()] = addDescription(s.addField(field, use), description)
		if use == inResponse && !field.Desc.HasPresence() {
			required = append(required, field.Desc.TextName())
		}
	}
	if required != nil {
		s[name]["required"] = required
	}
	return newReference(name)
}

func (s schemaSet) addField(field *protogen.Field, use usage) object {
	switch {
	case field.Desc.IsMap():
		return object{"type": "object", "additionalProperties": s.addValue(field.Message.Fields[1], use)}
	case slices.Contains(selectorLists, getSchemaName(field.Desc)):
		// With "null" among the types, generated clients leave the list unset instead of sending an empty one.
		return object{"type": []string{"array", "null"}, "minItems": 1, "items": s.addValue(field, use)}
	case field.Desc.IsList():
		return object{"type": "array", "items": s.addValue(field, use)}
	default:
		return s.addValue(field, use)
	}
}

func (s schemaSet) addValue(field *protogen.Field, use usage) object {
	switch field.Desc.Kind() {
	case protoreflect.MessageKind, protoreflect.GroupKind:
		return s.addMessage(field.Message, use)
	case protoreflect.EnumKind:
		return s.addEnum(field.Enum)
	case protoreflect.BoolKind:
		return object{"type": "boolean"}
	case protoreflect.StringKind:
		return object{"type": "string"}
	case protoreflect.BytesKind:
		return object{"type": "string", "contentEncoding": "base64"}
	case protoreflect.FloatKind, protoreflect.DoubleKind:
		return object{"type": "number"}
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return object{"type": "integer", "format": "int32"}
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return object{"type": "integer", "format": "int64", "minimum": 0}
	default: // JSON has 64-bit integers as strings.
		return object{"type": "string", "pattern": "^-?[0-9]+$"}
	}
}

func (s schemaSet) addEnum(enum *protogen.Enum) object {
	var names []protoreflect.Name
	description := formatComment(enum.Comments.Leading)
	for _, value := range enum.Values {
		names = append(names, value.Desc.Name())
		if comment := formatComment(value.Comments.Leading); comment != "" {
			description += fmt.Sprintf("\n- `%s`: %s", value.Desc.Name(), comment)
		}
	}
	name := getSchemaName(enum.Desc)
	s[name] = addDescription(object{"type": "string", "enum": names}, description)
	return newReference(name)
}

func getSchemaName(descriptor protoreflect.Descriptor) string {
	return strings.TrimPrefix(string(descriptor.FullName()), apiPackage+".")
}

func newReference(name string) object { return object{"$ref": "#/components/schemas/" + name} }

func addDescription(schema object, description string) object {
	if description = strings.TrimSpace(description); description != "" {
		schema["description"] = description
	}
	return schema
}
