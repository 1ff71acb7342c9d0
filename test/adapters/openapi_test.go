package adapters

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestOpenAPIDocumentMatchesSchemaAndRoutes(t *testing.T) {
	f := newSharedFixture(t)
	var document struct {
		Paths map[string]struct {
			Post struct{ OperationID string }
		}
		Components struct {
			Schemas map[string]struct{ Properties map[string]any }
		}
	}
	harness.RequireNoError(
		t,
		json.Unmarshal([]byte(sendRequest(t, f.httpClient, http.MethodGet, f.node.HTTPURL, "/openapi.json", "").body), &document),
	)
	var documented, declared []string
	for path, item := range document.Paths {
		documented = append(documented, item.Post.OperationID)
		// A malformed body reaches the method's decoder without running the method.
		requireSubstring(t, f.requirePost(path, "{", http.StatusBadRequest).body, "malformed JSON")
	}
	const hint = "; run: cd tools && go tool buf generate"
	protoregistry.GlobalFiles.RangeFilesByPackage("grantd.v1", func(file protoreflect.FileDescriptor) bool {
		for _, service := range listDescriptors(file.Services()) {
			if service.Name() == "BackupService" {
				continue // It has no JSON form.
			}
			for _, method := range listDescriptors(service.Methods()) {
				if !method.IsStreamingClient() && !method.IsStreamingServer() {
					declared = append(declared, string(method.Name()))
				}
			}
		}
		for _, message := range listDescriptors(file.Messages()) {
			if schema, found := document.Components.Schemas[string(message.Name())]; found {
				var fields []string
				for _, field := range listDescriptors(message.Fields()) {
					fields = append(fields, field.TextName())
				}
				testutil.RequireEqual(
					t,
					"fields of "+string(message.Name())+hint,
					joinSorted(slices.Collect(maps.Keys(schema.Properties))),
					joinSorted(fields),
				)
			}
		}
		return true
	})
	testutil.RequireEqual(t, "methods"+hint, joinSorted(documented), joinSorted(declared))
}

func listDescriptors[T any](list interface {
	Len() int
	Get(int) T
},
) []T {
	descriptors := make([]T, list.Len())
	for index := range descriptors {
		descriptors[index] = list.Get(index)
	}
	return descriptors
}

func joinSorted(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), " ") }
