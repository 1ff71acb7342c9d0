package console

import (
	"slices"
	"strconv"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const listHint = "Separated by commas"

func joinList(names []string) string { return strings.Join(names, ", ") }

// splitList splits comma-separated names.
func splitList(text string) []string {
	var names []string
	for name := range strings.SplitSeq(text, ",") {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// splitLines returns the lines of a linesInput that are not blank, as they were typed.
func splitLines(text string) []string {
	lines := strings.FieldsFunc(text, func(character rune) bool { return character == '\r' || character == '\n' })
	return slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
}

// needsQuotes reports whether an input could take name for a list, or for another name.
func needsQuotes(name string) bool { return strings.Contains(name, ",") || model.IsPadded(name) }

// quoteName returns name as it is typed into an input.
func quoteName(name string) string {
	if needsQuotes(name) {
		return strconv.Quote(name)
	}
	return name
}

// unquoteName is the inverse of quoteName. Quotes that are not needed belong to the name.
func unquoteName(text string) (name string, isQuoted bool) {
	if name, err := strconv.Unquote(text); err == nil && needsQuotes(name) {
		return name, true
	}
	return text, false
}

// formatLines returns the value of a linesInput.
func formatLines(names []string) string {
	var lines []string
	for _, name := range names {
		lines = append(lines, quoteName(name))
	}
	return strings.Join(lines, "\n")
}

// parseName reads one name. It refuses a comma outside quotes, which may separate two names or be part of one, as in "cn=sre,ou=groups".
func parseName(field, text string) (string, error) {
	name, isQuoted := unquoteName(text)
	if !isQuoted && strings.Contains(name, ",") {
		return "", apierror.NewInvalid(field,
			"%s has a comma; give one name at a time, or put the name in double quotes if the comma is part of it", model.Quote(text))
	}
	return name, nil
}

// parseNameLines reads one name from each line.
func parseNameLines(field, text string) (names []string, _ error) {
	for _, line := range splitLines(text) {
		name, err := parseName(field, line)
		if err != nil {
			return nil, err
		}
		names = append(names, name)
	}
	return names, nil
}

// splitActionLines splits at lines and at commas, because no new action has a comma.
func splitActionLines(text string) (actions []string) {
	for _, line := range splitLines(text) {
		if action, isQuoted := unquoteName(line); isQuoted {
			actions = append(actions, action)
		} else {
			actions = append(actions, splitList(line)...)
		}
	}
	return actions
}

// suspectName is a searched name that probably has a typing error.
type suspectName struct{ Field, Name, Problem string }

// ListSuspectNames examines the names in the URL. A search takes them as they are, because stored names can look the same.
func (p *page) ListSuspectNames() (suspects []suspectName) {
	if p.Name == "form" {
		return nil
	}
	for _, field := range []string{"subject", "group", "action", "resource"} {
		switch name := p.GetField(field); {
		case model.IsPadded(name):
			suspects = append(suspects, suspectName{field, name, "starts or ends with white space"})
		case field == "action" && isReversedScope(p.GetField("resource"), name):
			suspects = append(suspects, suspectName{field, name, "looks like a resource, so the two may be reversed"})
		case field != "action" && strings.Contains(name, ","):
			suspects = append(suspects, suspectName{field, name, "is read as one name, not as a list"})
		}
	}
	return suspects
}
