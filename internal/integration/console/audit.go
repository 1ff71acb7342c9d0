package console

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
)

const (
	// formTimeLayout is the value of a datetime-local input.
	formTimeLayout   = "2006-01-02T15:04"
	maxDownloadCount = maxListCalls * maxListedCount
	// maxPreparationDuration is how long each of the maxListCalls of a page follows the empty pages of a preparing search.
	maxPreparationDuration = 500 * time.Millisecond
)

// auditSearch reads the pages of one query, and collects their gaps.
type auditSearch struct {
	page  *page
	query *pb.QueryAuditRequest
	gaps  []*pb.AuditGap
	// isPreparing is that of the last response.
	isPreparing bool
}

func (p *page) parseAuditSearch() (*auditSearch, error) {
	startTime, startError := p.parseTimeField("start_time")
	endTime, endError := p.parseTimeField("end_time")
	if startTime != nil && endTime != nil && !endTime.AsTime().After(startTime.AsTime()) {
		endError = apierror.NewInvalid("end_time", "is %s, expected a time after the start %s", formatTime(endTime), formatTime(startTime))
	}
	hasSubject := p.GetField("subject") != "" || !p.GetAuthority().IsAuditor
	if authority := p.GetAuthority(); authority.HasAuditorRole() && !authority.IsAuditor {
		hasSubject = p.GetField("subject") == p.Caller.GetSubject() // Its scopes do not cover what others inherit.
	}
	return &auditSearch{page: p, query: &pb.QueryAuditRequest{
		Subject: p.GetField("subject"), Resource: p.GetField("resource"), Group: p.GetField("group"), StartTime: startTime, EndTime: endTime,
		BreakGlassOnly: p.GetField("break_glass") != "", SecurityOnly: p.GetField("security") != "",
		IncludeInherited: hasSubject && p.GetField("direct") == "",
	}}, cmp.Or(startError, endError)
}

// parseTimeField reads a time in UTC, and returns nil for an empty field.
func (p *page) parseTimeField(name string) (*timestamppb.Timestamp, error) {
	text := p.GetField(name)
	if text == "" {
		return nil, nil
	}
	instant, err := time.Parse(formTimeLayout, text)
	if err != nil {
		return nil, apierror.NewInvalid(name, "%.64q is not a time such as %s", text, formTimeLayout)
	}
	return timestamppb.New(instant), nil
}

func (s *auditSearch) fetchPage(pageToken string, pageSize uint32) ([]*pb.AuditMatch, string, error) {
	s.query.PageToken, s.query.PageSize = pageToken, pageSize
	response, err := s.page.audit.QueryAudit(s.page.request.Context(), s.query)
	for deadline := time.Now().Add(maxPreparationDuration); response.GetIsPreparing() && time.Now().Before(deadline); {
		s.query.PageToken = response.GetNextPageToken()
		response, err = s.page.audit.QueryAudit(s.page.request.Context(), s.query)
	}
	s.isPreparing = response.GetIsPreparing()
	s.gaps = audit.AppendGaps(s.gaps, response.GetGaps()...)
	return response.GetMatches(), response.GetNextPageToken(), err
}

func showAudit(p *page) error {
	search, err := p.parseAuditSearch()
	if err != nil {
		return p.renderResult("audit", nil, err)
	}
	matches, err := fetchTable(p, search.fetchPage)
	p.Omissions = append(p.Omissions, audit.DescribeOmissions(matches.Items, search.gaps)...)
	if search.isPreparing {
		p.Omissions = append(p.Omissions, "the search is still reading the membership history; choose Next to continue")
	}
	query := p.request.URL.Query()
	query.Del(positionField)
	return p.renderResult("audit", map[string]any{
		"Matches": matches, "IncludesInherited": search.query.GetIncludeInherited(), "DownloadURL": Path + "audit.csv?" + query.Encode(),
	}, err)
}

// downloadAudit sends the results of a search as CSV. Rows with the operation "incomplete" say what it lacks.
func downloadAudit(p *page) error {
	search, err := p.parseAuditSearch()
	if err != nil {
		return err
	}
	matches, err := fetchList("", maxDownloadCount, search.fetchPage)
	if err != nil {
		return err
	}
	rows := [][]string{{"time", "index", "caller", "operation", "outcome", "subject", "resource", "actions", "details", "reason"}}
	for _, match := range matches.Items {
		var details []string
		for _, detail := range listEventDetails(match) {
			details = append(details, detail.Label+": "+strconv.Quote(detail.Value))
		}
		for _, change := range listChanges(match) {
			rows = append(rows, escapeFormulas(
				match.GetTimeFloor().AsTime().Format(time.RFC3339Nano), fmt.Sprint(match.GetIndex()), match.GetCaller().GetSubject(),
				match.GetOperation(), formatOutcome(match), change.GetSubject(), change.GetResource(), joinList(listActions(change)),
				strings.Join(details, "; "), match.GetReason()))
		}
	}
	omissions := slices.Concat(p.Omissions, audit.DescribeOmissions(matches.Items, search.gaps))
	if query := search.query; query.GetSubject() != "" && !query.GetIncludeInherited() && p.GetField("direct") == "" {
		omissions = append(omissions, "changes that reach the subject through a group are omitted")
	}
	if query := search.query; (query.GetSubject() != "" || query.GetIncludeInherited()) && p.records.mayHaveEveryoneEvents(query) {
		omissions = append(omissions, "changes of grants to everyone are omitted; an auditor finds them under the group *")
	}
	if matches.NextPageToken != "" {
		omissions = append(omissions, fmt.Sprintf("the search stopped after %d events; narrow its time range", len(matches.Items)))
	}
	for _, omission := range omissions {
		rows = append(rows, escapeFormulas("", "", "", "incomplete", "", "", "", "", "", omission))
	}
	p.writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	p.writer.Header().Set("Content-Disposition", `attachment; filename="grantd-audit.csv"`)
	_ = csv.NewWriter(p.writer).WriteAll(rows) // A failure means that the browser is gone.
	return nil
}

// formulaPattern matches the start of a formula in a cell, also after a semicolon, which is the separator in some locales.
var formulaPattern = regexp.MustCompile(`(^|;)([\s"]*[-+=@])`)

// escapeFormulas inserts an apostrophe wherever a spreadsheet would start to evaluate a cell.
func escapeFormulas(cells ...string) []string {
	for index, cell := range cells {
		cells[index] = formulaPattern.ReplaceAllString(cell, "$1'$2")
	}
	return cells
}
