package model

import "strings"

// LowercaseASCII does not depend on the Unicode tables, which can differ between the releases in one cluster.
func LowercaseASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}
