// Package authzen serves the OpenID AuthZEN Authorization API 1.0: evaluation,
// evaluations, search and discovery. Decisions depend on identifiers only.
package authzen

import (
	"context"
	"mime"
	"net/http"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/httpapi"
)

const (
	evaluationPath  = "/access/v1/evaluation"
	evaluationsPath = "/access/v1/evaluations"
	discoveryPath   = "/.well-known/authzen-configuration"
	// itemBytes is the memory of one evaluation of a batch with its result, whose request can be an empty object.
	itemBytes = 1 << 10
)

// isLastBySemantic holds, for each value of options.evaluations_semantic, whether a result ends the batch.
var isLastBySemantic = map[string]func(result) bool{
	"":                       func(result) bool { return false },
	"execute_all":            func(result) bool { return false },
	"deny_on_first_deny":     func(r result) bool { return !r.Decision },
	"permit_on_first_permit": func(r result) bool { return r.Decision },
}

type result struct {
	Decision bool          `json:"decision"`
	Context  resultContext `json:"context"`
}

// resultContext has either Error or the other fields.
type resultContext struct {
	Reason    string    `json:"reason,omitzero"`
	GrantID   string    `json:"grant_id,omitzero"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	Index     uint64    `json:"index,omitzero,string"`
	Error     itemError `json:"error,omitzero"`
}

type itemError struct {
	Status  int    `json:"status"`
	Message string `json:"message"`
}

type handler struct{ api *server.Server }

// Register adds the AuthZEN routes to api.
func Register(api *server.Server) {
	h := handler{api}
	api.HTTP.HandleHTTP(http.MethodPost, evaluationPath, h.serveEvaluation)
	api.HTTP.HandleHTTP(http.MethodPost, evaluationsPath, h.serveEvaluations)
	for entityName, findResults := range searchesByEntity {
		api.HTTP.HandleHTTP(http.MethodPost, searchPath+entityName, h.newSearchHandler(findResults))
	}
	api.HTTP.HandleDiscovery(discoveryPath, getMetadata)
}

// getMetadata uses the request's host, because a client must discard
// metadata whose identifier differs from the URL at which it was retrieved.
func getMetadata(request *http.Request) any {
	baseURL := "http://" + request.Host
	if authn.FindConnection(request.Context()).HasTLS() {
		baseURL = "https://" + request.Host
	}
	return map[string]string{
		"policy_decision_point":       baseURL,
		"access_evaluation_endpoint":  baseURL + evaluationPath,
		"access_evaluations_endpoint": baseURL + evaluationsPath,
		"search_subject_endpoint":     baseURL + searchPath + "subject",
		"search_resource_endpoint":    baseURL + searchPath + "resource",
		"search_action_endpoint":      baseURL + searchPath + "action",
	}
}

func (h handler) serveEvaluation(writer http.ResponseWriter, request *http.Request) error {
	var body evaluation
	if err := decodeRequest(request, &body); err != nil {
		return err
	}
	return h.answerEvaluation(request.Context(), writer, body)
}

func (h handler) answerEvaluation(ctx context.Context, writer http.ResponseWriter, body evaluation) error {
	query, err := noDefaults.overrideEntities(body).getQuery()
	if err != nil {
		return err
	}
	check, err := adapter.DecideQuery(ctx, h.api, query)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, newResult(&check))
}

func (h handler) serveEvaluations(writer http.ResponseWriter, request *http.Request) error {
	var body batchRequest
	if err := decodeRequestWith(request, body.decodeJSON); err != nil {
		return err
	}
	isLast, isKnown := isLastBySemantic[body.Options.Semantic]
	switch {
	case !isKnown:
		return apierror.NewInvalid("options.evaluations_semantic",
			"%s is not execute_all, deny_on_first_deny or permit_on_first_permit", model.Quote(body.Options.Semantic))
	case len(body.Evaluations) > codec.MaxBatchItems:
		return apierror.NewForField(apierror.LimitExceeded, "evaluations",
			"has %d items; the limit is %d items", len(body.Evaluations), codec.MaxBatchItems)
	case len(body.Evaluations) == 0:
		return h.answerEvaluation(request.Context(), writer, body.evaluation)
	}
	if err := admission.FindRequest(request.Context()).ReserveDerivedMemory(request.Context(), len(body.Evaluations)*itemBytes); err != nil {
		return err
	}
	results, err := h.decideBatch(request.Context(), &body)
	if err != nil {
		return err
	}
	if last := slices.IndexFunc(results, isLast); last >= 0 {
		results = results[:last+1]
	}
	return httpapi.WriteJSON(writer, map[string][]result{"evaluations": results})
}

// decideBatch answers an invalid item in its result. If the replica cannot
// decide, the whole call fails, so that the caller retries on another replica.
func (h handler) decideBatch(ctx context.Context, body *batchRequest) ([]result, *apierror.Error) {
	defaults := noDefaults.overrideEntities(body.evaluation)
	results := make([]result, len(body.Evaluations))
	checks := make([]protocol.Check, 0, len(results))
	for index, item := range body.Evaluations {
		if query, err := defaults.overrideEntities(item).getQuery(); err != nil {
			results[index].Context.Error = itemError{Status: err.GetHTTPStatus(), Message: err.Message}
		} else {
			checks = append(checks, protocol.Check{Query: query})
		}
	}
	if err := adapter.DecideChecks(ctx, h.api, checks); err != nil {
		return nil, err
	}
	for index := range results {
		if results[index].Context.Error.Status == 0 {
			results[index], checks = newResult(&checks[0]), checks[1:]
		}
	}
	return results, nil
}

func decodeRequest(request *http.Request, value any) error {
	return decodeRequestWith(request, func(body []byte) error { return adapter.DecodeJSON(body, value) })
}

func decodeRequestWith(request *http.Request, decode func(body []byte) error) error {
	contentType := request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != "application/json" {
		return apierror.NewInvalid("Content-Type", "%s is not application/json", model.Quote(contentType))
	}
	return adapter.DecodeBodyWith(request, decode)
}

func newResult(check *protocol.Check) result {
	decision := check.Decision
	details := resultContext{Reason: decision.Reason.String(), GrantID: adapter.FormatGrantID(decision), Index: check.Index}
	if details.GrantID != "" {
		details.ExpiresAt = decision.ExpiresAt.ToTime().UTC()
	}
	return result{Decision: decision.Reason == pb.Reason_ALLOWED, Context: details}
}
