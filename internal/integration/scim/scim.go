// Package scim serves SCIM 2.0 (RFC 7644), through which an identity provider keeps stored groups current
// and suspends the subjects that it offboards. It keeps no state, and calls the API as Subject.
package scim

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

const (
	// Path starts the path of every request.
	Path = "/scim/v2/"
	// Subject is the caller of every write. It needs the provisioner role.
	Subject = "service:scim"
	// RequestTimeout bounds the API calls of one request.
	RequestTimeout = time.Minute

	minTokenBytes = 32
	maxBodyBytes  = 4 << 20
)

// object is a JSON object.
type object = map[string]any

// Options configures the handler.
type Options struct {
	// Tokens are the bearer tokens that the provider may present.
	Tokens []string
	// A user's subject is SubjectPrefix followed by its userName or, with UsesExternalID, its externalId.
	SubjectPrefix  string
	UsesExternalID bool
	// GetArrivalIndex returns, without waiting, a lower bound of the log index at the arrival of a request that is read now.
	GetArrivalIndex func() uint64
}

// response has no content if body is nil.
type response struct {
	status int
	body   object
}

// endpoint maps each HTTP method of one path to its implementation.
type endpoint map[string]func(*http.Request) (response, error)

type handler struct {
	// tokenHashes has digests, so the duration of a lookup reveals nothing of a token.
	tokenHashes map[[sha256.Size]byte]bool
	// endpoints has lowercase paths below Path. In them, "*" stands for an ID.
	endpoints  map[string]endpoint
	bodyBudget bodyBudget
}

// NewHandler returns the handler for the paths under Path. connect returns a connection to the API for a caller.
func NewHandler(connect func(*wire.Caller) grpc.ClientConnInterface, options Options) (http.Handler, error) {
	if len(options.Tokens) == 0 {
		return nil, errors.New("there is no token; create one with `openssl rand -hex 32`")
	}
	h := &handler{tokenHashes: map[[sha256.Size]byte]bool{}, bodyBudget: newBodyBudget()}
	for _, token := range options.Tokens {
		if len(token) < minTokenBytes {
			return nil, fmt.Errorf("a token has %d characters, expected at least %d", len(token), minTokenBytes)
		}
		h.tokenHashes[sha256.Sum256([]byte(token))] = true
	}
	api := newAPIClient(connect(&wire.Caller{Subject: Subject, NotAfterUnixNanos: math.MaxInt64}), options)
	users := collection{resourceTypes[pb.DirectoryEntry_USER], api, userStore{api, options}}
	groups := collection{resourceTypes[pb.DirectoryEntry_GROUP], api, groupStore{api}}
	h.endpoints = newDiscoveryEndpoints()
	h.endpoints[""] = endpoint{http.MethodGet: searchScope{users, groups}.searchByQuery}
	h.endpoints[searchPath] = endpoint{http.MethodPost: searchScope{users, groups}.searchByBody}
	for _, c := range []collection{users, groups} {
		path := strings.ToLower(c.path)
		h.endpoints[path] = endpoint{http.MethodGet: searchScope{c}.searchByQuery, http.MethodPost: c.createResource}
		h.endpoints[path+"/"+searchPath] = endpoint{http.MethodPost: searchScope{c}.searchByBody}
		h.endpoints[path+"/*"] = endpoint{
			http.MethodGet: c.getResource, http.MethodPut: c.replaceResource, http.MethodPatch: c.patchResource, http.MethodDelete: c.deleteResource,
		}
	}
	return h, nil
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), RequestTimeout)
	defer cancel()
	request = request.WithContext(ctx)
	body := &budgetedBody{ReadCloser: http.MaxBytesReader(writer, request.Body, maxBodyBytes), ctx: ctx, budget: h.bodyBudget}
	defer body.releaseBudget()
	request.Body = body
	result, err := h.routeRequest(writer.Header(), request)
	if err != nil {
		result = newErrorResponse(err)
	}
	switch result.status {
	case http.StatusCreated:
		writer.Header().Set("Location", result.body["meta"].(metadata).Location)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "5")
	}
	writer.Header().Set("Content-Type", "application/scim+json")
	writer.WriteHeader(result.status)
	if result.body != nil {
		_ = json.NewEncoder(writer).Encode(result.body) // It fails only if the client is gone.
	}
}

func (h *handler) routeRequest(responseHeader http.Header, request *http.Request) (response, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || !h.tokenHashes[sha256.Sum256([]byte(strings.TrimSpace(token)))] {
		responseHeader.Set("WWW-Authenticate", "Bearer")
		responseHeader.Set("Connection", "close")
		return response{}, newError(http.StatusUnauthorized, "", "the Authorization header has no bearer token of scim.token_file")
	}
	path := strings.Trim(strings.TrimPrefix(request.URL.Path, Path), "/")
	methods, exists := h.endpoints[strings.ToLower(path)]
	if name, id, hasID := strings.Cut(path, "/"); hasID {
		request.SetPathValue("id", id)
		if !exists {
			methods, exists = h.endpoints[strings.ToLower(name)+"/*"]
		}
	}
	switch {
	case strings.EqualFold(path, "Me") || strings.EqualFold(path, "Bulk"):
		return response{}, newError(http.StatusNotImplemented, "", "the endpoint /%s is not supported", path)
	case !exists:
		return response{}, newError(http.StatusNotFound, "", "there is no such endpoint; the base URL ends with %s", Path)
	case methods[request.Method] == nil:
		allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
		responseHeader.Set("Allow", allowed)
		return response{}, newError(http.StatusMethodNotAllowed, "", "the method is %s, expected one of %s", request.Method, allowed)
	default:
		return methods[request.Method](request)
	}
}

// readBody keeps the digits of numbers, which some providers send as an externalId.
func readBody(request *http.Request) (body object, _ error) {
	decoder := json.NewDecoder(unicode.UTF8BOM.NewDecoder().Reader(request.Body))
	decoder.UseNumber()
	err := decoder.Decode(&body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newError(http.StatusRequestEntityTooLarge, "", "the body exceeds the limit of %d bytes", maxBodyBytes)
	}
	if errors.Is(err, errBodyBudget) {
		return nil, errBodyBudget
	}
	if err != nil {
		return nil, newBadRequest(invalidSyntax, "the body is not a JSON object: %v", err)
	}
	return body, nil
}

// getField returns nil for a missing field. RFC 7643 section 2.1 makes names case-insensitive.
func getField(fields object, name string) any {
	if value, exists := fields[name]; exists {
		return value
	}
	for key, value := range fields {
		if strings.EqualFold(key, name) {
			return value
		}
	}
	return nil
}
