package authzen

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/mapping"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/httpapi"
)

const (
	searchPath = "/access/v1/search/"
	// maxPageLimit is the API's largest page_size. A caller's limit is only an upper bound.
	maxPageLimit = 1000
)

type searchRequest struct {
	evaluation
	Page struct {
		Token string `json:"token"`
		Limit uint32 `json:"limit"`
	} `json:"page"`
}

type searchResponse struct {
	Page struct {
		NextToken string `json:"next_token"`
	} `json:"page"`
	// Context has the access that no list of entities can express.
	Context struct {
		Patterns   []string `json:"patterns,omitzero"`
		AllActions bool     `json:"all_actions,omitzero"`
		// Everyone reports a grant to all subjects. Required groups and deny rules can still restrict it.
		Everyone bool `json:"everyone,omitzero"`
		// These are what deny rules exclude from Patterns and from AllActions.
		DeniedPatterns []string `json:"denied_patterns,omitzero"`
		DeniedActions  []string `json:"denied_actions,omitzero"`
	} `json:"context,omitzero"`
	Results []any `json:"results"`
}

// search is one call of a search endpoint.
type search struct {
	permissions pb.PermissionServiceClient
	request     searchRequest
	mapped      mappedEvaluation
	response    searchResponse
}

// searchesByEntity has, for the last segment of each search endpoint, the function that fills the response.
var searchesByEntity = map[string]func(*search, context.Context) error{
	"subject": (*search).findSubjects, "resource": (*search).findResources, "action": (*search).findActions,
}

func (h handler) newSearchHandler(findResults func(*search, context.Context) error) func(http.ResponseWriter, *http.Request) error {
	return func(writer http.ResponseWriter, request *http.Request) error {
		s := search{permissions: pb.NewPermissionServiceClient(h.api.API.NewLocalConnection(authn.GetCaller(request.Context())))}
		if err := decodeRequest(request, &s.request); err != nil {
			return err
		}
		s.mapped, s.request.Page.Limit = noDefaults.overrideEntities(
			s.request.evaluation,
		), min(
			cmp.Or(s.request.Page.Limit, maxPageLimit),
			maxPageLimit,
		)
		if s.mapped.contextError != nil {
			return s.mapped.contextError
		}
		if err := findResults(&s, request.Context()); err != nil {
			return err
		}
		return httpapi.WriteJSON(writer, &s.response)
	}
}

// requireType checks the entity that is searched for, whose id is ignored.
func requireType(name string, e *entity) *apierror.Error {
	if e == nil || e.Type == "" {
		return apierror.NewInvalid(name, "requires a type that is not empty")
	}
	return mapping.ValidateLength(name, e.Type)
}

func (s *search) findSubjects(ctx context.Context) error {
	if err := cmp.Or(requireType("subject", s.request.Subject), s.mapped.action.err, s.mapped.resource.err); err != nil {
		return err
	}
	prefix := formatSubject(&entity{Type: s.request.Subject.Type})
	page, err := s.permissions.ListSubjects(ctx, &pb.ListSubjectsRequest{
		Resource: s.mapped.resource.value, Action: s.mapped.action.value, SubjectPrefix: prefix,
		PageSize: s.request.Page.Limit, PageToken: s.request.Page.Token,
		Context: s.mapped.checkContext.ToProto(),
	})
	for _, found := range page.GetSubjects() {
		if found.GetSubject() == model.EveryoneGroup {
			s.response.Context.Everyone = true
		} else if id := strings.TrimPrefix(found.GetSubject(), prefix); id != "" {
			s.response.Results = append(s.response.Results, entity{s.request.Subject.Type, id})
		}
	}
	s.response.Page.NextToken = page.GetNextPageToken()
	return err
}

// findResources lists the IDs that grants name. grantd does not know which others exist, so it returns wider patterns as such.
func (s *search) findResources(ctx context.Context) error {
	if err := cmp.Or(s.mapped.subject.err, s.mapped.action.err, requireType("resource", s.request.Resource)); err != nil {
		return err
	}
	prefix := formatResourceType(s.request.Resource.Type) + "/"
	page, err := s.permissions.ListResources(ctx, &pb.ListResourcesRequest{
		Subject: s.mapped.subject.value, Action: s.mapped.action.value, Within: prefix + model.AnySegment,
		PageSize: s.request.Page.Limit, PageToken: s.request.Page.Token,
		Context: s.mapped.checkContext.ToProto(),
	})
	idPosition, isListed := strings.Count(prefix, "/"), map[string]bool{}
	for _, found := range page.GetResources() {
		segments := strings.Split(found.GetResource(), "/")
		segment := segments[min(idPosition, len(segments)-1)]
		if segment == model.AllResources || segment == model.AnySegment && found.GetHasWildcards() {
			s.response.Context.Patterns = append(s.response.Context.Patterns, found.GetResource())
			for _, exclusion := range found.GetExclusions() {
				s.response.Context.DeniedPatterns = append(s.response.Context.DeniedPatterns, exclusion.GetResource())
			}
		} else if id, isName := mapping.UnescapeSegment(segment); isName && !isListed[id] && !isExcluded(found, prefix+segment) {
			isListed[id], s.response.Results = true, append(s.response.Results, entity{s.request.Resource.Type, id})
		}
	}
	s.response.Page.NextToken = page.GetNextPageToken()
	return err
}

// isExcluded reports whether a deny rule overrides found on path.
func isExcluded(found *pb.Access, path string) bool {
	return slices.ContainsFunc(found.GetExclusions(), func(exclusion *pb.Exclusion) bool {
		return model.NewPattern(exclusion.GetResource()).Covers(model.Pattern{Text: path})
	})
}

func (s *search) findActions(ctx context.Context) error {
	if err := cmp.Or(s.mapped.subject.err, s.mapped.resource.err); err != nil {
		return err
	}
	page, err := s.permissions.ListActions(ctx, &pb.ListActionsRequest{
		Subject: s.mapped.subject.value, Resource: s.mapped.resource.value, PageSize: s.request.Page.Limit, PageToken: s.request.Page.Token,
		Context: s.mapped.checkContext.ToProto(),
	})
	s.response.Context.DeniedActions = page.GetDeniedActions()
	for _, name := range page.GetActions() {
		if name == model.AllActions {
			s.response.Context.AllActions = true
		} else {
			s.response.Results = append(s.response.Results, action{name})
		}
	}
	s.response.Page.NextToken = page.GetNextPageToken()
	return err
}
