package authzen

import (
	"cmp"
	"encoding/json"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/mapping"
	"polaris.example/grantd/internal/server/adapter"
	"polaris.example/grantd/internal/server/codec"
)

// evaluation is one question, or the defaults of a batch. The properties of its entities are not decoded.
type evaluation struct {
	Subject  *entity         `json:"subject"`
	Action   *action         `json:"action"`
	Resource *entity         `json:"resource"`
	Context  json.RawMessage `json:"context"`
	// decodingError is set for an item of a batch that could not be decoded.
	decodingError *apierror.Error
}

type entity struct {
	Type string `json:"type"`
	ID   string `json:"id"`
}

type action struct {
	Name string `json:"name"`
}

type batchRequest struct {
	evaluation
	Evaluations []evaluation `json:"evaluations"`
	Options     struct {
		Semantic string `json:"evaluations_semantic"`
	} `json:"options"`
}

// decodeJSON fails only if body is malformed or has a fault outside the items, which each get their own decodingError.
func (b *batchRequest) decodeJSON(body []byte) error {
	err := adapter.DecodeJSON(body, b)
	if err == nil {
		return nil
	}
	var parts struct {
		Items        []jsontext.Value `json:"evaluations"`
		OtherMembers jsontext.Value   `json:",unknown"`
	}
	if adapter.DecodeJSON(body, &parts, jsontext.AllowInvalidUTF8(true)) != nil || len(parts.Items) > codec.MaxBatchItems {
		return err
	}
	*b = batchRequest{Evaluations: make([]evaluation, len(parts.Items))}
	for index, item := range parts.Items {
		if err := adapter.DecodeJSON(item, &b.Evaluations[index]); err != nil {
			b.Evaluations[index] = evaluation{decodingError: apierror.From(err)}
		}
	}
	if len(parts.OtherMembers) == 0 {
		return nil
	}
	return adapter.DecodeJSON(parts.OtherMembers, b)
}

// field is one field of a query, or the reason why an entity yields none.
type field struct {
	value string
	err   *apierror.Error
}

// mappedEvaluation is an evaluation in grantd's terms. A batch maps its defaults
// only once, so its cost does not grow with their size times the number of items.
type mappedEvaluation struct {
	subject, action, resource field
	checkContext              model.Context
	contextError              *apierror.Error
}

// noDefaults refuses each entity that an evaluation omits.
var noDefaults = mappedEvaluation{
	subject:  field{err: apierror.NewInvalid("subject", "is required")},
	action:   field{err: apierror.NewInvalid("action", "is required")},
	resource: field{err: apierror.NewInvalid("resource", "is required")},
}

// overrideEntities returns m with each entity that item has. An entity replaces its default as a whole.
func (m mappedEvaluation) overrideEntities(item evaluation) mappedEvaluation {
	if item.decodingError != nil {
		return mappedEvaluation{subject: field{err: item.decodingError}}
	}
	if item.Subject != nil {
		m.subject = mapEntity("subject", item.Subject, formatSubject)
	}
	if item.Action != nil {
		m.action = field{value: item.Action.Name}
	}
	if item.Resource != nil {
		m.resource = mapEntity("resource", item.Resource, formatResource)
	}
	if item.Context != nil && string(item.Context) != "null" {
		m.checkContext, m.contextError = model.ParseContext(item.Context)
	}
	return m
}

func (m mappedEvaluation) getQuery() (model.Query, *apierror.Error) {
	query := model.Query{Subject: m.subject.value, Action: m.action.value, Resource: m.resource.value, Context: m.checkContext}
	if err := cmp.Or(m.subject.err, m.action.err, m.resource.err, m.contextError); err != nil {
		return query, err
	}
	return query, model.ValidateQuery(query)
}

func mapEntity(name string, e *entity, format func(*entity) string) field {
	if e.Type == "" || e.ID == "" {
		return field{err: apierror.NewInvalid(name, "requires a type and an id that are not empty")}
	}
	if err := mapping.ValidateLength(name, e.Type, e.ID); err != nil {
		return field{err: err}
	}
	return field{value: format(e)}
}

// formatSubject returns "TYPE:ID". The first colon always ends the type.
func formatSubject(e *entity) string { return mapping.EscapeText(e.Type, ":") + ":" + e.ID }

// formatResource returns "TYPE/ID". The type may have several segments; the ID is always the last one.
func formatResource(e *entity) string { return mapping.JoinResource(formatResourceType(e.Type), e.ID) }

func formatResourceType(resourceType string) string {
	names := strings.Split(resourceType, "/")
	return mapping.JoinResource(mapping.EscapeSegment(names[0]), names[1:]...)
}
