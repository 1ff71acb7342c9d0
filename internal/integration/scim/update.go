package scim

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// Values of a PATCH operation's op, in lowercase.
const (
	opAdd     = "add"
	opRemove  = "remove"
	opReplace = "replace"
)

// Attribute names in lowercase.
const (
	activeAttribute     = "active"
	externalIDAttribute = "externalid"
	membersAttribute    = "members"
	valueAttribute      = "value"
)

// offboardingPathPattern matches a path whose first word is an attribute that can remove access, whatever its punctuation.
var offboardingPathPattern = regexp.MustCompile(`(?i)^\W*(active|members)($|[^\w-])`)

// update is what a POST, PUT or PATCH says of the stored attributes. Nil stands for no change. The other attributes are not even
// validated, and parsing continues after an invalid part, because the rest of the request may be an offboarding.
type update struct {
	resourceType     resourceType
	name, externalID *string
	active           *bool
	// isMemberByID has the members to add and to remove. With replacesMembers, all others are removed too.
	isMemberByID    map[string]bool
	replacesMembers bool
	// failure describes the first invalid part. The request then only removes access.
	failure error
	// mayOmitMembers is true if an invalid part may have named members, so that none is removed for being absent.
	mayOmitMembers bool
	// arrival contains the log index at the request's arrival. The request undoes no later deactivation or removal.
	arrival indexRange
}

func newUpdate(t resourceType) *update {
	return &update{resourceType: t, isMemberByID: map[string]bool{}}
}

// parseResource takes the body of a POST or PUT.
func parseResource(t resourceType, body object) *update {
	u := newUpdate(t)
	u.applyAttributes(opReplace, body)
	return u
}

// parsePatch takes the body of a PATCH.
func parsePatch(t resourceType, body object) *update {
	u := newUpdate(t)
	operations := listElements(getField(body, "Operations"))
	if len(operations) == 0 {
		u.addFailure(invalidSyntax, "Operations must be a list of at least one operation")
	}
	for index, element := range operations {
		fields, _ := element.(object)
		op, _ := getField(fields, "op").(string)
		op = strings.ToLower(op)
		path, _ := getField(fields, "path").(string)
		value := getField(fields, valueAttribute)
		attributes, hasAttributes := value.(object)
		switch {
		case op != opAdd && op != opRemove && op != opReplace:
			u.addFailure(invalidSyntax, "Operations[%d].op is %s, expected add, remove or replace", index, model.Quote(op))
		case path != "":
			u.applyAttribute(op, path, value)
		case op == opRemove:
			u.addFailure(noTarget, "Operations[%d] is a removal, and needs a path", index)
		case !hasAttributes:
			u.addFailure(invalidValue, "Operations[%d] has no path, so its value must be an object", index)
		default:
			u.applyAttributes(op, attributes)
		}
	}
	return u
}

// addFailure is for an invalid part that may concern members.
func (u *update) addFailure(scimType, format string, arguments ...any) {
	u.mayOmitMembers = true
	u.failure = cmp.Or(u.failure, newBadRequest(scimType, format, arguments...))
}

func (u *update) addTypeFailure(attribute, expected string) {
	u.failure = cmp.Or(u.failure, newBadRequest(invalidValue, "%s must be %s", attribute, expected))
}

// applyAttributes takes an object whose keys are attribute paths. Serializers send null for what they do not change.
func (u *update) applyAttributes(op string, attributes object) {
	for _, path := range slices.Sorted(maps.Keys(attributes)) {
		if attributes[path] != nil {
			u.applyAttribute(op, path, attributes[path])
		}
	}
}

