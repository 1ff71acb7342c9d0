package httpapi

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/rpc"
)

// jsonHeader is what every JSON response shares, and jsonHeaderLines its form in HTTP/1.1.
var (
	jsonHeader      = http.Header{"Content-Type": {"application/json"}, "X-Content-Type-Options": {"nosniff"}, "Cache-Control": {"no-store"}}
	jsonHeaderLines = formatHeader(jsonHeader)
)

func formatHeader(header http.Header) []byte {
	var lines bytes.Buffer
	_ = header.Write(&lines) // A bytes.Buffer never fails.
	return lines.Bytes()
}

func (s *Server) newJSONHandler(m *rpc.Method) routeHandler {
	return func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		caller, err := getCredentials(request).IdentifyCaller(request.Context())
		if err != nil {
			return err
		}
		if request.URL.RawQuery != "" {
			return apierror.NewInvalid("query", "%s is not accepted; send parameters in the JSON body", model.Quote(request.URL.RawQuery))
		}
		if err := s.paceInput(request.Context(), caller.GetSubject(), m.Class, requestCost); err != nil {
			return err
		}
		c := rpc.NewCall(caller, codec.JSON{})
		defer c.Release()
		err = m.Invoke(request.Context(), c, func() (err *apierror.Error) {
			c.Body, err = readBody(request, &c.Admission, c.Body, m.MaxRequestBytes)
			c.Request = c.Body
			return err
		})
		if err == nil {
			writeJSON(writer, http.StatusOK, c.Response)
		}
		return err
	}
}

// readBody returns the body, in buffer if it fits. It reserves the memory in admitted before it reads.
func readBody(request *http.Request, admitted *admission.Request, buffer []byte, maxBytes int) ([]byte, *apierror.Error) {
	if request.ContentLength > int64(maxBytes) {
		return buffer, rpc.NewRequestSizeError(maxBytes)
	}
	// A body of unknown length is charged its maximum only once it has proved not to be small.
	limits := []int{admission.MaxSmallBytes / 16, admission.MaxSmallBytes, maxBytes}
	if request.ContentLength >= 0 {
		limits = []int{int(request.ContentLength)}
	}
	body := bytes.NewBuffer(buffer)
	for _, limit := range limits {
		// The streams of HTTP/2 share a window, so one that waits would block the one that it waits for.
		if err := admitted.ReserveMemory(request.Context(), limit, request.ProtoMajor == 1); err != nil {
			return buffer, err
		}
		var source io.Reader = request.Body
		if limit > admission.MaxSmallBytes {
			source = admitted.NewChargedReader(request.Context(), source)
		}
		body.Grow(int(request.ContentLength) + bytes.MinRead)
		if _, err := body.ReadFrom(io.LimitReader(source, int64(limit+1-body.Len()))); err != nil {
			return buffer, apierror.NewInvalid("body", "cannot be read: %q", err)
		} else if body.Len() <= limit {
			return body.Bytes(), nil
		}
	}
	return buffer, rpc.NewRequestSizeError(maxBytes)
}

// ReadBody returns the body of an added route's request.
func ReadBody(request *http.Request) ([]byte, *apierror.Error) {
	return readBody(request, admission.FindRequest(request.Context()), nil, rpc.MaxRequestBytes)
}

func writeError(writer http.ResponseWriter, statusCode int, err *apierror.Error) {
	writeJSON(writer, statusCode, encodeError(err))
}

func encodeError(err *apierror.Error) []byte {
	body, encodingError := codec.JSON{}.Append(nil, err.ToProto())
	if encodingError != nil {
		body, _ = codec.JSON{}.Append(nil, apierror.New(err.Reason, "%q", err.Message).ToProto()) // Quoting yields valid UTF-8.
	}
	return body
}

// WriteJSON sends value as the successful response of an added route.
func WriteJSON(writer http.ResponseWriter, value any) error {
	body, err := json.Marshal(value, json.Deterministic(true))
	if err == nil {
		writeJSON(writer, http.StatusOK, body)
	}
	return err
}

func writeJSON(writer http.ResponseWriter, statusCode int, body []byte) {
	header := writer.Header()
	maps.Copy(header, jsonHeader)
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // A failure means that the client is gone.
}
