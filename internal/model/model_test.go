package model

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

func TestIDFormsSortByCreation(t *testing.T) {
	ids := []ID{NewID(1, 0, [16]byte{9}), NewID(1, MaxPosition, [16]byte{}), NewID(2, 0, [16]byte{3}), NewID(maxLogIndex, 0, [16]byte{})}
	previous := ID{}
	for _, id := range ids {
		if previous.Compare(id) >= 0 || previous.String() >= id.String() || bytes.Compare(previous.AppendKey(nil), id.AppendKey(nil)) >= 0 {
			t.Errorf("%v does not sort before %v in every form", previous, id)
		}
		if parsed, err := ParseID(strings.ToUpper(id.String())); err != nil || parsed != id || IDFromKey(id.AppendKey(nil)) != id {
			t.Errorf("%v does not round-trip: %v, %v", id, parsed, err)
		}
		previous = id
	}
}

func FuzzParseID(f *testing.F) {
	for _, text := range []string{
		"", "g_00000000002a0000c0ffee42", "G_00000000002A0000C0FFEE42", "g_000000000000000000000000", "g_00000000002a0000c0ffee4z",
	} {
		f.Add(text)
	}
	syntax := regexp.MustCompile(`^[gG]_[[:xdigit:]]{24}$`)
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseID(text)
		if isValid := syntax.MatchString(text) && text[2:14] != "000000000000"; isValid != (err == nil) {
			t.Fatalf("ParseID(%q) returned error %v", text, err)
		}
		if err == nil && id.String() != strings.ToLower(text) {
			t.Fatalf("ParseID(%q) = %v", text, id)
		}
	})
}

func TestValidationErrorsNameTheCause(t *testing.T) {
	const invalid, limit = apierror.InvalidArgument, apierror.LimitExceeded
	for _, test := range []struct {
		err             *apierror.Error
		reason, message string
	}{
		{ValidateSubject("subject", ""), invalid, "subject: must not be empty"},
		{ValidateSubject("subject", "a\nb"), invalid, `"a\nb" has the control character U+000A at byte 1`},
		{ValidateSubject("subject", "a\u0085"), invalid, "U+0085"},
		{ValidateSubject("subject", "a\xff"), invalid, `"a\xff" is not valid UTF-8`},
		{ValidateSubject("subject", "a"+strings.Repeat("é", 256)), limit, `é"... has 513 bytes; the limit is 512 bytes`},
		{ValidateResourcePattern("resource", "/a"), invalid, `resource: "/a" has an empty segment`},
		{ValidateResourcePattern("resource", "a/../b"), invalid, `".." segment`},
		{ValidateResourcePattern("resource", "a/**/b"), invalid, "before its last segment"},
		{ValidateResourcePattern("resource", strings.Repeat("a/", 64)+"a"), limit, "65 segments; the limit is 64"},
		{ValidateResourcePattern("resource", strings.Repeat("a", 2049)), limit, "the limit is 2048 bytes"},
		{ValidateActions("actions", nil), invalid, "at least one action"},
		{ValidateActions("actions", []string{"read", ""}), invalid, "actions[1]: must not be empty"},
		{ValidateActions("actions", slices.Repeat([]string{"a"}, 65)), limit, "the limit is 64 actions"},
		{ValidateQuery(Query{Subject: "s", Action: "*", Resource: "a"}), invalid, `action: "*" is valid only in a grant`},
		{ValidateQuery(Query{Subject: "s", Action: "read", Resource: "a/**"}), invalid, "expected one exact path"},
	} {
		if test.err == nil || test.err.Reason != test.reason || !strings.Contains(test.err.Message, test.message) {
			t.Errorf("got %v, expected %s with %q", test.err, test.reason, test.message)
		}
	}
}

func FuzzValidators(f *testing.F) {
	for _, value := range []string{
		"**", "a/**", "a/**/b", "a//b", "a/.", "a/*/...", "abcdefg\x7f", "abcdefg\xffabcdefgh", "ü/\u009f",
		strings.Repeat("a/", 64) + "**",
	} {
		f.Add(value)
	}
	isPath := func(value string) bool {
		segments := strings.Split(value, "/")
		return len(segments) <= MaxResourceSegments &&
			!slices.ContainsFunc(segments, func(segment string) bool { return slices.Contains([]string{"", ".", "..", "**"}, segment) })
	}
	f.Fuzz(func(t *testing.T, value string) {
		isText := value != "" && utf8.ValidString(value) && !strings.ContainsFunc(value, unicode.IsControl)
		isResource := isText && len(value) <= MaxResourceBytes
		for validator, test := range map[string]struct {
			err     *apierror.Error
			isValid bool
		}{
			"subject": {ValidateSubject("f", value), isText && len(value) <= MaxSubjectBytes},
			"actions": {ValidateActions("f", []string{value}), isText && len(value) <= MaxActionBytes},
			"path":    {ValidateResourcePath("f", value), isResource && isPath(value)},
			"pattern": {ValidateResourcePattern("f", value), isResource && (value == "**" || isPath(strings.TrimSuffix(value, "/**")))},
		} {
			if test.isValid != (test.err == nil) {
				t.Fatalf("%s %q: got error %v", validator, value, test.err)
			}
			if err := test.err; err != nil &&
				(len(err.Message) > 400 || !utf8.ValidString(err.Message) || strings.ContainsFunc(err.Message, unicode.IsControl)) {
				t.Fatalf("%s %q: message %q is not short, printable text", validator, value, err.Message)
			}
		}
	})
}

func TestCoversActions(t *testing.T) {
	both := CanonicalizeActions([]string{"write", "read", "write"})
	if !slices.Equal(both, []string{"read", "write"}) {
		t.Errorf("canonical actions are %q", both)
	}
	if !CoversActions([]string{"*"}, both) || !CoversActions(both, both[1:]) {
		t.Error("a subset is not covered")
	}
	if CoversActions(both, []string{"*"}) || CoversActions(both[1:], both) || CoversActions(both, []string{"Read"}) {
		t.Error("a wider or different set is covered")
	}
}

func TestEvaluateValidityAtTheBounds(t *testing.T) {
	for interval, expected := range map[Interval]pb.Reason{
		{Earliest: 5, Latest: 9}:   pb.Reason_NOT_YET_VALID,
		{Earliest: 9, Latest: 10}:  pb.Reason_VALIDITY_UNCERTAIN,
		{Earliest: 10, Latest: 19}: pb.Reason_ALLOWED,
		{Earliest: 19, Latest: 20}: pb.Reason_VALIDITY_UNCERTAIN,
		{Earliest: 20, Latest: 20}: pb.Reason_EXPIRED,
	} {
		if actual := EvaluateValidity(10, 20, interval); actual != expected {
			t.Errorf("EvaluateValidity(10, 20, %v) = %v, expected %v", interval, actual, expected)
		}
	}
}
