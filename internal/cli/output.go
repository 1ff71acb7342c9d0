package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/server/codec"
)

// tableFlushRowCount bounds the rows that a table buffers to align its columns.
const tableFlushRowCount = 1000

// printer writes a command's result as a table or as the API's JSON.
type printer struct {
	output io.Writer
	isJSON bool
}

// printResult prints message with --json, and otherwise the rows that addRows adds.
func (p printer) printResult(message proto.Message, addRows func(*table)) error {
	if p.isJSON {
		return p.printJSON(message)
	}
	t := p.newTable()
	addRows(t)
	return t.flushRows()
}

func (p printer) printJSON(message proto.Message) error {
	encoded, err := codec.JSON{}.Append(nil, message)
	if err == nil {
		_, err = fmt.Fprintf(p.output, "%s\n", encoded)
	}
	return err
}

// table aligns rows of text in columns.
type table struct {
	writer   *tabwriter.Writer
	rowCount int
	err      error
}

func (p printer) newTable() *table {
	return &table{writer: tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)}
}

// addRow adds a row, with "-" for an empty cell. A row without cells starts new columns.
func (t *table) addRow(cells ...string) {
	escaped := make([]string, len(cells))
	for i, cell := range cells {
		escaped[i] = cmp.Or(escapeText(cell), "-")
	}
	_, err := fmt.Fprintln(t.writer, strings.Join(escaped, "\t"))
	t.err = cmp.Or(t.err, err)
	if t.rowCount++; t.rowCount%tableFlushRowCount == 0 {
		t.err = t.flushRows()
	}
}

// addField adds a name and its value, unless the value is empty.
func (t *table) addField(name, value string) {
	if value != "" {
		t.addRow(name, value)
	}
}

func (t *table) flushRows() error { return cmp.Or(t.err, t.writer.Flush()) }

// escapeText replaces control, formatting and other unprintable characters with Go
// escape sequences, so that stored text cannot drive the terminal or forge a row.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func formatTimestamp(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return ""
	}
	return timestamp.AsTime().Format("2006-01-02T15:04:05.000Z07:00")
}

// formatIndex returns the empty string for 0, which is no log index.
func formatIndex(index uint64) string {
	if index == 0 {
		return ""
	}
	return strconv.FormatUint(index, 10)
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

// formatGrantee returns subject or, without one, group.
func formatGrantee(subject, group string) string {
	if subject == "" && group != "" {
		return "group " + group
	}
	return subject
}

func formatActions(actions, actionSets []string) string {
	for _, name := range actionSets {
		actions = append(slices.Clip(actions), "set "+name)
	}
	return strings.Join(actions, ",")
}

func formatGrantActions(grant *pb.Grant) string {
	actions := slices.Clone(grant.GetActions())
	for index, action := range actions {
		if slices.Contains(grant.GetLostActions(), action) {
			actions[index] += " (lost)"
		}
	}
	return formatActions(actions, grant.GetActionSets())
}

func (t *table) addGrantFields(grant *pb.Grant) {
	t.addField("Grant ID", grant.GetGrantId())
	t.addField("Subject", grant.GetSubject())
	t.addField("Group", grant.GetGroup())
	t.addField("Actions", formatGrantActions(grant))
	t.addField("Resource", grant.GetResource())
	t.addField("Condition", grant.GetCondition())
	t.addField("Inherited conditions", strings.Join(grant.GetInheritedConditions(), ","))
	t.addField("Not before", formatTimestamp(grant.GetNotBefore()))
	t.addField("Expires at", formatTimestamp(grant.GetExpiresAt()))
	t.addField("Parent", grant.GetParentGrantId())
	t.addField("Owner", grant.GetOwner())
	t.addField("Memberships", strings.Join(grant.GetMembershipIds(), ","))
	t.addField("Entitlement", grant.GetEntitlementId())
	t.addField("Request", grant.GetRequestId())
	t.addField("Delegation depth", fmt.Sprint(grant.GetDelegationDepth()))
	t.addField("Issuer", grant.GetIssuer())
	t.addField("Reason", grant.GetReason())
	t.addField("Created at index", formatIndex(grant.GetCreatedIndex()))
	t.addField("Revoked at index", formatIndex(grant.GetRevokedIndex()))
}

func (t *table) addGrantHeader() {
	t.addRow("GRANT ID", "SUBJECT", "ACTIONS", "RESOURCE", "EXPIRES AT", "REVOKED", "PARENT")
}

func (t *table) addGrantRow(grant *pb.Grant) {
	t.addRow(grant.GetGrantId(), formatGrantee(grant.GetSubject(), grant.GetGroup()),
		formatGrantActions(grant),
		grant.GetResource()+formatConditions(append([]string{grant.GetCondition()}, grant.GetInheritedConditions()...)...),
		formatTimestamp(grant.GetExpiresAt()), formatBool(grant.GetRevokedIndex() != 0), grant.GetParentGrantId())
}

// printValue is printResult for a value that is not a message of the API.
func (p printer) printValue(value any, addRows func(*table)) error {
	if p.isJSON {
		return json.NewEncoder(p.output).Encode(value)
	}
	return p.printResult(nil, addRows)
}
