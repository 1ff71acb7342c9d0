package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

const (
	cleanHeader = "subject,resource,actions,expires_at\n"
	cleanRow    = "user:björn,db/**,\"read,write\",2030-03-14T15:00:00Z\n"
	cleanObject = `{"subject":"user:björn","resource":"db/**","actions":["read","write"],"expires_at":"2030-03-14T15:00:00Z"}` + "\n"
	cleanGrant  = "user:björn db/** [read write] 2030-03-14T15:00:00Z\n"
)

// describeInput returns one line for each grant and for each error.
func describeInput(t testing.TB, format Format, input string) string {
	var output strings.Builder
	importer := &Importer{Format: format, ReportError: func(line int, err error) { fmt.Fprintf(&output, "line %d: %v\n", line, err) }}
	err := importer.Validate(t.Context(), strings.NewReader(input), func(request Request) error {
		g := request.(*pb.GrantRequest)
		_, err := fmt.Fprintln(&output, g.Subject, g.Resource, g.Actions, g.ExpiresAt.AsTime().Format(time.RFC3339))
		return err
	})
	if err != nil {
		fmt.Fprintln(&output, "failed:", err)
	}
	return output.String()
}

func TestSavedFormsEqualTheCleanForm(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanHeader + cleanRow)
	for name, input := range map[string]string{
		"clean":           cleanHeader + cleanRow,
		"byte order mark": byteOrderMark + cleanHeader + cleanRow,
		"UTF-16":          utf16,
		"CRLF":            strings.ReplaceAll(cleanHeader+cleanRow, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(cleanHeader+cleanRow, "\n", "\r"),
		"title":           "sep=,\nGrants by \"subject\", May\n\n" + cleanHeader + cleanRow,
		"empty rows":      cleanHeader + ",,,\n\n" + cleanRow + " , ,,,\n",
		"concatenated":    cleanHeader + cleanRow + byteOrderMark + cleanHeader,
		"semicolons":      "Expires At;SUBJECT;Resource;Action;\n14.03.2030 16:00 +01:00; user:björn ;db/**;read, write;",
		"tabs":            "reason\tsubject\tresource\tactions\texpiresAt\n\tuser:björn\tdb/**\tread|write\t1899730800\n",
		"ignored column":  "Notes," + cleanHeader + "x," + cleanRow,
		"ttl": "subject,resource,actions,not_before,ttl,delegation_depth\n" +
			"user:björn,db/**,read;write,2030-03-13T14:00:00Z,1d1h,2.0\n",
		"code fence": "```csv\n" + cleanHeader + cleanRow + "```\n",
		"JSON":       "\n" + byteOrderMark + cleanObject + "\r\n",
		"JSON, other form": `{"Subject":"user:bj\u00f6rn","resource":"db/**","actions":"read,write",` +
			`"expiresAt":1899730800000,"ttl":null,"notes":{"a":[1]}}`,
	} {
		if actual := describeInput(t, Format{IgnoredColumns: []string{"notes"}}, input); actual != cleanGrant {
			t.Errorf("%s: got %q", name, actual)
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	replaceInObject := func(old, replacement string) string { return strings.Replace(cleanObject, old, replacement, 1) }
	for expected, input := range map[string]string{
		"failed: found no header":                     "",
		`failed: line 1: the column "revoked"`:        "revoked," + cleanHeader,
		"two columns for expires_at":                  "expiry," + cleanHeader,
		`no column "expires_at"`:                      "subject,resource,actions\n",
		"line 5: resource: \"/db\" has an empty":      "Title\n" + cleanHeader + cleanRow + "\na,/db,read,2030-01-01Z\n",
		"line 2: expires_at: is required":             cleanHeader + "a,db,read,\n",
		`no column "subject"`:                         "resource,actions,expires_at\n",
		"a note or a total":                           cleanHeader + "Total,,,\n",
		"line 2: field 5":                             cleanHeader + "a,db,read,write,2030-01-01Z\n",
		`line 2: actions: "read write"`:               cleanHeader + "a,db,read write,2030-01-01Z\n",
		"line 2: byte 2: bare \"":                     cleanHeader + "a\"b,db,read,2030-01-01Z\n" + cleanRow,
		"failed: lines 2 to 3":                        cleanHeader + "\"a,db,read,2030-01-01Z\n" + cleanRow,
		"closing quote":                               cleanHeader + "\"" + strings.Repeat("a\n", maxRowBytes),
		"line 2: subject: \"bj\\xf6rn\" is not valid": cleanHeader + "bj\xf6rn,db,read,2030-01-01Z\n",
		"line 2: ttl: \"1h\": needs not_before":       "subject,resource,actions,ttl\na,db,read,1h\n",
		"invalid UTF-8":                               replaceInObject("ö", "\xf6"),
		"line 2: subject: occurs twice":               cleanObject + replaceInObject("{", `{"Subject":"b",`),
		`line 1: the column "parent_grant_id"`:        replaceInObject("{", `{"parent_grant_id":"x",`),
		"line 1: actions: found 5":                    replaceInObject(`"write"`, "5"),
		"ends with white space":                       replaceInObject(`"write"`, `" write"`),
		"line 1: unexpected text":                     replaceInObject("}", "},"),
		"converts an array":                           "[\n" + cleanObject + "]",
		"line 2: expected one whole JSON object":      cleanObject + cleanObject[:30],
		"failed: line 2 has more than":                cleanObject + strings.Repeat("x", maxRowBytes+1),
	} {
		if actual := describeInput(t, Format{}, input); !strings.Contains(actual, expected) {
			t.Errorf("got %.300q, expected %q", actual, expected)
		}
	}
}

func TestTimesHaveOneMeaningOrAreRefused(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		format         Format
		text, expected string
	}{
		{Format{}, "2030-02-01 15:04:05.5z", "2030-02-01T15:04:05.5Z"},
		{Format{}, "2030-02-01 15:04:05+01", "2030-02-01T14:04:05Z"},
		{Format{}, "2030-02-01 15:04:05 -0530", "2030-02-01T20:34:05Z"},
		{Format{}, "2030-02-01 15:04:05 +0000 UTC", "2030-02-01T15:04:05Z"},
		{Format{}, "Fri, 01 Feb 2030 15:04:05 GMT", "2030-02-01T15:04:05Z"},
		{Format{}, "February 1, 2030 at 12:04 am UTC", "2030-02-01T00:04:00Z"},
		{Format{}, "1-Oct-2030 3:04 PM GMT+02:00", "2030-10-01T13:04:00Z"},
		{Format{}, "2/13/2030 UTC", "2030-02-13T00:00:00Z"},
		{Format{Location: berlin}, "2030-02-01", "2030-01-31T23:00:00Z"},
		{Format{Location: berlin}, "2030/07/01T12:00", "2030-07-01T10:00:00Z"},
		{Format{Location: time.UTC, DateOrder: DayFirst}, "01-02-2030", "2030-02-01T00:00:00Z"},
		{Format{Location: time.UTC, DateOrder: MonthFirst}, "1/2/2030 9:00", "2030-01-02T09:00:00Z"},
		{Format{}, "2030-02-01 15:04", "--time-zone"},
		{Format{}, "01/02/2030 UTC", "1 February or 2 January"},
		{Format{DateOrder: MonthFirst}, "13/02/2030 UTC", "order mdy"},
		{Format{Location: berlin}, "2030-10-27 02:30", "occurs twice"},
		{Format{Location: berlin}, "2030-03-31 02:30", "does not occur"},
		{Format{Location: berlin}, "2030-02-01 15:04 CST", "expected a date"},
		{Format{Location: berlin}, "2030-02-01+05:00", "expected a date"},
		{Format{Location: berlin}, "2030-02-30", "expected a date"},
		{Format{Location: berlin}, "01/02/30", "four-digit year"},
		{Format{Location: berlin}, "47515", "serial number"},
	} {
		instant, _, err := test.format.parseTime(test.text)
		actual := instant.UTC().Format(time.RFC3339Nano)
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, test.expected) || (err == nil) != strings.HasPrefix(test.expected, "2030") {
			t.Errorf("%q: got %q, expected %q", test.text, actual, test.expected)
		}
	}
}

