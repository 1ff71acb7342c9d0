package main

import (
	"encoding/json"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
)

// api is what the templates get.
type api struct {
	// Types has the messages and enumerations by their name in the document.
	Types   map[string]*schema
	Methods []method
}

// schema is the part of JSON Schema that the document uses.
type schema struct {
	Reference                    string `json:"$ref"`
	Type                         any
	Format, Pattern, Description string
	Enum, Required               []string
	Properties                   map[string]*schema
	Items, AdditionalProperties  *schema

	// These are set for the values of api.Types.
	Name        string `json:"-"`
	IsInRequest bool   `json:"-"`
}

// UnmarshalJSON also accepts the schema "true", which admits any value.
func (s *schema) UnmarshalJSON(content []byte) error {
	if string(content) == "true" {
		s.Type = "any"
		return nil
	}
	type plainSchema schema
	return json.Unmarshal(content, (*plainSchema)(s))
}

// IsRequired reports whether every value of s has the property fieldName.
func (s *schema) IsRequired(fieldName string) bool { return slices.Contains(s.Required, fieldName) }

type method struct {
	// Name is in snake case.
	Name, Path, Description string
	Request, Response       *schema
	// Kind tells the client how to time and retry the call. It is "check", "read", "write" or "batch".
	Kind string
	// IteratorName is empty unless the method has pages. The iterator yields
	// the elements of the field ItemField, or the pages themselves if that is empty.
	IteratorName, ItemField string
	Item                    *schema
}

type body struct {
	Content map[string]struct{ Schema *schema }
}

func (b body) getSchema() *schema { return b.Content["application/json"].Schema }

func loadAPI(documentPath string) (*api, error) {
	content, err := os.ReadFile(documentPath)
	if err != nil {
		return nil, err
	}
	var document struct {
		Components struct{ Schemas map[string]*schema }
		Paths      map[string]struct {
			Post struct {
				Description string
				RequestBody body
				Responses   map[string]body
			}
		}
	}
	if err := json.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	a := &api{Types: document.Components.Schemas}
	for name, named := range a.Types {
		named.Name = getTypeName(name)
	}
	for _, urlPath := range slices.Sorted(maps.Keys(document.Paths)) {
		post := document.Paths[urlPath].Post
		a.addMethod(urlPath, post.Description, post.RequestBody.getSchema(), post.Responses["200"].getSchema())
	}
	return a, nil
}

// getTypeName accepts a name or a reference. Each of the languages has its own type Error.
func getTypeName(reference string) string {
	if name := strings.ReplaceAll(path.Base(reference), ".", ""); name != "Error" {
		return name
	}
	return "ErrorDetail"
}

func (a *api) addMethod(urlPath, description string, request, response *schema) {
	a.markRequestTypes(request)
	m := method{
		Name: strings.ReplaceAll(path.Base(urlPath), "-", "_"), Path: urlPath, Description: description, Kind: "read",
		Request: a.Types[path.Base(request.Reference)], Response: a.Types[path.Base(response.Reference)],
	}
	switch {
	case m.Name == "check" || m.Name == "batch_check":
		m.Kind = "check"
	case m.Name == "batch_write":
		m.Kind = "batch"
	case m.Response.Name == "WriteResult":
		m.Kind = "write"
	}
	if m.Request.Properties["page_token"] != nil && m.Response.Properties["next_page_token"] != nil {
		_, noun, _ := strings.Cut(m.Name, "_")
		m.IteratorName, m.Item = "iterate_"+noun+"_pages", response
		for name, field := range m.Response.Properties {
			if field.Items != nil && strings.HasSuffix(m.Name, "_"+name) {
				m.IteratorName, m.ItemField, m.Item = "iterate_"+noun, name, field.Items
			}
		}
	}
	a.Methods = append(a.Methods, m)
}

// markRequestTypes sets IsInRequest in each named type that s contains.
func (a *api) markRequestTypes(s *schema) {
	if s == nil {
		return
	}
	a.markRequestTypes(s.Items)
	a.markRequestTypes(s.AdditionalProperties)
	if named := a.Types[path.Base(s.Reference)]; named != nil && !named.IsInRequest {
		named.IsInRequest = true
		for _, field := range named.Properties {
			a.markRequestTypes(field)
		}
	}
}
