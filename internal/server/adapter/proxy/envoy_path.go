package proxy

import (
	"fmt"
	"strings"
)

// replacedByte is what Envoy sends for each byte of a path that is not UTF-8. The application receives the original.
const replacedByte = "!"

var errAmbiguousPath = fmt.Errorf("is ambiguous: %q can stand for invalid UTF-8; set encode_raw_headers in Envoy", replacedByte)

// parseUnambiguousRequest is parseCheckRequest with the original bytes of the path, which Envoy
// sends under encode_raw_headers. Without them, it refuses a path that contains replacedByte.
func parseUnambiguousRequest(data []byte) (proxiedRequest, error) {
	request, err := parseCheckRequest(data)
	if request.rawTarget != "" {
		request.target = request.rawTarget
		return request, err
	}
	if path, _, _ := strings.Cut(request.target, "?"); err == nil && strings.Contains(path, replacedByte) {
		return proxiedRequest{mode: request.mode}, fmt.Errorf("path %.64q %w", path, errAmbiguousPath)
	}
	return request, err
}
