package console

import (
	"cmp"
	"maps"
	"net/http"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

// labelsByField has the console's names for the API's fields, where they differ by more than spelling.
var labelsByField = map[string]string{
	"ttl": "duration", "max_ttl": "maximum duration", "covered_path": "resource", "within": "resource",
	"grant_id": "grant", "parent_grant_id": "parent grant", "request_id": "request", "earlier_request_id": "earlier request",
	"not_before": "start", "expires_at": "expiry", "membership_id": "membership",
}

var timePattern = regexp.MustCompile(`\b\d{4}-\d\d-\d\dT[\d:.]+Z`)

// apiTermPattern matches the parts of a message that rewordTerm handles.
var apiTermPattern = regexp.MustCompile(strings.Join([]string{
	`\bsuch as \w+`,
	`(?:\b(?:the |its |no )?(?:grant|ancestor|membership|request|entitlement) )?(?:"e_[0-9a-f]{24}"|\b[egmr]_[0-9a-f]{24}\b)`,
	`"(?:[^"\\]|\\.)*"`,
	` at index \d+| \(--[a-z-]+\)`,
	timePattern.String(),
	`\b(?:\d+h)?(?:\d+m)?\d+(?:\.\d+)?s\b`,
	`\b[a-z]{2,}(?:_[a-z]+)+\b|\bttl\b|\b[A-Z_]{6,}\b`,
}, "|"))

// recordIDPattern splits a term into its determiner, its noun and the kind of its ID.
var recordIDPattern = regexp.MustCompile(`^(the |its |no )?(?:([a-z]+) )?"?([egmr])_[0-9a-f]{24}"?$`)

var nounsByIDKind = map[string]string{"e": "entitlement", "g": "grant", "m": "membership", "r": "request"}

// rewordMessage replaces the API's terms in message with those of the pages.
func rewordMessage(message string) string {
	message = strings.Replace(message, `, such as with "grantd login --reauthenticate"`, "", 1)
	return apiTermPattern.ReplaceAllStringFunc(message, rewordTerm)
}

// rewordTerm keeps examples and quoted values. It rounds times to seconds,
// and drops IDs and log indexes, because the page shows their record.
func rewordTerm(term string) string {
	if parts := recordIDPattern.FindStringSubmatch(term); parts != nil {
		return strings.Replace(cmp.Or(parts[1], "the "), "no ", "no such ", 1) + cmp.Or(parts[2], nounsByIDKind[parts[3]])
	}
	if instant, err := time.Parse(time.RFC3339Nano, term); err == nil {
		return instant.Format(time.DateTime) + " UTC"
	}
	if length, err := time.ParseDuration(term); err == nil {
		return formatDuration(durationpb.New(length.Round(time.Second)))
	}
	switch {
	case strings.HasPrefix(term, `"`), strings.HasPrefix(term, "such as "):
		return term
	case strings.HasPrefix(term, " at index "), strings.HasPrefix(term, " (--"):
		return ""
	default:
		return formatLabel(term)
	}
}

func formatLabel(field string) string { return cmp.Or(labelsByField[field], formatName(field)) }

// formatFieldPath turns a path such as "entitlement.approvers.subjects[0]" into "approvers, subjects".
func formatFieldPath(path string) string {
	var labels []string
	for field := range strings.SplitSeq(strings.TrimPrefix(path, "entitlement."), ".") {
		name, _, _ := strings.Cut(field, "[")
		labels = append(labels, formatLabel(name))
	}
	return joinList(labels)
}

func capitalizeText(text string) string {
	if text == "" || text[0] < 'a' || text[0] > 'z' {
		return text
	}
	return strings.ToUpper(text[:1]) + text[1:]
}

// DescribeFailure returns the message of p.Failure as a sentence.
func (p *page) DescribeFailure() string {
	message, field := p.Failure.Message, p.Failure.Metadata["field"]
	if detail, hasField := strings.CutPrefix(message, field+": "); hasField {
		message = formatFieldPath(field) + ": " + detail
	}
	message = strings.TrimSuffix(rewordMessage(message), ".") + "."
	if !p.Failure.IsRetryable() {
		return capitalizeText(message)
	}
	if message = "This replica cannot answer now: " + message; p.request.Method == http.MethodPost {
		message += " It is safe to send this form again."
	}
	return message
}

// IsInvalid reports whether p.Failure is about the input with the given name.
func (p *page) IsInvalid(name string) bool {
	if p.Failure == nil {
		return false
	}
	field := strings.TrimPrefix(p.Failure.Metadata["field"], "entitlement.")
	field, _, _ = strings.Cut(field, "[")
	return field == name || field+".subjects" == name || labelsByField[field] == name
}

// GetRetryURL returns the URL of this page, or of the submitted form with its typed values.
func (p *page) GetRetryURL() string {
	if p.request.Method != http.MethodPost || p.request.ParseForm() != nil {
		return p.request.URL.RequestURI()
	}
	values := maps.Clone(p.request.Form)
	values.Del(csrfField)
	return p.request.URL.EscapedPath() + "?" + values.Encode()
}
