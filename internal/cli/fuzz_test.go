package cli

import (
	"slices"
	"strings"
	"testing"
)

func FuzzParseDuration(f *testing.F) {
	for _, seed := range []string{"90s", "7d", "1d12h", "65535d2562047h", "-1s", "d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		duration, err := parseDuration(text)
		if err != nil {
			return
		}
		if reparsed, err := parseDuration(duration.String()); duration <= 0 || err != nil || reparsed != duration {
			t.Fatalf("%q parses as %v, which parses as %v, %v", text, duration, reparsed, err)
		}
	})
}

func FuzzReadWrites(f *testing.F) {
	f.Add(byteOrderMark + `{"revoke": {"grant_id": "x"}}` + "\r\n\n" + `{"grant": {"subject": "user:a", "ttl": "60s"}}`)
	f.Add("{}\n")
	f.Fuzz(func(t *testing.T, text string) {
		writes, lineNumbers, err := readWrites(strings.NewReader(text))
		if err != nil && !strings.HasPrefix(err.Error(), "line ") {
			t.Fatalf("the error %q names no line", err)
		}
		if len(writes) != len(lineNumbers) || !slices.IsSorted(lineNumbers) {
			t.Fatalf("%d writes have the line numbers %v", len(writes), lineNumbers)
		}
		for index, write := range writes {
			if write.GetOperation() == nil {
				t.Fatalf("the write of line %d has no operation", lineNumbers[index])
			}
		}
	})
}
