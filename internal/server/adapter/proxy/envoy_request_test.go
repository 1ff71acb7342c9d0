package proxy

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	corepb "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
)

// encodeTestRequest returns a request with 15 headers, after change.
func encodeTestRequest(t testing.TB, change func(*authpb.AttributeContext)) []byte {
	request := &authpb.AttributeContext_HttpRequest{Method: "GET", Path: "/pages/1?a=b", Headers: map[string]string{"x-user": "alice"}}
	for index := range 14 {
		request.Headers[fmt.Sprint("x-header-", index)] = strings.Repeat("v", 40)
	}
	attributes := &authpb.AttributeContext{
		Source: &authpb.AttributeContext_Peer{Principal: "bob"}, Request: &authpb.AttributeContext_Request{Http: request},
		ContextExtensions: map[string]string{resourcePrefixSetting: "wiki", subjectPrefixSetting: "user:", subjectHeaderSetting: "X-User"},
	}
	change(attributes)
	data, err := proto.Marshal(&authpb.CheckRequest{Attributes: attributes})
	testutil.RequireNoError(t, err)
	return data
}

// readWithLibrary is the reference for parseCheckRequest.
func readWithLibrary(data []byte) (proxiedRequest, error) {
	message := &authpb.CheckRequest{}
	if err := proto.Unmarshal(data, message); err != nil {
		return proxiedRequest{}, err
	}
	settings, request := message.GetAttributes().GetContextExtensions(), message.GetAttributes().GetRequest().GetHttp()
	valuesByName := map[string][]string{}
	for _, header := range request.GetHeaderMap().GetHeaders() {
		valuesByName[header.Key] = append(valuesByName[header.Key], string(header.RawValue))
	}
	var rawTarget string
	if strings.Contains(request.GetPath(), replacedByte) {
		rawTarget = cmp.Or(valuesByName[":path"]...)
	}
	for name, joined := range request.GetHeaders() {
		valuesByName[name] = strings.Split(joined, ",")
	}
	identities := []string{message.GetAttributes().GetSource().GetPrincipal()}
	if name, isSet := settings[subjectHeaderSetting]; isSet {
		identities = valuesByName[strings.ToLower(name)]
	}
	checkContext, contextError := mapContext(settings[contextHeadersSetting],
		func(name string) []string { return valuesByName[strings.ToLower(name)] })
	return proxiedRequest{
		settings[resourcePrefixSetting],
		settings[subjectPrefixSetting],
		identities,
		request.GetMethod(),
		request.GetPath(),
		rawTarget,
		checkContext,
		contextError,
		settings[modeSetting],
	}, nil
}

func FuzzParseCheckRequest(f *testing.F) {
	typical := encodeTestRequest(f, func(*authpb.AttributeContext) {})
	withPrincipal := encodeTestRequest(f, func(a *authpb.AttributeContext) { a.ContextExtensions, a.Request.Http.Path = nil, "/other" })
	withRawHeaders := encodeTestRequest(f, func(a *authpb.AttributeContext) {
		headers := []*corepb.HeaderValue{{Key: "x-user", RawValue: []byte("a,b")}, {Key: "x-user", RawValue: []byte("\xff")}}
		a.Request.Http.Headers, a.Request.Http.HeaderMap = nil, &corepb.HeaderMap{Headers: headers}
	})
	for _, seed := range [][]byte{
		nil, typical, withPrincipal, withRawHeaders, typical[:100],
		slices.Concat(typical, withPrincipal), bytes.Replace(typical, []byte("vv"), []byte("v\xff"), 1),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		actual, actualError := parseCheckRequest(data)
		expected, expectedError := readWithLibrary(data)
		if actualError != nil && strings.Contains(actualError.Error(), "limit") {
			return
		}
		if !reflect.DeepEqual(actual, expected) || (actualError == nil) != (expectedError == nil) {
			t.Fatalf("parseCheckRequest = %+v, %v; expected %+v, %v", actual, actualError, expected, expectedError)
		}
	})
}

func TestNestedAndWideRequestsAreNotDecoded(t *testing.T) {
	encodeMetadata := func(value string) []byte {
		metadata := &structpb.Struct{}
		testutil.RequireNoError(t, metadata.UnmarshalJSON([]byte(`{"a":`+value+"}")))
		return encodeTestRequest(t, func(a *authpb.AttributeContext) {
			a.MetadataContext = &corepb.Metadata{FilterMetadata: map[string]*structpb.Struct{"jwt": metadata}}
		})
	}
	nestLists := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	wide := encodeMetadata("[" + strings.Repeat("null,", 20_000) + "null]")
	for name, test := range map[string]struct {
		data       []byte
		isAccepted bool
	}{
		"40 nested lists":    {encodeMetadata(nestLists(40)), true},
		"4,000 nested lists": {encodeMetadata(nestLists(4000)), false},
		"a long list":        {wide, true},
		"merged long lists":  {slices.Concat(wide, wide), false},
		"nested groups":      {slices.Concat(bytes.Repeat([]byte{15<<3 | 3}, 5000), bytes.Repeat([]byte{15<<3 | 4}, 5000)), false},
	} {
		var err error
		allocationCount := testing.AllocsPerRun(2, func() { _, err = parseCheckRequest(test.data) })
		if (err == nil) != test.isAccepted || allocationCount > 30 {
			t.Errorf("%s: got %v after %v allocations, expected isAccepted = %v after at most 30", name, err, allocationCount, test.isAccepted)
		}
	}
}

func BenchmarkEnvoyCodec(b *testing.B) {
	data, service := encodeTestRequest(b, func(*authpb.AttributeContext) {}), &envoyService{}
	storage, response := make([]protocol.Check, 0, 1), make([]byte, 0, 256)
	decision := model.Decision{Reason: pb.Reason_ALLOWED, GrantID: model.NewID(5, 0, [16]byte{})}
	b.ReportAllocs()
	for b.Loop() {
		checks, err := service.DecodeCheck(data, storage)
		if err != nil {
			b.Fatal(err)
		}
		checks[0].Decision = decision
		service.AppendCheck(response, &checks[0])
	}
}
