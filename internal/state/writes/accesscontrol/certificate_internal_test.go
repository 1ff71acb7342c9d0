package accesscontrol

import (
	"strings"
	"testing"
)

func FuzzParseSerialNumber(f *testing.F) {
	for _, seed := range []string{"0x00AB", "0a:1B", "-1", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		serialNumber, failure := ParseSerialNumber(text)
		if failure != nil {
			return
		}
		reparsed, failure := ParseSerialNumber(serialNumber)
		if failure != nil || reparsed != serialNumber || strings.Trim(serialNumber, "0123456789abcdef") != "" {
			t.Fatalf("%q parses as %q, which parses as %q, %v", text, serialNumber, reparsed, failure)
		}
	})
}
