package deployment

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestPodUsesOnlyTheKeysThatTheValuesIdentify(t *testing.T) {
	files, spec := Deployment(t.TempDir()), newTestSpec()
	for index := range spec.Voters {
		spec.Voters[index].Name, spec.Voters[index].GRPCPort = fmt.Sprint("grantd-", index), DefaultPort
	}
	testutil.RequireNoError(t, files.Create(spec))
	values, err := files.ExportHelmValues("grantd", time.Time{})
	testutil.RequireNoError(t, err)
	encoded, err := json.Marshal(values)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "presence of a private key in the values", bytes.Contains(encoded, []byte("PRIVATE KEY")), false)

	secret, volume, output, digest := t.TempDir(), t.TempDir(), t.TempDir(), values.Nodes[1].KeysDigest
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(secret, "grantd-1."+keysDigestFileName), []byte(digest), 0o600))
	requireMissingKeys := func(description string) {
		t.Helper()
		testutil.RequireEqual(t, "wait "+description, errors.Is(copyPodKeys("grantd-1", secret, volume, output), ErrPodKeysMissing), true)
	}
	storeKeys := func(node string) {
		keys, err := files.ExportPodKeys(node)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, StorePodKeys(strings.NewReader(string(keys)+"\r\n"), volume))
	}
	requireMissingKeys("with an empty volume")
	storeKeys("grantd-2")
	requireMissingKeys("with other keys")
	testutil.RequireNoError(t, os.WriteFile(getPodKeysPath(volume, digest), []byte("{}"), 0o600))
	requireMissingKeys("with a damaged file")
	storeKeys("grantd-1")
	// The keys of a later update do not displace the current ones.
	storeKeys("grantd-3")
	testutil.RequireNoError(t, copyPodKeys("grantd-1", secret, volume, output))
	for _, name := range privateKeyFileNames {
		actual, actualError := os.ReadFile(filepath.Join(output, name))
		expected, expectedError := os.ReadFile(filepath.Join(files.GetNodeDirectory("grantd-1"), name))
		testutil.RequireNoError(t, errors.Join(actualError, expectedError))
		testutil.RequireEqual(t, "equality of "+name, bytes.Equal(actual, expected), true)
	}
	for _, input := range []string{"", "null", `{"peer.key":"a"}`, `{"peer.key":"a`, string(encoded)} {
		testutil.RequireEqual(t, "refusal of an input without keys", StorePodKeys(strings.NewReader(input), volume) != nil, true)
	}
}
