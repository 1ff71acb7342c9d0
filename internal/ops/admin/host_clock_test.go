package admin

import (
	"path/filepath"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
)

func TestNewMachineIsContinuousOnlyIfTheOperatorDeclaresIt(t *testing.T) {
	for subcommand, name := range map[string]string{"add": "r1", "replace": "a1"} {
		for declared, expected := range map[string]string{"": "may-freeze", "continuous": "continuous"} {
			cluster, _ := startFakeCluster(t, func(status *pb.GetStatusResponse) {
				status.Settings = `{"host_clock":"continuous","witness_source":"kernel","max_clock_uncertainty":"250ms"}`
			})
			directory := cluster.Files.GetNodeDirectory("r1")
			result, err := runNodeChange(t, cluster, subcommand, NodeRequest{Name: name, HostClock: declared}, directory)
			testutil.RequireNoError(t, err)
			written, err := config.Load(filepath.Join(directory, "config.json"))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "host_clock after "+subcommand, written.HostClock, expected)
			testutil.RequireEqual(t, "presence of the note", strings.Contains(strings.Join(result.Notes, ""), "--host-clock"), declared == "")
		}
	}
}
