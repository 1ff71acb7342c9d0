package model

import (
	"strings"
	"unicode"
)

// IsPadded reports whether name starts or ends with white space, a zero-width space or a byte order mark.
func IsPadded(name string) bool {
	return name != strings.TrimFunc(name, func(character rune) bool {
		return unicode.IsSpace(character) || character == '\u200b' || character == '\ufeff'
	})
}
