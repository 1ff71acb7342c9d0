// Package mapping builds resource paths from text that an end user controls.
//
// A mapping must never place a request under a path other than the one that the
// protected service acts on, or that request would escape a deny rule. There are two cases:
//
//   - An opaque name is escaped into exactly one segment. Escaping is injective.
//   - A URL path is interpreted by the protected service, whose rules are unknown
//     here. A path on which servers disagree is refused, never normalized.
//     If they disagree only on its spelling, model.Reach applies the deny rules of every spelling.
package mapping

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// emptySegment stands for the empty name. No other name is escaped to a lone "%".
const emptySegment = "%"

var percentEscapePattern = regexp.MustCompile(`%[0-9A-Fa-f]{2}`)

// EscapeText percent-encodes "%", control characters, bytes that are not UTF-8,
// and the characters in reserved.
func EscapeText(text, reserved string) string {
	const hexDigits = "0123456789ABCDEF"
	var result strings.Builder
	result.Grow(len(text))
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		isMalformed := character == utf8.RuneError && size == 1
		if isMalformed || character == '%' || unicode.IsControl(character) || strings.ContainsRune(reserved, character) {
			for _, value := range []byte(text[:size]) {
				result.Write([]byte{'%', hexDigits[value>>4], hexDigits[value&0xf]})
			}
		} else {
			result.WriteString(text[:size])
		}
		text = text[size:]
	}
	return result.String()
}

// EscapeSegment returns name as one literal segment of a resource path.
func EscapeSegment(name string) string {
	switch name {
	case "":
		return emptySegment
	case ".", "..":
		return EscapeText(name, ".")
	default:
		return EscapeText(name, "/*")
	}
}

// UnescapeSegment is the inverse of EscapeSegment. isName is false if no name is escaped to segment.
func UnescapeSegment(segment string) (name string, isName bool) {
	name, _ = url.PathUnescape(segment) // An error gives the empty name, which only emptySegment matches.
	return name, EscapeSegment(name) == segment
}

// JoinResource returns the trusted path prefix, followed by one segment for each name.
func JoinResource(prefix string, names ...string) string {
	segments := append(make([]string, 0, 1+len(names)), prefix)
	for _, name := range names {
		segments = append(segments, EscapeSegment(name))
	}
	return strings.Join(segments, "/")
}

// ValidateMethod refuses a method with a lowercase letter. Some servers convert it to uppercase, so it could evade a deny rule.
func ValidateMethod(method string) *apierror.Error {
	if method != strings.ToUpper(method) {
		return apierror.NewInvalid("method", "%.64q is ambiguous: it has a lowercase letter", method)
	}
	return nil
}

// MapRequestTarget returns the resource below prefix that the target of an HTTP
// request names. target is as it was sent: an encoded path, with or without a
// query. The query and one trailing slash are ignored.
func MapRequestTarget(prefix, target string) (string, *apierror.Error) {
	path, _, _ := strings.Cut(target, "?")
	if !strings.HasPrefix(path, "/") || strings.Contains(path, "#") {
		return "", apierror.NewInvalid("path", `%.64q must start with "/" and have no fragment`, path)
	}
	if err := ValidateLength("path", path); err != nil {
		return "", err
	}
	names := strings.Split(strings.TrimSuffix(path, "/"), "/")[1:]
	for index, segment := range names {
		var err error
		if names[index], err = decodeSegment(segment); err != nil {
			return "", apierror.NewInvalid("path", "%.64q is ambiguous: %v", path, err)
		}
	}
	return JoinResource(prefix, names...), nil
}

// decodeSegment refuses a segment that some server would split, drop or resolve.
func decodeSegment(segment string) (string, error) {
	name, err := url.PathUnescape(segment)
	// Servlet containers drop what follows ";", and Windows drops trailing dots and spaces.
	base, _, _ := strings.Cut(name, ";")
	var problem string
	switch {
	case err != nil:
		problem = "has a malformed percent escape"
	case strings.Trim(base, ". ") == "":
		problem = "is empty or a dot segment"
	case strings.ContainsAny(name, `/\`):
		problem = "has an encoded slash or a backslash"
	case percentEscapePattern.MatchString(name):
		problem = "is percent-encoded twice"
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		problem = "has a control character or is not UTF-8"
	default:
		return name, nil
	}
	return "", fmt.Errorf("segment %.64q %s", segment, problem)
}

// ValidateLength refuses texts that no resource can hold together, even if each byte is percent-encoded.
// Call it before a mapping, which takes many times the memory of its input.
func ValidateLength(field string, texts ...string) *apierror.Error {
	byteCount := 0
	for _, text := range texts {
		byteCount += len(text)
	}
	if byteCount > len("%00")*model.MaxResourceBytes {
		return apierror.NewForField(apierror.LimitExceeded, field,
			"has %d bytes; the limit of a resource is %d", byteCount, model.MaxResourceBytes)
	}
	return nil
}