func (u *update) applyAttribute(op, path string, value any) {
	if nested, isObject := value.(object); isObject && strings.EqualFold(path, u.resourceType.getSchema()) {
		u.applyAttributes(op, nested)
		return
	}
	attribute, suffix := u.resourceType.splitPath(path)
	isUser := u.resourceType.kind == pb.DirectoryEntry_USER
	switch {
	case attribute == membersAttribute && !isUser:
		u.applyMembers(op, suffix, value)
	case attribute+suffix == activeAttribute && isUser:
		u.applyActive(op, unwrapValue(value))
	case attribute+suffix == activeAttribute, attribute == membersAttribute:
	case offboardingPathPattern.MatchString(attribute + suffix):
		u.addFailure(invalidPath, `the path %s is not in the syntax of RFC 7644, such as "active" or "members"`, model.Quote(path))
	case suffix != "":
	case attribute == externalIDAttribute:
		u.externalID = u.parseText(op, "externalId", value)
	case !strings.EqualFold(attribute, u.resourceType.nameAttribute):
	case op == opRemove:
		u.failure = cmp.Or(u.failure, newBadRequest(mutability, "%s is required, and cannot be removed", u.resourceType.nameAttribute))
	default:
		u.name = u.parseText(op, u.resourceType.nameAttribute, value)
	}
}

func (u *update) parseText(op, attribute string, value any) *string {
	if op == opRemove || value == nil {
		return new("")
	}
	text, isText := convertToText(unwrapValue(value))
	if !isText {
		u.addTypeFailure(attribute, "a string")
	}
	return &text
}

// applyActive accepts the strings "True" and "False" of Entra ID. Removing the attribute deactivates.
func (u *update) applyActive(op string, value any) {
	text, _ := value.(string)
	isActive, isBoolean := value.(bool)
	switch {
	case op == opRemove || strings.EqualFold(text, "false"):
		u.active = new(false)
	case strings.EqualFold(text, "true"):
		u.active = new(true)
	case isBoolean:
		u.active = &isActive
	case value != nil:
		u.addTypeFailure(activeAttribute, "true or false")
	}
}

// applyMembers takes the part of the path after "members". For a removal, Okta names the member there, and Entra ID in the value.
func (u *update) applyMembers(op, suffix string, value any) {
	selectorEnd := strings.LastIndex(suffix, "]") + 1
	if part := suffix[selectorEnd:]; strings.HasPrefix(part, ".") && !strings.EqualFold(part[1:], valueAttribute) {
		return // Such as members.display, which is not stored.
	}
	elements := listElements(value)
	if strings.HasPrefix(suffix, "[") {
		ids, isValid := listSelectedIDs(parseFilter(strings.Trim(suffix[:selectorEnd], "[]")))
		if !isValid || op == opAdd {
			u.addFailure(invalidPath, `a filter on members must be members[value eq "ID"], or several joined by "or", to remove or replace`)
			return
		}
		for _, id := range ids {
			u.isMemberByID[id] = false
		}
		if op == opRemove {
			return
		}
	} else if op == opReplace || op == opRemove && value == nil {
		maps.DeleteFunc(u.isMemberByID, func(_ string, isMember bool) bool { return isMember })
		u.replacesMembers = true
	}
	for _, element := range elements {
		if id, _ := convertToText(unwrapValue(element)); id != "" {
			u.isMemberByID[id] = op != opRemove
		} else {
			u.addFailure(invalidValue, "each element of members needs a value, which is the id of a user or group")
		}
	}
}

func (u *update) setFields(entry *pb.DirectoryEntry) {
	if u.name != nil {
		entry.Name = *u.name
	}
	if u.externalID != nil {
		entry.ExternalId = *u.externalID
	}
	if u.active != nil {
		entry.Active = *u.active
	}
}

// listElements accepts a single element in place of a list.
func listElements(value any) []any {
	if elements, isList := value.([]any); isList || value == nil {
		return elements
	}
	return []any{value}
}

// unwrapValue returns X for each of X, {"value": X} and [{"value": X}].
func unwrapValue(value any) any {
	if elements, _ := value.([]any); len(elements) == 1 {
		value = elements[0]
	}
	if fields, _ := value.(object); getField(fields, valueAttribute) != nil {
		return getField(fields, valueAttribute)
	}
	return value
}

func convertToText(value any) (text string, isText bool) {
	if number, isNumber := value.(json.Number); isNumber {
		return number.String(), true
	}
	text, isText = value.(string)
	return text, isText
}
