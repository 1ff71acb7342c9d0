package httpapi

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/server/watch"
)

// serveJSONWatch sends JSON Lines. An error after the first line is the last line.
func (s *Server) serveJSONWatch(writer http.ResponseWriter, httpRequest *http.Request) *apierror.Error {
	controller, hasStarted := http.NewResponseController(writer), false
	sendPage := func(page *watch.Page) error {
		line, err := page.EncodeAsLine()
		if err != nil {
			return err
		}
		if !hasStarted {
			maps.Copy(writer.Header(), jsonHeader)
			writer.Header().Set("Content-Type", "application/jsonl")
			hasStarted = true
		}
		if err = controller.SetWriteDeadline(time.Now().Add(transferTimeout)); err == nil {
			_, err = writer.Write(line)
		}
		return cmp.Or(err, controller.Flush())
	}
	presented := getCredentials(httpRequest)
	failure := s.api.RunHandler(httpRequest.Context(), presented, admission.Watch, func(ctx context.Context) error {
		if httpRequest.URL.RawQuery != "" {
			return apierror.NewInvalid("query", "is not accepted; send the cursor in the JSON body")
		}
		request := &pb.WatchRequest{}
		body, failure := ReadBody(httpRequest.WithContext(ctx))
		if failure == nil {
			failure = rpc.DecodeCharged(ctx, admission.FindRequest(ctx), codec.JSON{}, body, request)
		}
		if failure != nil {
			return failure
		}
		// The server's read timeout would otherwise cancel ctx.
		if err := controller.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
		return s.api.Backend.Watch(ctx, presented, request, sendPage)
	})
	if !hasStarted {
		return failure
	}
	if httpRequest.Context().Err() == nil {
		s.api.Metrics.CountErrors(failure.Reason, 1)
		_ = sendPage(watch.NewPage(&pb.WatchResponse{Error: failure.ToProto()})) // A failure means that the client is gone.
	}
	return nil
}
