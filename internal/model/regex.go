package model

import (
	"regexp"
	"strconv"
	"unicode/utf8"

	"polaris.example/grantd/internal/model/apierror"
)

// maxFoldedCharacterCount takes package regexp a few milliseconds, because it folds the case of each character of a range.
const maxFoldedCharacterCount = 1 << 16

var (
	ignoreCaseFlagPattern = regexp.MustCompile(`\(\?[msU]*i`)
	// wideRangeEndPattern matches the end of a character range, if that is beyond ASCII.
	wideRangeEndPattern = regexp.MustCompile(`-(?:\\x\{([[:xdigit:]]+)\}|([^[:ascii:]]))`)
)

// ValidateCaseFolding refuses regular expressions whose case-insensitive ranges would take long to parse, without parsing them.
func ValidateCaseFolding(field string, patterns ...string) *apierror.Error {
	var characterCount uint64
	for _, pattern := range patterns {
		if !ignoreCaseFlagPattern.MatchString(pattern) {
			continue
		}
		for _, match := range wideRangeEndPattern.FindAllStringSubmatch(pattern, -1) {
			end, err := strconv.ParseUint(match[1], 16, 32)
			if err != nil {
				character, _ := utf8.DecodeRuneInString(match[2])
				end = uint64(character)
			}
			characterCount += end
		}
	}
	if characterCount > maxFoldedCharacterCount {
		return apierror.NewForField(apierror.LimitExceeded, field,
			"its character ranges under the flag (?i) span up to %d characters, and the limit is %d; remove that flag or narrow them",
			characterCount, maxFoldedCharacterCount)
	}
	return nil
}
