// Package api holds what is generated from the public schema: the Go types in
// grantdv1, and the OpenAPI document.
package api

import _ "embed"

// OpenAPIDocument describes the JSON API in OpenAPI 3.1.
//
//go:embed openapi.json
var OpenAPIDocument string
