package queries

import "testing"

func FuzzParseCursor(f *testing.F) {
	f.Add(Cursor{historyID: 1, sequence: 2, expiryTime: -3}.String())
	f.Add("AAAA")
	f.Fuzz(func(t *testing.T, text string) {
		cursor, failure := ParseCursor(text)
		if failure != nil {
			return
		}
		if reparsed, failure := ParseCursor(cursor.String()); failure != nil || reparsed != cursor {
			t.Fatalf("%q parses as %+v, whose text parses as %+v, %v", text, cursor, reparsed, failure)
		}
	})
}