func FuzzValidate(f *testing.F) {
	f.Add(cleanHeader + cleanRow)
	f.Add(cleanObject)
	f.Add("subject;resource;actions;not_before;ttl\na;b;c;1 Feb 2030 3:04 PM +01;7d")
	f.Add(cleanHeader + cleanRow + "a,b,read,2001-01-01T00:00:00Z\n,b,read,2030-01-01T00:00:00Z\n")
	f.Fuzz(func(t *testing.T, input string) {
		var expected Summary
		importer := &Importer{Format: Format{Location: time.UTC}, Now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
		importer.ReportError = func(line int, err error) {
			expected.InvalidCount++
			if line < 1 || line > len(input) {
				t.Errorf("%q is reported for line %d of an input of %d bytes", err, line, len(input))
			}
		}
		err := importer.Validate(t.Context(), strings.NewReader(input), func(request Request) error {
			expected.UnsentCount++
			if !request.GetExpiresAt().AsTime().After(importer.Now) {
				t.Errorf("the expired request %v is accepted", request)
			}
			if grant, isGrant := request.(*pb.GrantRequest); isGrant && model.ValidateResourcePattern("resource", grant.Resource) != nil {
				t.Errorf("the invalid resource %q is accepted", grant.Resource)
			}
			return nil
		})
		if err == nil {
			// No row is dropped: each is accepted, reported or counted as expired.
			expected.ExpiredCount = importer.GetSummary().ExpiredCount
			expected.RowCount = expected.UnsentCount + expected.InvalidCount + expected.ExpiredCount
			testutil.RequireEqual(t, "summary", importer.GetSummary(), expected)
		}
	})
}
