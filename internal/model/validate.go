package model

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"polaris.example/grantd/internal/model/apierror"
)

// Limits of the model.
const (
	MaxSubjectBytes     = 512
	MaxResourceBytes    = 2048
	MaxResourceSegments = 64
	MaxActionBytes      = 128
	MaxActions          = 64
	MaxDelegationDepth  = 32
)

// MaxQuotedBytes is the length at which Quote truncates a value.
const MaxQuotedBytes = 64

// Quote returns a caller's value for an error message: truncated, quoted and escaped.
func Quote(value string) string {
	if len(value) <= MaxQuotedBytes {
		return strconv.Quote(value)
	}
	end := MaxQuotedBytes
	for end > MaxQuotedBytes-utf8.UTFMax && !utf8.RuneStart(value[end]) {
		end--
	}
	return strconv.Quote(value[:end]) + "..."
}

// ValidateSubject checks the subject in the request field named field.
func ValidateSubject(field, value string) *apierror.Error {
	return validateIdentifier(field, value, MaxSubjectBytes)
}

// ValidateResourcePattern checks a grant's resource: a path, "path/**" or "**".
func ValidateResourcePattern(field, value string) *apierror.Error {
	return validateResource(field, value, true)
}

// ValidateResourcePath checks a resource that must be one exact path.
func ValidateResourcePath(field, value string) *apierror.Error {
	return validateResource(field, value, false)
}

// ValidateActions checks a grant's actions, which may repeat and may include "*".
func ValidateActions(field string, actions []string) *apierror.Error {
	if len(actions) == 0 {
		return apierror.NewInvalid(field, "must contain at least one action; %q covers all", AllActions)
	}
	if len(actions) > MaxActions {
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d actions; the limit is %d actions", len(actions), MaxActions)
	}
	for index, action := range actions {
		if validateIdentifier(field, action, MaxActionBytes) != nil {
			// The element's field name allocates, so only a failure builds it.
			return validateIdentifier(fmt.Sprintf("%s[%d]", field, index), action, MaxActionBytes)
		}
	}
	return nil
}

// ValidateQuery checks the three fields of a check. It allocates only on failure.
func ValidateQuery(query Query) *apierror.Error {
	if err := ValidateSubject("subject", query.Subject); err != nil {
		return err
	}
	if err := ValidateCheckedAction(query.Action); err != nil {
		return err
	}
	return ValidateResourcePath("resource", query.Resource)
}

// ValidateCheckedAction checks the field "action" of a check or a lookup.
func ValidateCheckedAction(action string) *apierror.Error {
	if action == AllActions {
		return apierror.NewInvalid("action", "%q is valid only in a grant; a check names one action", AllActions)
	}
	return validateIdentifier("action", action, MaxActionBytes)
}

func validateResource(field, value string, isPattern bool) *apierror.Error {
	if err := validateIdentifier(field, value, MaxResourceBytes); err != nil {
		return err
	}
	// A final "**" is not counted, so that every valid path has a subtree pattern.
	segmentCount := 0
	for rest, hasMore := value, true; hasMore; {
		var segment string
		segment, rest, hasMore = strings.Cut(rest, "/")
		switch {
		case segment == "":
			return apierror.NewInvalid(field, "%s has an empty segment: a leading, trailing or repeated \"/\"", Quote(value))
		case segment == "." || segment == "..":
			return apierror.NewInvalid(field, "%s has a %q segment; paths are never normalized", Quote(value), segment)
		case segment != AllResources:
			segmentCount++
		case !isPattern:
			return apierror.NewInvalid(field, "%s has a %q segment; expected one exact path", Quote(value), AllResources)
		case hasMore:
			return apierror.NewInvalid(field, "%s has %q before its last segment", Quote(value), AllResources)
		}
	}
	if segmentCount > MaxResourceSegments {
		return apierror.NewForField(apierror.LimitExceeded, field, "%s has %d segments; the limit is %d segments",
			Quote(value), segmentCount, MaxResourceSegments)
	}
	return nil
}

// ValidateText checks free text, such as a reason: at most maxBytes bytes of UTF-8, possibly empty or with line breaks.
func ValidateText(field, value string, maxBytes int) *apierror.Error {
	if len(value) > maxBytes {
		return apierror.NewForField(apierror.LimitExceeded, field, "%s has %d bytes; the limit is %d bytes", Quote(value), len(value), maxBytes)
	}
	if !utf8.ValidString(value) {
		return apierror.NewInvalid(field, "%s is not valid UTF-8", Quote(value))
	}
	return nil
}

// validateIdentifier accepts 1 to maxBytes bytes of UTF-8 without control characters.
func validateIdentifier(field, value string, maxBytes int) *apierror.Error {
	if value == "" {
		return apierror.NewInvalid(field, "must not be empty")
	}
	if len(value) <= maxBytes && isPrintableASCII(value) {
		return nil
	}
	if failure := ValidateText(field, value, maxBytes); failure != nil {
		return failure
	}
	for offset, character := range value {
		if unicode.IsControl(character) {
			return apierror.NewInvalid(field, "%s has the control character %U at byte %d", Quote(value), character, offset)
		}
	}
	return nil
}

// isPrintableASCII reports whether every byte is in [0x20, 0x7e], eight bytes at a time.
func isPrintableASCII(value string) bool {
	const ones = 0x0101010101010101
	var outOfRange uint64
	for ; len(value) >= 8; value = value[8:] {
		// The lowest byte out of range sets its high bit in one of the two terms.
		word := loadWord(value)
		outOfRange |= (word - 0x20*ones) | (word + ones)
	}
	for index := range len(value) {
		word := uint64(value[index])
		outOfRange |= (word - 0x20) | (word + 1)
	}
	return outOfRange&(0x80*ones) == 0
}

// loadWord returns the first eight bytes of text in little-endian order. It compiles to one load.
func loadWord(text string) uint64 {
	_ = text[7]
	return uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
		uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
}
