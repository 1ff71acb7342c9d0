package audit

import (
	"bytes"
	"slices"
)

// columnSearch finds texts in the columns of a segment. That is much faster
// than restoring the records, and shows after which one none can match.
type columnSearch struct {
	texts [][]byte
	// matches has the fields whose data contains a text, each with the size of its data after the last occurrence.
	matches []fieldMatch
}

type fieldMatch struct {
	*field
	trailingBytes int
}

// newColumnSearch takes columns from which no record has been restored, and the text of SearchSegment. It also returns their size.
func newColumnSearch(columns *columnSet, text []byte) (search columnSearch, columnBytes int) {
	search.texts = bytes.Split(text, []byte(textSeparator))
	for _, f := range columns.fields {
		columnBytes += len(f.control) + len(f.data)
		for _, alternative := range search.texts {
			if len(alternative) > 0 && bytes.Contains(f.data, alternative) {
				search.matches = append(search.matches, fieldMatch{f, len(f.data) - bytes.LastIndex(f.data, alternative) - len(alternative)})
			}
		}
	}
	return search, columnBytes
}

func (s *columnSearch) containsText(data []byte) bool {
	return slices.ContainsFunc(s.texts, func(text []byte) bool { return bytes.Contains(data, text) })
}

// canMatchAgain reports whether a record that is not yet restored can contain a text. A record can repeat the previous value of a field.
func (s *columnSearch) canMatchAgain() bool {
	return len(s.texts[0]) == 0 ||
		slices.ContainsFunc(s.matches, func(m fieldMatch) bool { return len(m.data) > m.trailingBytes || s.containsText(m.previousBytes) })
}
