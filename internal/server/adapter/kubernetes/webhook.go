// Package kubernetes serves the Kubernetes authorization webhook, and writes the
// API server's configuration for it.
//
// grantd only adds access, so the webhook answers a denial with "no opinion" and
// never overrides another authorizer. "Cannot decide" is an HTTP error, which the
// API server does not cache and does not treat as an allow.
package kubernetes

import (
	"fmt"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/mapping"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter"
	"polaris.example/grantd/internal/server/httpapi"
)

const (
	// pathPrefix precedes the cluster's name. The API server drops the query of a webhook's URL.
	pathPrefix           = "/v1/kubernetes/"
	reportOnlyPathPrefix = adapter.ReportOnlyPath + "/kubernetes/"
	resourceRoot         = "kubernetes/"
)

var (
	reviewType         = typeMeta{APIVersion: "authorization.k8s.io/v1", Kind: "SubjectAccessReview"}
	clusterNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
)

type typeMeta struct {
	APIVersion string `json:"apiVersion"`
	Kind       string `json:"kind"`
}

type reviewRequest struct {
	typeMeta
	Spec reviewSpec `json:"spec"`
}

// reviewSpec omits groups and selectors. Ignoring either can only deny more.
type reviewSpec struct {
	User        string              `json:"user"`
	Resource    *resourceAttributes `json:"resourceAttributes"`
	NonResource *pathAttributes     `json:"nonResourceAttributes"`
}

type resourceAttributes struct {
	Verb        string `json:"verb"`
	Namespace   string `json:"namespace"`
	Group       string `json:"group"`
	Resource    string `json:"resource"`
	Name        string `json:"name"`
	Subresource string `json:"subresource"`
}

type pathAttributes struct {
	Verb string `json:"verb"`
	Path string `json:"path"`
}

type reviewResponse struct {
	typeMeta
	Status reviewStatus `json:"status"`
}

type reviewStatus struct {
	Allowed bool `json:"allowed"`
	// Reason appears in the API server's audit log and in kubectl's error message.
	Reason string `json:"reason"`
}

type handler struct{ api *server.Server }

// Register adds the webhook to api.
func Register(api *server.Server) {
	api.HTTP.HandleHTTP(http.MethodPost, pathPrefix+httpapi.AnySegment, handler{api}.serveReview)
	api.HTTP.HandleHTTP(
		http.MethodPost,
		reportOnlyPathPrefix+httpapi.AnySegment,
		func(writer http.ResponseWriter, request *http.Request) error {
			return handler{api}.serveReview(writer, request.WithContext(adapter.WithReportOnly(request.Context())))
		},
	)
}

func (h handler) serveReview(writer http.ResponseWriter, request *http.Request) error {
	_, cluster := path.Split(request.URL.Path)
	if err := validateClusterName(cluster); err != nil {
		return err
	}
	var review reviewRequest
	if err := adapter.DecodeBody(request, &review); err != nil {
		return err
	}
	if review.typeMeta != reviewType {
		return apierror.NewInvalid("body", "is a %s of %s; expected a %s of %s",
			model.Quote(review.Kind), model.Quote(review.APIVersion), reviewType.Kind, reviewType.APIVersion)
	}
	var check protocol.Check
	query, err := mapReview(cluster, review.Spec)
	if err == nil {
		check, err = adapter.DecideQuery(request.Context(), h.api, query)
	}
	wider, hasWider := review.Spec.findWiderResource(cluster)
	if hasWider && err == nil && check.Decision.Reason != pb.Reason_ALLOWED && check.Decision.Reason != pb.Reason_DENIED_BY_RULE {
		query.Resource = wider
		whole, wholeError := adapter.DecideQuery(request.Context(), h.api, query)
		if wholeError != nil || whole.Decision.Reason == pb.Reason_ALLOWED || whole.Decision.Reason == pb.Reason_DENIED_BY_RULE {
			check, err = whole, wholeError
		}
	}
	response := reviewResponse{typeMeta: reviewType}
	switch {
	case adapter.IsInvalidQuery(err):
		response.Status.Reason = "grantd: " + err.Message
	case err != nil && adapter.IsReportOnly(request.Context()) && !adapter.IsSetupError(err):
		response.Status.Reason = "grantd: " + err.Reason
	case err != nil:
		return err
	default:
		response.Status = reviewStatus{Allowed: check.Decision.Reason == pb.Reason_ALLOWED, Reason: formatReason(&check)}
	}
	if adapter.IsReportOnly(request.Context()) {
		response.Status = reviewStatus{Reason: "report-only, not enforced: " + response.Status.Reason}
	}
	return httpapi.WriteJSON(writer, response)
}

