//go:build integration

package helm

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/test/harness"
)

// kubectlFormat passes all commands to kubectl except for exec, which needs a real kubelet's streaming server.
// It accepts: exec --stdin --namespace NAMESPACE POD --container CONTAINER -- COMMAND...
const kubectlFormat = `#!/bin/sh
[ "$1" = exec ] || exec '%s' "$@"
[ "$2 $3 $6 $8" = "--stdin --namespace --container --" ] || exit 2
script="%s/exec.$4.$5.$7"
shift 8
exec sh "$script" "$@"
`

// installPrograms provides the programs that deploy/helm/send-keys runs.
func (k *kubelet) installPrograms() {
	kubectl, err := exec.LookPath("kubectl")
	harness.RequireNoError(k.t, err)
	directory := filepath.Join(k.directory, "bin")
	harness.RequireNoError(k.t, os.Mkdir(directory, 0o700))
	harness.RequireNoError(
		k.t,
		os.WriteFile(filepath.Join(directory, "kubectl"), fmt.Appendf(nil, kubectlFormat, kubectl, k.directory), 0o700),
	)
	harness.RequireNoError(k.t, os.Symlink(harness.GetExecutable(k.t), filepath.Join(directory, "grantd")))
}

// enableExec lets `kubectl exec` run commands with the image and the volumes of c, until disable is called.
func (k *kubelet) enableExec(p pod, c container) (disable func()) {
	path := filepath.Join(k.directory, strings.Join([]string{"exec", p.Metadata.Namespace, p.Metadata.Name, c.Name}, "."))
	script := "exec '" + strings.Join(k.newCommand(p, c, nil).Args, "' '") + `' "$@"`
	k.reportError(config.ReplaceFile(path, []byte(script), 0o600))
	return func() { _ = os.Remove(path) }
}
