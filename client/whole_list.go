package client

import (
	"context"
	"math"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"polaris.example/grantd/internal/model/apierror"
)

// readWholeList returns the page that request selects. Without page_size and page_token, it returns all pages as one response.
func readWholeList[Response any, Page interface {
	*Response
	proto.Message
	GetNextPageToken() string
}](ctx context.Context, c *Client, method string, request proto.Message) (Page, error) {
	reflected := request.ProtoReflect().New()
	proto.Merge(reflected.Interface(), request)
	sizeField, tokenField := reflected.Descriptor().Fields().ByName("page_size"), reflected.Descriptor().Fields().ByName("page_token")
	if reflected.Has(sizeField) || reflected.Has(tokenField) {
		return callEachOnce[Response](ctx, c, method, request)
	}
	reflected.Set(sizeField, protoreflect.ValueOfUint32(math.MaxInt32))
	whole := Page(new(Response))
	for {
		page, err := callEachOnce[Response](ctx, c, method, proto.Clone(reflected.Interface()))
		if refusal := AsError(err); refusal != nil && refusal.Reason == apierror.InvalidArgument && !reflected.Has(tokenField) {
			// Version 0.4.0 refuses page_size in the lists that it returns whole.
			if unpaged, err := callEachOnce[Response](ctx, c, method, request); err == nil && Page(unpaged).GetNextPageToken() == "" {
				return unpaged, nil
			}
		}
		if err != nil {
			return nil, err
		}
		proto.Merge(whole, Page(page))
		token := Page(page).GetNextPageToken()
		if token == "" {
			whole.ProtoReflect().Clear(whole.ProtoReflect().Descriptor().Fields().ByName("next_page_token"))
			return whole, nil
		}
		reflected.Set(tokenField, protoreflect.ValueOfString(token))
	}
}
