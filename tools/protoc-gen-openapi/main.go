// Command protoc-gen-openapi writes api/openapi.json, the OpenAPI 3.1 description
// of the JSON API. It covers every unary method of the package grantd.v1.
//
// It is a protoc plugin because only a plugin sees the schema's comments, and it is
// this project's own because the paths come from a naming rule, not from annotations.
package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/types/pluginpb"
)

const (
	apiPackage = "grantd.v1"
	errorName  = apiPackage + ".Error"
	outputPath = "api/openapi.json"
)

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])`)

// object is a JSON object. Its members are written in sorted order.
type object = map[string]any

// grpcOnlyService has no JSON form.
const grpcOnlyService = "grantd.v1.BackupService"

func main() { protogen.Options{}.Run(generateDocument) }

func generateDocument(plugin *protogen.Plugin) error {
	plugin.SupportedFeatures = uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL)
	methods, errorMessage := findDeclarations(plugin.Files)
	if errorMessage == nil {
		return fmt.Errorf("the input does not declare %s", errorName)
	}
	schemas, paths := schemaSet{}, object{}
	// Requests come first: a message that can occur in one has no required fields.
	for _, method := range methods {
		schemas.addMessage(method.Input, inRequest)
	}
	for _, method := range methods {
		path := "/v1/" + strings.ToLower(wordBoundary.ReplaceAllString(method.GoName, "$1-$2"))
		paths[path] = object{"post": object{
			"operationId": method.GoName,
			"tags":        []string{method.Parent.GoName},
			"description": formatComment(method.Comments.Leading),
			"requestBody": object{"content": newContent(schemas.addMessage(method.Input, inRequest))},
			"responses": object{
				"200":     object{"description": "Success.", "content": newContent(schemas.addMessage(method.Output, inResponse))},
				"default": object{"$ref": "#/components/responses/Error"},
			},
		}}
	}
	encoder := json.NewEncoder(plugin.NewGeneratedFile(outputPath, ""))
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(object{
		"openapi":  "3.1.0",
		"info":     object{"title": "grantd", "version": "v1", "description": "Generated from proto/grantd/v1. Do not edit."},
		"paths":    paths,
		"security": []object{{"certificate": []string{}}, {"token": []string{}}},
		"components": object{
			"schemas": schemas,
			"responses": object{"Error": object{
				"description": "A refusal, or with status 503 a call that is safe to retry on another replica.",
				"content":     newContent(schemas.addMessage(errorMessage, inResponse)),
			}},
			"securitySchemes": object{
				"certificate": object{"type": "mutualTLS"},
				"token":       object{"type": "http", "scheme": "bearer", "bearerFormat": "JWT"},
			},
		},
	})
}

func findDeclarations(files []*protogen.File) (unaryMethods []*protogen.Method, errorMessage *protogen.Message) {
	for _, file := range files {
		if file.Desc.Package() != apiPackage {
			continue
		}
		for _, message := range file.Messages {
			if message.Desc.FullName() == errorName {
				errorMessage = message
			}
		}
		for _, service := range file.Services {
			if service.Desc.FullName() == grpcOnlyService {
				continue
			}
			for _, method := range service.Methods {
				if !method.Desc.IsStreamingClient() && !method.Desc.IsStreamingServer() {
					unaryMethods = append(unaryMethods, method)
				}
			}
		}
	}
	return unaryMethods, errorMessage
}

func newContent(schema object) object { return object{"application/json": object{"schema": schema}} }

func formatComment(comment protogen.Comments) string {
	return strings.Join(strings.Fields(string(comment)), " ")
}
