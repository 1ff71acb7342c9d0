package state

import (
	"strings"
	"testing"

	"github.com/google/uuid"
)

func FuzzParseOperationID(f *testing.F) {
	for _, seed := range []string{exampleOperationID, strings.ToUpper(exampleOperationID), "ffffffff-ffff-7fff-bfff-ffffffffffff", "{}"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, failure := parseOperationID(text)
		if failure == nil && (!strings.EqualFold(uuid.UUID(id).String(), text) || id.getTime() < 0) {
			t.Fatalf("%q parses as %s with time %d", text, uuid.UUID(id), id.getTime())
		}
	})
}

func FuzzParseSerialNumber(f *testing.F) {
	for _, seed := range []string{"0x00AB", "0a:1B", "-1", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		serialNumber, failure := parseSerialNumber(text)
		if failure != nil {
			return
		}
		if reparsed, failure := parseSerialNumber(serialNumber); failure != nil || reparsed != serialNumber || strings.Trim(serialNumber, "0123456789abcdef") != "" {
			t.Fatalf("%q parses as %q, which parses as %q, %v", text, serialNumber, reparsed, failure)
		}
	})
}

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
