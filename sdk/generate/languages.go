package main

import (
	"fmt"
	"strconv"
	"strings"
	"text/template"
)

// typeNames has the types of one language by the kind of a schema. Those of "array" and "map" are format strings.
type typeNames map[string]string

var (
	pythonTypes = typeNames{
		"string": "str", "boolean": "bool", "number": "float", "integer": "int", "long": "str", "timestamp": "str", "duration": "str",
		"array": "list[%s]", "map": "dict[str, %s]", "any": "Any",
		"input long": "int | str", "input timestamp": "datetime | str", "input duration": "timedelta | str",
	}
	typeScriptTypes = typeNames{
		"string": "string", "boolean": "boolean", "number": "number", "integer": "number", "long": "string", "timestamp": "string",
		"duration": "`${number}s`", "array": "Array<%s>", "map": "Record<string, %s>", "any": "unknown",
		"input timestamp": "Date | string",
	}
	javaTypes = typeNames{
		"string": "String", "boolean": "Boolean", "number": "Double", "integer": "Long", "long": "Long", "timestamp": "java.time.Instant",
		"duration": "java.time.Duration", "array": "java.util.List<%s>", "map": "java.util.Map<String, %s>",
		"any": "Object",
	}
	javaPrimitiveTypes = map[string]string{"Boolean": "boolean", "Double": "double", "Long": "long"}
	// javaDefaultValues are those of unset fields, by kind. That of any other kind is null.
	javaDefaultValues = map[string]string{
		"string":  `""`,
		"boolean": "false",
		"number":  "0",
		"integer": "0",
		"long":    "0",
		"array":   "java.util.List.of()",
		"map":     "java.util.Map.of()",
	}
)

var templateFunctions = template.FuncMap{
	"python": pythonTypes.formatType, "typescript": typeScriptTypes.formatType, "java": javaTypes.formatType,
	"javaPrimitive": func(boxedType string) string { return javaPrimitiveTypes[boxedType] },
	"javaDefault":   func(s *schema) string { return javaDefaultValues[getKind(s)] },
	"kind":          getKind,
	"pascal":        toPascalCase,
	"camel":         func(name string) string { return name[:1] + toPascalCase(name)[1:] },
	"upper":         strings.ToUpper,
	"quote":         strconv.Quote,
	"jsdoc":         strings.NewReplacer("*/", `*\/`).Replace,
	"javadoc":       strings.NewReplacer("*/", "*&#47;", "&", "&amp;", "<", "&lt;", ">", "&gt;", "@", "&#64;", `\`, "&#92;").Replace,
}

func getKind(s *schema) string {
	switch {
	case s.Items != nil:
		return "array"
	case s.AdditionalProperties != nil:
		return "map"
	case s.Format == "date-time":
		return "timestamp"
	case strings.HasSuffix(s.Pattern, "s$"):
		return "duration"
	case s.Pattern != "":
		return "long"
	default:
		return fmt.Sprint(s.Type)
	}
}

// formatType returns the type of s. If isInRequest, that includes the types that the client converts to JSON.
func (n typeNames) formatType(s *schema, isInRequest bool) (string, error) {
	kind := getKind(s)
	for _, element := range []*schema{s.Items, s.AdditionalProperties} {
		if element != nil {
			elementType, err := n.formatType(element, isInRequest)
			return fmt.Sprintf(n[kind], elementType), err
		}
	}
	switch {
	case s.Reference != "":
		return getTypeName(s.Reference), nil
	case isInRequest && n["input "+kind] != "":
		return n["input "+kind], nil
	case n[kind] == "":
		return "", fmt.Errorf("no type is defined for a schema of kind %q", kind)
	default:
		return n[kind], nil
	}
}

func toPascalCase(snakeName string) string {
	words := strings.Split(snakeName, "_")
	for index, word := range words {
		words[index] = strings.ToUpper(word[:1]) + word[1:]
	}
	return strings.Join(words, "")
}