// findWiderResource returns another resource whose grants permit the request: the object behind a name with a port,
// or the collection of a list or watch of one name, which the API server takes from a field selector.
func (s reviewSpec) findWiderResource(cluster string) (resource string, exists bool) {
	switch attributes := s.Resource; {
	case attributes == nil || attributes.Name == "" || s.validateLength() != nil:
		return "", false
	case getProxiedName(attributes) != attributes.Name:
		return mapResource(resourceRoot+cluster, withName(attributes, getProxiedName(attributes))), true
	default:
		isSelected := attributes.Subresource == "" && (attributes.Verb == "list" || attributes.Verb == "watch")
		return mapResource(resourceRoot+cluster, withName(attributes, "")), isSelected
	}
}

// formatReason names the action and the resource, so that a user knows what to request.
func formatReason(check *protocol.Check) string {
	reason := fmt.Sprintf("grantd: %s for %s on %s", check.Decision.Reason, check.Query.Action, check.Query.Resource)
	if grantID := adapter.FormatGrantID(check.Decision); grantID != "" {
		reason += " by " + grantID
	}
	return reason
}

func validateClusterName(name string) *apierror.Error {
	if !clusterNamePattern.MatchString(name) {
		return apierror.NewInvalid("cluster", "%s does not match %s", model.Quote(name), clusterNamePattern)
	}
	return nil
}

func mapReview(cluster string, spec reviewSpec) (model.Query, *apierror.Error) {
	root := resourceRoot + cluster
	switch {
	case (spec.Resource == nil) == (spec.NonResource == nil):
		return model.Query{}, apierror.NewInvalid("spec", "requires exactly one of resourceAttributes and nonResourceAttributes")
	case spec.validateLength() != nil:
		return model.Query{}, spec.validateLength()
	case spec.Resource != nil:
		query := model.Query{Subject: spec.User, Action: mapAction(spec.Resource), Resource: mapResource(root, spec.Resource)}
		failure, reach := model.ValidateQuery(query), mapReach(root, spec.Resource)
		reach.Resources = append(reach.Resources, mapEventsAlias(root, spec.Resource)...)
		if failure == nil && len(reach.Actions)+len(reach.Resources) > 0 {
			query.Context, failure = query.Context.WithReach(reach)
		}
		return query, failure
	default:
		// The API server has already decoded the path.
		resource, err := mapping.MapRequestTarget(root+"/paths", (&url.URL{Path: spec.NonResource.Path}).EscapedPath())
		return model.Query{Subject: spec.User, Action: spec.NonResource.Verb, Resource: resource}, err
	}
}

// validateLength takes a spec with exactly one kind of attributes.
func (s reviewSpec) validateLength() *apierror.Error {
	if a := s.Resource; a != nil {
		return mapping.ValidateLength("resourceAttributes", a.Verb, a.Namespace, a.Group, a.Resource, a.Name, a.Subresource)
	}
	return mapping.ValidateLength("nonResourceAttributes", s.NonResource.Path)
}

// mapResource returns root/{cluster|namespaces/NAMESPACE}/RESOURCE[.GROUP][/NAME[/SUBRESOURCE]].
func mapResource(root string, attributes *resourceAttributes) string {
	scope := root + "/cluster"
	if attributes.Namespace != "" {
		scope = mapping.JoinResource(root, "namespaces", attributes.Namespace)
	}
	// Dots in the resource are escaped, so the first dot always starts the group.
	collection := scope + "/" + strings.ReplaceAll(mapping.EscapeSegment(attributes.Resource), ".", "%2E")
	if attributes.Group != "" {
		collection += "." + mapping.EscapeSegment(attributes.Group)
	}
	switch {
	case attributes.Subresource != "":
		return mapping.JoinResource(collection, attributes.Name, attributes.Subresource)
	case attributes.Name != "":
		return mapping.JoinResource(collection, attributes.Name)
	default:
		return collection
	}
}
