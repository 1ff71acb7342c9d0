package cli

import (
	"context"
	"iter"
	"sync"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
)

// lookupResponse is one page of a lookup.
type lookupResponse interface {
	GetContextMissing() bool
	GetNextPageToken() string
}

// walkLookupPages yields the pages of a lookup, and warns once if they omit access for lack of a context. pageToken is that of request.
func walkLookupPages[Request any, Response lookupResponse](ctx context.Context, command *cobra.Command,
	list func(context.Context, Request) (Response, error), request Request, pageToken *string,
) iter.Seq2[Response, error] {
	warn := sync.OnceFunc(func() {
		command.PrintErrln("grantd: warning: access whose conditions need more context is omitted; give --context, or list with --all-grants")
	})
	return func(yield func(Response, error) bool) {
		for {
			page, err := list(ctx, request)
			if *pageToken = page.GetNextPageToken(); page.GetContextMissing() {
				warn()
			}
			if !yield(page, err) || *pageToken == "" {
				return
			}
		}
	}
}

// walkAccesses yields the results of pages, and ends after an error.
func walkAccesses[Response any](pages iter.Seq2[Response, error], getResults func(Response) []*pb.Access) iter.Seq2[*pb.Access, error] {
	return func(yield func(*pb.Access, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, found := range getResults(page) {
				if !yield(found, nil) {
					return
				}
			}
		}
	}
}
