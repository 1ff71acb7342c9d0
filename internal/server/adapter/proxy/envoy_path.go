package proxy

import (
	"fmt"
	"strings"

	"polaris.example/grantd/internal/model/mapping"
)

// replacedByte is what Envoy sends for each byte of a path that is not UTF-8. The application receives the original.
const replacedByte = "!"

// parseUnambiguousRequest is parseCheckRequest, but refuses a path in which such bytes could change the segments:
// two or more can be an overlong dot or slash, and a server may drop a single one.
// With encode_raw_headers, it uses the original bytes instead.
func parseUnambiguousRequest(data []byte) (proxiedRequest, error) {
	request, err := parseCheckRequest(data)
	if request.rawTarget != "" {
		request.target = request.rawTarget
		return request, err
	}
	path, _, _ := strings.Cut(request.target, "?")
	if err != nil || !strings.Contains(path, replacedByte) {
		return request, err
	}
	_, failure := mapping.MapRequestTarget(request.resourcePrefix, strings.ReplaceAll(path, replacedByte, ""))
	if failure != nil || strings.Contains(path, replacedByte+replacedByte) {
		return proxiedRequest{}, fmt.Errorf("path %.64q is ambiguous: %q can stand for invalid UTF-8; encode it as %%21", path, replacedByte)
	}
	return request, nil
}
