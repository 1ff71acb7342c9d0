package console

import (
	"fmt"
	"html/template"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

var pageNames = []string{
	"access", "access_request",
	"action_sets", "approvals", "audit", "cluster", "conditions", "deny_rules", "entitlements", "error", "explain", "form",
	"grants", "group", "groups", "lookup", "request", "sign_in", "subject", "tree",
}

// getTemplates parses on first use, because every command of the binary links this package.
var getTemplates = sync.OnceValue(func() map[string]*template.Template {
	functions := template.FuncMap{
		"escapeInvisible": escapeInvisible, "formatDuration": formatDuration, "formatTime": formatTime, "formatName": formatName,
		"formatGrantee": formatGrantee, "listActions": listActions, "join": strings.Join, "formatURL": formatURL,
		"listParts": listParts, "listChanges": listChanges, "listEventDetails": listEventDetails, "formatOutcome": formatOutcome,
		"rewordMessage": rewordMessage, "capitalizeText": capitalizeText, "formatCount": formatCount, "formatCommands": formatCommands,
		"escapeDirection": escapeDirection, "quoteName": quoteName, "bind": func(p *page, item any) binding { return binding{p, item} },
	}
	templatesByName := map[string]*template.Template{}
	for _, name := range pageNames {
		templatesByName[name] = template.Must(template.New("layout.html").Funcs(functions).
			ParseFS(files, "templates/layout.html", "templates/parts.html", "templates/"+name+".html"))
	}
	return templatesByName
})

// binding passes the page and one item to a nested template.
type binding struct {
	Page *page
	Item any
}

// escapeInvisible quotes a name with invisible or direction-changing characters, or with spaces that a page would
// not show, which could pass for another name.
func escapeInvisible(name string) string {
	hasHiddenSpace := strings.Trim(name, " ") != name || strings.Contains(name, "  ")
	if hasHiddenSpace || strings.ContainsFunc(name, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strings.ReplaceAll(strconv.Quote(name), "  ", ` \x20`)
	}
	return name
}

// directionPattern matches Unicode's embeddings, overrides and isolates, which reorder the text after them.
var directionPattern = regexp.MustCompile(`[\x{202a}-\x{202e}\x{2066}-\x{2069}]`)

// escapeDirection makes free text appear in the order in which it is stored.
func escapeDirection(text string) string {
	return directionPattern.ReplaceAllStringFunc(text, func(control string) string { return strings.Trim(strconv.QuoteToASCII(control), `"`) })
}

// formatGrantee returns the subject or the group of g. No subject can pass for a group, because its U+00A0 would be escaped.
func formatGrantee(g *pb.Grant) string {
	if isEveryoneGrant(g) {
		return "everyone\u00a0(all subjects)"
	}
	if g.GetGroup() != "" {
		return "group\u00a0" + escapeInvisible(g.GetGroup())
	}
	return escapeInvisible(g.GetSubject())
}

// listActions returns the actions of a grant or an entitlement, and a label for each of its action sets.
func listActions(source interface {
	GetActions() []string
	GetActionSets() []string
},
) []string {
	labels := slices.Clone(source.GetActions())
	if g, isGrant := source.(*pb.Grant); isGrant {
		labels = slices.DeleteFunc(labels, func(action string) bool { return slices.Contains(g.GetLostActions(), action) })
	}
	for _, name := range source.GetActionSets() {
		labels = append(labels, "set "+name)
	}
	return labels
}

// formatDuration omits trailing zero units, in a form that duration.Parse accepts.
func formatDuration(value *durationpb.Duration) string {
	text := value.AsDuration().String()
	for _, suffix := range []string{"m0s", "h0m"} {
		if strings.HasSuffix(text, suffix) {
			text = text[:len(text)-2]
		}
	}
	return text
}

func formatTime(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().Format(time.DateTime)
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

var commandPattern = regexp.MustCompile("`([^`]*)`")

// formatCommands escapes text, and marks what it has between backticks as code.
func formatCommands(text string) template.HTML {
	return template.HTML(commandPattern.ReplaceAllString(template.HTMLEscapeString(text), "<code>$1</code>"))
}

// formatName turns an identifier such as NOT_YET_VALID into words.
func formatName(identifier any) string {
	return strings.ToLower(strings.ReplaceAll(fmt.Sprint(identifier), "_", " "))
}

// timedRecord is a grant or a membership.
type timedRecord interface {
	GetRevokedIndex() uint64
	GetNotBefore() *timestamppb.Timestamp
	GetExpiresAt() *timestamppb.Timestamp
}

// GetGrantState returns a state as of p.Now, which is also a class in the style sheet.
func (p *page) GetGrantState(g timedRecord) string {
	switch {
	case g.GetRevokedIndex() != 0:
		return "revoked"
	case !g.GetExpiresAt().AsTime().After(p.Now):
		return "expired"
	case p.allowsNothing(g):
		return "allows nothing"
	case g.GetNotBefore().AsTime().After(p.Now):
		return "scheduled"
	default:
		return "active"
	}
}

// IsRevocable reports whether g has not ended. The API decides whether the caller may revoke it.
func (p *page) IsRevocable(g *pb.Grant) bool {
	return g.GetRevokedIndex() == 0 && g.GetExpiresAt().AsTime().After(p.Now)
}

// IsInSection reports whether the first segment of the page's path, below [Path], is one of names.
func (p *page) IsInSection(names ...string) bool {
	section, _, _ := strings.Cut(strings.TrimPrefix(p.request.URL.Path, Path), "/")
	return slices.Contains(names, section)
}
