package model

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/structpb"

	"polaris.example/grantd/internal/model/apierror"
)

// The keys of a Context that hold a Reach. Replicas and agents of version 0.5.0 pass them on or ignore them, but would refuse a new field.
const (
	reachKeyPrefix      = "grantd_"
	urlRootKey          = reachKeyPrefix + "url_root"
	reachedActionsKey   = reachKeyPrefix + "reached_actions"
	reachedResourcesKey = reachKeyPrefix + "reached_resources"
)

// Reach is what the request behind a check can do beside the check's own action and resource.
// A deny rule on any of that denies the check. Grants ignore it.
type Reach struct {
	// URLRoot is a prefix of the resource. The segments after it come from a URL path, and stand for each of their spellings.
	URLRoot string
	Actions []string
	// Resources are patterns.
	Resources []string
}

// WithReach returns c with the fields of reach that are set.
func (c Context) WithReach(reach Reach) (Context, *apierror.Error) {
	fields := cmp.Or(c.ToProto(), &structpb.Struct{Fields: map[string]*structpb.Value{}})
	if reach.URLRoot != "" {
		fields.Fields[urlRootKey] = structpb.NewStringValue(reach.URLRoot)
	}
	for key, texts := range map[string][]string{reachedActionsKey: reach.Actions, reachedResourcesKey: reach.Resources} {
		list := &structpb.ListValue{}
		for _, text := range texts {
			list.Values = append(list.Values, structpb.NewStringValue(text))
		}
		if len(texts) > 0 {
			fields.Fields[key] = structpb.NewListValue(list)
		}
	}
	return NewContext(fields)
}

// GetReach returns the Reach in c. A list that is malformed stands for all actions or resources.
func (c Context) GetReach() (reach Reach, hasReach bool) {
	if !strings.Contains(c.encoded, reachKeyPrefix) {
		return Reach{}, false
	}
	reach.URLRoot, _ = c.FindValue(urlRootKey).(string)
	reach.Actions, reach.Resources = c.listTexts(reachedActionsKey, AllActions), c.listTexts(reachedResourcesKey, AllResources)
	return reach, reach.URLRoot != "" || len(reach.Actions)+len(reach.Resources) > 0
}

func (c Context) listTexts(key, fallback string) (texts []string) {
	found := c.FindValue(key)
	if value, _ := found.(*structpb.Value); value.GetListValue() != nil {
		for _, element := range value.GetListValue().GetValues() {
			texts = append(texts, cmp.Or(element.GetStringValue(), fallback))
		}
	} else if found != nil {
		texts = []string{fallback}
	}
	return texts
}

// OmitReach removes the keys of a Reach from fields, which may be nil.
func OmitReach(fields *structpb.Struct) *structpb.Struct {
	for _, key := range []string{urlRootKey, reachedActionsKey, reachedResourcesKey} {
		delete(fields.GetFields(), key)
	}
	return fields
}

// HasAction reports whether the request behind query can perform an action for which isDenied is true.
func (r *Reach) HasAction(query *Query, isDenied func(action string) bool) bool {
	return isDenied(query.Action) || slices.Contains(r.Actions, AllActions) || slices.ContainsFunc(r.Actions, isDenied)
}

// Intersects reports whether the request behind query can act on a path of pattern.
func (r *Reach) Intersects(query *Query, pattern Pattern) bool {
	path := Pattern{Text: query.Resource}
	return pattern.Covers(path) || r.URLRoot != "" && coversSpelling(pattern, path, strings.Count(r.URLRoot, "/")+1) ||
		slices.ContainsFunc(r.Resources, func(reached string) bool { return NewPattern(reached).Intersects(pattern) })
}

// ListPatterns returns patterns that together cover every path that r adds to query.
func (r *Reach) ListPatterns(query *Query) (patterns []Pattern) {
	for _, reached := range r.Resources {
		patterns = append(patterns, NewPattern(reached))
	}
	if r.URLRoot != "" {
		segments := strings.Split(query.Resource, "/")
		root := segments[:min(len(segments), strings.Count(r.URLRoot, "/")+1)]
		patterns = append(patterns, Pattern{Text: strings.Join(root, "/") + SubtreeSuffix})
	}
	return patterns
}

// coversSpelling is pattern.Covers(path) where the segments after the first exactCount match in any spelling.
func coversSpelling(pattern, path Pattern, exactCount int) bool {
	for position := 0; ; position++ {
		segment, isWildcard := pattern.cutSegment()
		pathSegment, _ := path.cutSegment()
		switch {
		case segment == AllResources:
			return true
		case segment == "" || pathSegment == "":
			return segment == pathSegment
		case isWildcard || segment == pathSegment:
		case position < exactCount || !isSameSegment(segment, pathSegment):
			return false
		}
	}
}

// NormalizeSpelling returns one text, with the same segment count, for the spellings of a path or pattern that servers treat alike.
func NormalizeSpelling(text string) string {
	segments := strings.Split(text, "/")
	for position, segment := range segments {
		segments[position] = strings.Map(foldCase, trimSegment(segment))
	}
	return strings.Join(segments, "/")
}

// isSameSegment reports whether NormalizeSpelling gives one text for a and b. It reads only up to their first difference.
func isSameSegment(a, b string) bool {
	a, b = trimSegment(a), trimSegment(b)
	for _, character := range a {
		other, size := utf8.DecodeRuneInString(b)
		if size == 0 || foldCase(character) != foldCase(other) {
			return false
		}
		b = b[size:]
	}
	return b == ""
}

// trimSegment drops what follows ";", as servlet containers do, and trailing dots and spaces, as Windows does. It never returns "".
func trimSegment(segment string) string {
	name, _, _ := strings.Cut(segment, ";")
	return cmp.Or(strings.TrimRight(name, ". "), ".")
}

// foldCase ignores the letter case, as Windows, macOS, Express and ASP.NET do.
func foldCase(character rune) rune { return unicode.ToLower(unicode.ToUpper(character)) }

// NewLookupContext is NewContext for a lookup, which has no single request whose Reach it could apply.
func NewLookupContext(fields *structpb.Struct) (Context, *apierror.Error) {
	lookupContext, failure := NewContext(fields)
	if _, hasReach := lookupContext.GetReach(); hasReach {
		return Context{}, apierror.NewInvalid(contextField, "the keys %s, %s and %s apply only to checks; expected none in a lookup",
			urlRootKey, reachedActionsKey, reachedResourcesKey)
	}
	return lookupContext, failure
}
