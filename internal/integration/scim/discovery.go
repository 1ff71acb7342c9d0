package scim

import (
	"maps"
	"net/http"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const (
	coreSchemaPrefix    = "urn:ietf:params:scim:schemas:core:2.0:"
	messageSchemaPrefix = "urn:ietf:params:scim:api:messages:2.0:"
)

type resourceType struct {
	kind pb.DirectoryEntry_Kind
	// nameAttribute is stored as the entry's name.
	name, path, nameAttribute string
}

var (
	entryKinds    = []pb.DirectoryEntry_Kind{pb.DirectoryEntry_USER, pb.DirectoryEntry_GROUP}
	resourceTypes = map[pb.DirectoryEntry_Kind]resourceType{
		pb.DirectoryEntry_USER:  {pb.DirectoryEntry_USER, "User", "Users", "userName"},
		pb.DirectoryEntry_GROUP: {pb.DirectoryEntry_GROUP, "Group", "Groups", "displayName"},
	}
)

func (t resourceType) getSchema() string { return coreSchemaPrefix + t.name }

// splitPath returns the attribute in lowercase, and any filter or sub-attribute after it.
// An attribute of an extension keeps the start of its URN, so it equals none of the core schema.
func (t resourceType) splitPath(path string) (attribute, suffix string) {
	path = strings.TrimSpace(path)
	if prefix := t.getSchema() + ":"; len(path) > len(prefix) && strings.EqualFold(path[:len(prefix)], prefix) {
		path = path[len(prefix):]
	}
	if index := strings.IndexAny(path, "[."); index >= 0 {
		path, suffix = path[:index], path[index:]
	}
	return strings.ToLower(strings.TrimSpace(path)), suffix
}

func newDiscoveryEndpoints() map[string]endpoint {
	schemas := endpoint{http.MethodGet: newDescriptionHandler(describeSchema)}
	types := endpoint{http.MethodGet: newDescriptionHandler(describeResourceType)}
	return map[string]endpoint{
		"schemas": schemas, "schemas/*": schemas, "resourcetypes": types, "resourcetypes/*": types,
		"serviceproviderconfig": {http.MethodGet: getServiceProviderConfig},
	}
}

func getServiceProviderConfig(request *http.Request) (response, error) {
	const typeName, supported = "ServiceProviderConfig", "supported"
	configuration := object{
		"patch":          object{supported: true},
		"filter":         object{supported: true, "maxResults": maxPageSize},
		"bulk":           object{supported: false, "maxOperations": 0, "maxPayloadSize": 0},
		"changePassword": object{supported: false},
		"sort":           object{supported: false},
		"etag":           object{supported: false},
		"authenticationSchemes": []object{
			{"type": "oauthbearertoken", "name": "Bearer token", "description": "A token of scim.token_file", "primary": true},
		},
	}
	return response{http.StatusOK, completeResource(configuration, typeName, "", getLocation(request, typeName))}, nil
}

// newDescriptionHandler serves the descriptions of all resource types, or the one whose id ends the path.
func newDescriptionHandler(describe func(*http.Request, resourceType) object) func(*http.Request) (response, error) {
	return func(request *http.Request) (response, error) {
		if getField(getQuery(request), "filter") != nil {
			return response{}, newError(http.StatusForbidden, "", "this endpoint takes no filter") // RFC 7644 section 4
		}
		id := request.PathValue("id")
		var descriptions []object
		for _, kind := range entryKinds {
			description := describe(request, resourceTypes[kind])
			if description["id"] == id {
				return response{http.StatusOK, description}, nil
			}
			descriptions = append(descriptions, description)
		}
		if id != "" {
			return response{}, newError(http.StatusNotFound, "", "there is no resource with the id %s", model.Quote(id))
		}
		return newListResponse(descriptions, 1, len(descriptions)), nil
	}
}

func describeResourceType(request *http.Request, t resourceType) object {
	description := object{"name": t.name, "endpoint": "/" + t.path, "schema": t.getSchema()}
	return completeResource(description, "ResourceType", t.name, getLocation(request, "ResourceTypes/"+t.name))
}

// describeSchema lists only the attributes that are stored.
func describeSchema(request *http.Request, t resourceType) object {
	const text, immutable = "string", "immutable"
	attributes := []object{describeAttribute(t.nameAttribute, text, "The unique name.", object{"required": true, "uniqueness": "server"})}
	if t.kind == pb.DirectoryEntry_USER {
		attributes = append(attributes, describeAttribute(activeAttribute, "boolean", "False suspends the user's subject.", nil))
	} else {
		memberTypes := []string{resourceTypes[pb.DirectoryEntry_USER].name, t.name}
		parts := []object{
			describeAttribute(valueAttribute, text, "The member's id.", object{mutability: immutable, "caseExact": true}),
			describeAttribute("$ref", "reference", "The member's URI.", object{mutability: immutable, "referenceTypes": memberTypes}),
			describeAttribute("type", text, "The member's resource type.", object{mutability: immutable, "canonicalValues": memberTypes}),
			describeAttribute("display", text, "The member's unique name.", object{mutability: "readOnly"}),
		}
		attributes = append(attributes,
			describeAttribute(membersAttribute, "complex", "The direct members.", object{"multiValued": true, "subAttributes": parts}))
	}
	description := object{"name": t.name, "description": "The attributes that grantd stores.", "attributes": attributes}
	return completeResource(description, "Schema", t.getSchema(), getLocation(request, "Schemas/"+t.getSchema()))
}

// describeAttribute gives an attribute the default characteristics of RFC 7643 section 2.2, except for overrides.
func describeAttribute(name, dataType, description string, overrides object) object {
	attribute := object{
		"name": name, "type": dataType, "description": description, "multiValued": false, "required": false,
		"caseExact": false, "mutability": "readWrite", "returned": "default", "uniqueness": "none",
	}
	maps.Copy(attribute, overrides)
	return attribute
}
