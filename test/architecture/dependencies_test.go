package architecture

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

var sdkModules = []string{
	"github.com/google/uuid", "github.com/planetscale/vtprotobuf",
	"golang.org/x/net", "golang.org/x/oauth2", "golang.org/x/sync", "golang.org/x/sys", "golang.org/x/text",
	"google.golang.org/genproto/googleapis/rpc", "google.golang.org/grpc", "google.golang.org/protobuf",
}

// indexModules are the hash functions of the check index.
var indexModules = []string{"github.com/cespare/xxhash/v2", "github.com/klauspost/cpuid/v2", "github.com/zeebo/xxh3"}

// conditionModules evaluate conditions, without which a conditional check could not be answered locally.
var conditionModules = []string{
	"cel.dev/cel-go", "cel.dev/expr", "github.com/antlr4-go/antlr/v4", "go.yaml.in/yaml/v3", "golang.org/x/exp",
	"google.golang.org/genproto/googleapis/api",
}

// Every program that imports a public package links its dependencies, so a new one must be a deliberate choice.
func TestPublicPackagesLinkOnlyTheListedModules(t *testing.T) {
	for directory, allowedModules := range map[string][]string{
		"client": sdkModules, "client/middleware": sdkModules, "localcheck": slices.Concat(sdkModules, indexModules, conditionModules),
	} {
		const format = "{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}"
		output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", format, modulePrefix+directory).Output()
		testutil.RequireNoError(t, err)
		for _, module := range slices.Compact(slices.Sorted(strings.FieldsSeq(string(output)))) {
			if !slices.Contains(allowedModules, module) {
				t.Errorf("%s links %s, which is not among its listed modules", directory, module)
			}
		}
	}
}
