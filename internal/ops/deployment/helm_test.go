package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestEmptyVolumeIsNewOnlyBeforeTheFoundingDeadline(t *testing.T) {
	files, spec, deadline := Deployment(t.TempDir()), newTestSpec(), time.Unix(1_800_000_000, 0)
	for index := range spec.Voters {
		spec.Voters[index].Name, spec.Voters[index].GRPCPort = fmt.Sprint("grantd-", index), DefaultPort
	}
	testutil.RequireNoError(t, files.Create(spec))
	values, err := files.ExportHelmValues("grantd", deadline)
	testutil.RequireNoError(t, err)
	secretDirectory, outputDirectory, node := t.TempDir(), t.TempDir(), values.Nodes[1]
	encoded, err := json.Marshal(node.Config)
	testutil.RequireNoError(t, err)
	node.Files[configFileName], node.Files[keysDigestFileName] = string(encoded), node.KeysDigest
	keys, err := files.ExportPodKeys("grantd-1")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, StorePodKeys(bytes.NewReader(keys), outputDirectory))
	for name, content := range node.Files {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(secretDirectory, "grantd-1."+name), []byte(content), 0o600))
	}
	requireCreation := func(description string, now time.Time, expected bool) {
		t.Helper()
		isCreated, err := PreparePod("grantd-1", secretDirectory, outputDirectory, now)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "creation "+description, isCreated, expected)
	}
	requireCreation("without a deadline", deadline, false)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(secretDirectory, foundingDeadlineFileName), []byte(values.FoundingDeadline), 0o600))
	requireCreation("after the deadline", deadline.Add(time.Second), false)
	requireCreation("before the deadline", deadline.Add(-time.Second), true)
	requireCreation("over an existing disk", deadline.Add(-time.Second), false)

	_, err = files.AdoptSettings("grantd-5", []*pb.GetStatusResponse{{Settings: `{"disable_leases":true}`}})
	testutil.RequireNoError(t, err)
	template, err := files.loadTemplate()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "adoption of the chart's settings", template.DisableLeases, false)

	_, err = files.ExportHelmValues("other", time.Time{})
	testutil.RequireEqual(t, "refusal of another release", strings.Contains(fmt.Sprint(err), "other-0, other-1"), true)
	testutil.RequireNoError(t, files.MarkFounded())
	_, err = files.ExportHelmValues("grantd", deadline)
	testutil.RequireEqual(t, "refusal of a second founding", strings.Contains(fmt.Sprint(err), "already founded"), true)
}
