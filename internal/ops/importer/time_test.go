package importer

import (
	"testing"
	"time"
)

func TestDateKeepsItsUTCSuffix(t *testing.T) {
	for _, format := range []Format{{}, {Location: time.FixedZone("east", 14*3600)}} {
		for _, text := range []string{"2030-01-31 UTC", "31-01-2030 utc", "31-Jan-2030 UTC", "2030-01-31 GMT", "2030-01-31Z"} {
			if actual, _, err := format.parseTime(text); err != nil || !actual.Equal(time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC)) {
				t.Errorf("parseTime(%q) = %v, %v, expected midnight in UTC", text, actual, err)
			}
		}
	}
}
