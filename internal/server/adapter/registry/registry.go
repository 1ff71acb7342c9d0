// Package registry lists the adapters that every server has.
package registry

import (
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"polaris.example/grantd/api"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter/authzen"
	"polaris.example/grantd/internal/server/adapter/kubernetes"
	"polaris.example/grantd/internal/server/adapter/proxy"
	"polaris.example/grantd/internal/server/httpapi"
)

// RegisterAdapters adds the protocols of other systems, and the OpenAPI document, to apiServer.
func RegisterAdapters(apiServer *server.Server) {
	authzen.Register(apiServer)
	kubernetes.Register(apiServer)
	proxy.Register(apiServer)
	apiServer.HTTP.HandleHTTP(http.MethodGet, "/openapi.json", func(writer http.ResponseWriter, _ *http.Request) error {
		return httpapi.WriteJSON(writer, jsontext.Value(api.OpenAPIDocument))
	})
}
