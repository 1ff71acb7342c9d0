package proxy

import (
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/types/known/structpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// These keep a context within model.MaxContextBytes, so that no proxied client can make it invalid.
const maxContextKeyCount, maxContextKeyBytes, maxContextValueBytes = 8, 64, 256

// mapContext returns the context that setting selects, a list of KEY:HEADER with commas between the pairs.
// A header that is absent, repeated, too long or not UTF-8 leaves its key out, so a condition that reads the key denies.
func mapContext(setting string, getValues func(header string) []string) (model.Context, *apierror.Error) {
	if setting == "" {
		return model.Context{}, nil
	}
	fields := map[string]*structpb.Value{}
	for position, pair := range strings.SplitN(setting, ",", maxContextKeyCount+1) {
		key, header, _ := strings.Cut(pair, ":")
		key, header = strings.TrimSpace(key), strings.TrimSpace(header)
		if key == "" || header == "" || len(key) > maxContextKeyBytes || position == maxContextKeyCount {
			return model.Context{}, apierror.NewInvalid(contextHeadersSetting,
				`%s is not a list of up to %d pairs, such as "ip:X-Real-IP,device:X-Device"`, model.Quote(setting), maxContextKeyCount)
		}
		if values := getValues(header); len(values) == 1 && len(values[0]) <= maxContextValueBytes && utf8.ValidString(values[0]) {
			fields[key] = structpb.NewStringValue(values[0])
		}
	}
	return model.NewContext(&structpb.Struct{Fields: fields})
}
