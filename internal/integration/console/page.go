package console

import (
	"bytes"
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// page is one request to the console. Templates use its exported fields and methods.
type page struct {
	writer       http.ResponseWriter
	request      *http.Request
	noticeCookie cookie
	// authority is set by GetAuthority.
	authority *authority
	// requestsByID saves reading a request again for each of its grants.
	requestsByID map[string]*pb.AccessRequest
	// isDeletedByGroup saves reading a group again for each entitlement that names it.
	isDeletedByGroup map[string]bool
	// refusalsByEntitlement has ListEntitlementsResponse.refusals of the entitlements that were read.
	refusalsByEntitlement map[string]string
	// actionSetsByName is the cache of fetchActionSet.
	actionSetsByName map[string]*pb.ActionSet
	// isReadableByGroup is the cache of CanOpenGroup.
	isReadableByGroup map[string]bool
	// isRequestableByEntitlement is the cache of CanRequest.
	isRequestableByEntitlement map[string]bool
	// doubtsHash is set by checkDoubts.
	doubtsHash string

	// Caller and CSRFToken are unset without a session.
	Caller    *wire.Caller
	CSRFToken string
	Status    *pb.GetStatusResponse
	// Now is the upper bound of cluster time, at which checks stop allowing a grant.
	// It is the time floor while the replica has no clock.
	Now time.Time
	// Failure is shown above the content.
	Failure *apierror.Error
	Notice  notice
	// Omissions say what the page lacks because of a limit.
	Omissions []string
	// Name and View are the template and its own data.
	Name string
	View any

	records      recordReader
	forms        formBuilder
	subjectViews subjectViewBuilder
	policies     policyReader
	restrictions *restrictionFinder

	permissions pb.PermissionServiceClient
	groups      pb.GroupServiceClient
	policy      pb.PolicyServiceClient
	elevation   pb.ElevationServiceClient
	audit       pb.AuditServiceClient
	admin       pb.AdminServiceClient
}

// newPage takes a nil writer for a page that only calls the API.
func newPage(writer http.ResponseWriter, request *http.Request) *page {
	p := &page{writer: writer, request: request}
	p.records, p.forms, p.subjectViews = recordReader{p}, formBuilder{p}, subjectViewBuilder{p}
	p.policies, p.restrictions = newPolicyReader(p.records), &restrictionFinder{page: p, restrictionsByGrantID: map[string]restriction{}}
	return p
}

// connectAPI also authenticates the caller, with a call that needs no quorum.
func (p *page) connectAPI(connection grpc.ClientConnInterface) (err error) {
	p.permissions, p.groups = pb.NewPermissionServiceClient(connection), pb.NewGroupServiceClient(connection)
	p.policy = pb.NewPolicyServiceClient(connection)
	p.elevation, p.audit = pb.NewElevationServiceClient(connection), pb.NewAuditServiceClient(connection)
	p.admin, p.requestsByID = pb.NewAdminServiceClient(connection), map[string]*pb.AccessRequest{}
	p.isDeletedByGroup, p.refusalsByEntitlement = map[string]bool{}, map[string]string{}
	p.isRequestableByEntitlement = map[string]bool{}
	p.Status, err = p.admin.GetStatus(p.request.Context(), &pb.GetStatusRequest{})
	p.Now = cmp.Or(p.Status.GetInterval().GetLatest(), p.Status.GetTimeFloor()).AsTime()
	return err
}

// renderTemplate buffers the page, so that a failed template does not send half of it.
func (p *page) renderTemplate(statusCode int, name string, view any) {
	p.Name, p.View = name, view
	if p.Caller != nil {
		p.consumeNotice()
	}
	var body bytes.Buffer
	if err := getTemplates()[name].Execute(&body, p); err != nil {
		http.Error(p.writer, err.Error(), http.StatusInternalServerError)
		return
	}
	p.writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	p.writer.WriteHeader(statusCode)
	_, _ = body.WriteTo(p.writer) // A failure means that the browser is gone.
}

// GetField returns a value of the submitted form or the query as it was typed, because names are matched exactly.
func (p *page) GetField(name string) string { return p.request.FormValue(name) }

// getTrimmedField is GetField for a value that is not a name.
func (p *page) getTrimmedField(name string) string {
	return strings.TrimSpace(normalizeLineBreaks(p.GetField(name)))
}

// normalizeLineBreaks undoes the conversion to CRLF with which a browser submits a textarea.
func normalizeLineBreaks(text string) string { return strings.ReplaceAll(text, "\r\n", "\n") }

// formatURL returns the URL of a page. parameters alternates between names and values, and empty values are omitted.
func formatURL(relativePath string, parameters ...string) string {
	query := url.Values{}
	for pair := range slices.Chunk(parameters, 2) {
		if pair[1] != "" {
			query.Set(pair[0], pair[1])
		}
	}
	return (&url.URL{Path: Path + relativePath, RawQuery: query.Encode()}).String()
}

// FormatFormURL is formatURL for a form that returns to this page.
func (p *page) FormatFormURL(relativePath string, parameters ...string) string {
	return formatURL(relativePath, append(parameters, nextField, p.request.URL.RequestURI())...)
}

func isNotFound(err error) bool { return err != nil && apierror.From(err).Reason == apierror.NotFound }

func isDenied(err error) bool {
	return err != nil && apierror.From(err).Reason == apierror.PermissionDenied
}

// tolerateLimit turns a LIMIT_EXCEEDED of the read of part into an omission, so that the rest of the page is shown.
func (p *page) tolerateLimit(part string, err error) error {
	if failure := apierror.From(err); failure != nil && failure.Reason == apierror.LimitExceeded {
		cause := strings.TrimPrefix(failure.Message, includeInheritedField+": ")
		p.Omissions = append(p.Omissions, part+" are not shown: "+cause)
		return nil
	}
	return err
}

// renderResult renders a page with err, if any, above its content. It returns an error that needs a new sign-in.
func (p *page) renderResult(name string, view any, err error) error {
	p.Failure = apierror.From(err)
	switch {
	case p.Failure == nil:
		p.renderTemplate(http.StatusOK, name, view)
	case p.Failure.Reason == apierror.Unauthenticated:
		return err
	default:
		p.renderTemplate(p.Failure.GetHTTPStatus(), name, view)
	}
	return nil
}

// recordReader reads records through the API, as the page's caller.
type recordReader struct{ *page }

// formBuilder fills a form with its inputs, and with the consequences of its write.
type formBuilder struct{ *page }

// subjectViewBuilder fills the sections of a subject's page.
type subjectViewBuilder struct{ *page }
