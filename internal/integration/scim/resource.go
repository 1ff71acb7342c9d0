package scim

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"github.com/google/uuid"

	pb "polaris.example/grantd/api/grantdv1"
)

// store has the writes that differ between users and groups.
type store interface {
	createEntry(ctx context.Context, u *update) (*pb.DirectoryEntry, error)
	updateEntry(ctx context.Context, entry *pb.DirectoryEntry, u *update) (*pb.DirectoryEntry, error)
}

// collection serves the resources of one type.
type collection struct {
	resourceType
	api   apiClient
	store store
}

func newEntry(kind pb.DirectoryEntry_Kind) *pb.DirectoryEntry {
	return &pb.DirectoryEntry{Kind: kind, EntryId: uuid.NewString(), Active: true}
}

func (c collection) createResource(request *http.Request) (response, error) {
	// This precedes the body, whose transfer can be slow.
	arrival, err := c.api.getArrivalRange(request.Context())
	if err != nil {
		return response{}, err
	}
	body, err := readBody(request)
	if err != nil {
		return response{}, err
	}
	u := parseResource(c.resourceType, body)
	if u.failure != nil {
		return response{}, u.failure
	}
	u.arrival = arrival
	entry, err := c.store.createEntry(request.Context(), u)
	if err != nil {
		return response{}, err
	}
	return c.newResponse(http.StatusCreated, request, entry)
}

func (c collection) getResource(request *http.Request) (response, error) {
	entry, err := c.api.findEntry(request.Context(), c.kind, request.PathValue("id"))
	if err != nil {
		return response{}, err
	}
	return c.newResponse(http.StatusOK, request, entry)
}

// replaceResource keeps an omitted externalId and active. It removes omitted members, because some providers omit an empty list.
func (c collection) replaceResource(request *http.Request) (response, error) {
	entry, err := c.updateResource(request, func(t resourceType, body object) *update {
		u := parseResource(t, body)
		if u.name == nil && !u.replacesMembers {
			u.addFailure(invalidValue, "%s is required", t.nameAttribute)
		}
		u.replacesMembers = true
		return u
	})
	if err != nil {
		return response{}, err
	}
	return c.newResponse(http.StatusOK, request, entry)
}

func (c collection) patchResource(request *http.Request) (response, error) {
	entry, err := c.updateResource(request, parsePatch)
	// The status 204 spares listing the members. RFC 7644 section 3.5.2 permits it unless the request names attributes.
	if err != nil || c.kind == pb.DirectoryEntry_GROUP && getField(getQuery(request), "attributes") == nil {
		return response{status: http.StatusNoContent}, err
	}
	return c.newResponse(http.StatusOK, request, entry)
}

func (c collection) updateResource(request *http.Request, parseBody func(resourceType, object) *update) (*pb.DirectoryEntry, error) {
	// This precedes the body, whose transfer can be slow.
	arrival, err := c.api.getArrivalRange(request.Context())
	if err != nil {
		return nil, err
	}
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	entry, err := c.api.findEntry(request.Context(), c.kind, request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	u := parseBody(c.resourceType, body)
	u.arrival = arrival
	return c.store.updateEntry(request.Context(), entry, u)
}

func (c collection) deleteResource(request *http.Request) (response, error) {
	entry, err := c.api.findEntry(request.Context(), c.kind, request.PathValue("id"))
	if err != nil {
		return response{}, err
	}
	return response{status: http.StatusNoContent}, c.api.deprovisionEntry(request.Context(), entry, false)
}

func (c collection) newResponse(status int, request *http.Request, entry *pb.DirectoryEntry) (response, error) {
	resource, err := c.formatResource(request, c.newProjection(getQuery(request)), entry)
	return response{status, resource}, err
}

// getQuery returns the query parameters in the form of a search request's body.
func getQuery(request *http.Request) object {
	parameters := object{}
	for name, values := range request.URL.Query() {
		parameters[name] = strings.Join(values, ",")
	}
	return parameters
}

// newProjection returns whether the parameters attributes and excludedAttributes select an attribute. It does not divide one.
func (c collection) newProjection(parameters object) func(attribute string) bool {
	parseNames := func(parameter string, includesParts bool) map[string]bool {
		names := map[string]bool{}
		for _, element := range listElements(getField(parameters, parameter)) {
			paths, _ := element.(string)
			for path := range strings.SplitSeq(paths, ",") {
				if name, suffix := c.splitPath(path); name != "" && (suffix == "" || includesParts) {
					names[name] = true
				}
			}
		}
		return names
	}
	included, excluded := parseNames("attributes", true), parseNames("excludedAttributes", false)
	return func(attribute string) bool {
		attribute = strings.ToLower(attribute)
		return (len(included) == 0 || included[attribute]) && !excluded[attribute]
	}
}

func (c collection) formatResource(
	request *http.Request,
	isSelected func(attribute string) bool,
	entry *pb.DirectoryEntry,
) (object, error) {
	resource := object{c.nameAttribute: entry.Name}
	if entry.ExternalId != "" {
		resource["externalId"] = entry.ExternalId
	}
	if c.kind == pb.DirectoryEntry_USER {
		resource[activeAttribute] = entry.Active
	} else if isSelected(membersAttribute) {
		members, err := c.api.listMembers(request.Context(), entry)
		if err != nil {
			return nil, err
		}
		resource[membersAttribute] = formatMembers(request, members)
	}
	maps.DeleteFunc(resource, func(attribute string, _ any) bool { return !isSelected(attribute) })
	return completeResource(resource, c.name, entry.EntryId, getEntryLocation(request, entry)), nil
}

func formatMembers(request *http.Request, members []member) []object {
	elements := []object{}
	for _, m := range members {
		elements = append(elements, object{
			valueAttribute: m.EntryId, "display": m.Name, "type": resourceTypes[m.Kind].name, "$ref": getEntryLocation(request, m.DirectoryEntry),
		})
	}
	return elements
}

func getEntryLocation(request *http.Request, entry *pb.DirectoryEntry) string {
	return getLocation(request, resourceTypes[entry.Kind].path+"/"+entry.EntryId)
}

func getLocation(request *http.Request, path string) string {
	return (&url.URL{Scheme: "https", Host: request.Host, Path: Path + path}).String()
}

type metadata struct {
	ResourceType string `json:"resourceType"`
	Location     string `json:"location"`
}

// completeResource adds the attributes that every response has, and returns resource. id may be empty.
func completeResource(resource object, typeName, id, location string) object {
	resource["schemas"] = []string{coreSchemaPrefix + typeName}
	resource["meta"] = metadata{typeName, location}
	if id != "" {
		resource["id"] = id
	}
	return resource
}
