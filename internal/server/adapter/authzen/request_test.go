package authzen

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/adapter"
	"polaris.example/grantd/internal/server/codec"
)

// FuzzMapRequest requires that a body yields either an error that can be sent, or
// queries in which the resource's ID has added exactly one segment to its type.
func FuzzMapRequest(f *testing.F) {
	f.Add([]byte(`{"subject":{"type":"a:b","id":"c"},"action":{"name":"read"},"evaluations":[{"resource":{"type":"d/..","id":"../**"}},{}]}`))
	f.Add([]byte("{\"subject\":\"\xff\"}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var body batchRequest
		if err := body.decodeJSON(data); err != nil {
			failure := apierror.From(err)
			if _, err := (codec.JSON{}).Append(nil, failure.ToProto()); err != nil || !adapter.IsInvalidQuery(failure) {
				t.Fatalf("got %v with the encoding error %v; expected INVALID_ARGUMENT", failure, err)
			}
			return
		}
		for _, item := range body.Evaluations {
			query, err := noDefaults.overrideEntities(body.evaluation).overrideEntities(item).getQuery()
			if err == nil && item.Resource != nil && strings.Count(query.Resource, "/") != strings.Count(item.Resource.Type, "/")+1 {
				t.Fatalf("%+v became %q", *item.Resource, query.Resource)
			}
		}
	})
}

func TestOversizedEntityIsRefusedBeforeItIsMapped(t *testing.T) {
	long := &entity{Type: strings.Repeat("/", 1<<20), ID: "a"}
	for _, err := range []*apierror.Error{mapEntity("resource", long, formatResource).err, requireType("resource", long)} {
		if !adapter.IsInvalidQuery(err) {
			t.Errorf("got %v, expected the refusal of an invalid query", err)
		}
	}
}
