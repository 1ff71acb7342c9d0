package model

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"polaris.example/grantd/internal/model/apierror"
)

// maxFoldedCharacterCount takes package regexp a few milliseconds, because it folds the case of each character of a range.
const maxFoldedCharacterCount = 1 << 16

var (
	ignoreCaseFlagPattern = regexp.MustCompile(`\(\?[msU]*i`)
	// wideRangePattern matches a character range that ends beyond ASCII, with its start if that is a literal beyond ASCII.
	wideRangePattern = regexp.MustCompile(`([^[:ascii:]]?)-(?:\\x\{([[:xdigit:]]+)\}|([^[:ascii:]]))`)
)

// ValidateCaseFolding refuses regular expressions whose case-insensitive ranges would take long to parse, without parsing them.
func ValidateCaseFolding(field string, patterns ...string) *apierror.Error {
	var characterCount uint64
	for _, pattern := range patterns {
		characterCount += countFoldedCharacters(pattern)
	}
	if characterCount > maxFoldedCharacterCount {
		return apierror.NewForField(apierror.LimitExceeded, field,
			"its character ranges under the flag (?i) span up to %d characters, and the limit is %d; remove that flag or narrow them",
			characterCount, maxFoldedCharacterCount)
	}
	return nil
}

func countFoldedCharacters(pattern string) (characterCount uint64) {
	if !ignoreCaseFlagPattern.MatchString(pattern) {
		return 0
	}
	for _, match := range wideRangePattern.FindAllStringSubmatch(pattern, -1) {
		end, err := strconv.ParseUint(match[2], 16, 32)
		if err != nil {
			character, _ := utf8.DecodeRuneInString(match[3])
			end = uint64(character)
		}
		if start, size := utf8.DecodeRuneInString(match[1]); size > 0 {
			end -= min(end, uint64(start))
		}
		characterCount += end
	}
	return characterCount
}

// MaxTicketInstructionCount bounds the size of the compiled ticket pattern of an entitlement.
const MaxTicketInstructionCount = 256

// MatchTicket reports whether justification contains a match of pattern.
func MatchTicket(pattern, justification string) bool {
	// The optional prefix changes no result. It keeps package regexp from building its one-pass matcher,
	// which copies a Unicode class for each repetition, and takes milliseconds for a pattern such as ^\pL{8,100}$.
	hasMatch, _ := regexp.MatchString("(?:x?)"+pattern, justification)
	return hasMatch
}

// EstimateTicketSteps bounds the work of MatchTicket in steps of about 100 ns, without parsing pattern. It is 0 for an empty pattern.
func EstimateTicketSteps(pattern, justification string) int {
	const stepsPerUnicodeClass, stepsPerInstruction, instructionBytesPerStep = 2000, 5, 8
	instructionCount := len(pattern)
	if strings.Contains(pattern, "{") {
		instructionCount = MaxTicketInstructionCount
	}
	classCount := strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`)
	return classCount*stepsPerUnicodeClass + int(countFoldedCharacters(pattern)) +
		instructionCount*stepsPerInstruction + instructionCount*len(justification)/instructionBytesPerStep
}
