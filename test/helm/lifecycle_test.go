//go:build integration

package helm

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/test/harness"
)

// Only keys_url differs from the default issuer, because the test has no cluster DNS.
const valuesFormat = `
confirmerCount: 1
serviceAccountIssuers:
  - keys_url: %s/openid/v1/jwks
    ca_file: /var/run/secrets/kubernetes.io/serviceaccount/ca.crt
    token_file: /var/run/secrets/kubernetes.io/serviceaccount/token
    max_key_age: 1h
agent:
  sidecarNamespaces: [shop]
  daemonSet: {enabled: true, namespace: agents, nodeSelector: {kubernetes.io/hostname: c-0}}
`

const backupVolume = `
apiVersion: v1
kind: PersistentVolume
metadata: {name: backup}
spec: {accessModes: [ReadOnlyMany], capacity: {storage: 1Gi}, csi: {driver: csi.example, volumeHandle: backup}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: backup}
spec: {accessModes: [ReadOnlyMany], resources: {requests: {storage: 1Gi}}}
`

// release is the installation of docs/containers.md.
type release struct {
	*kubelet
	deploymentDirectory string
}

// newRelease starts an empty Kubernetes cluster, and returns the arguments of grantd that create the deployment directory.
func newRelease(t *testing.T) (_ *release, commandLine string) {
	addressPrefix := fmt.Sprintf("127.%d.%d.1", 1+rand.N(250), rand.N(250))
	r := &release{startKubelet(startControlPlane(t), addressPrefix), t.TempDir()}
	// A test machine's kernel clock need not be synchronized.
	commandLine = "init --host-clock may-freeze --witness-source simulated"
	for index := range 6 {
		commandLine += fmt.Sprintf(" --node grantd-%d,%c,%s%[1]d,host-%[1]d", index, 'a'+index/2, addressPrefix)
	}
	return r, commandLine
}

func (r *release) foundCluster() {
	r.waitForCommand("recover confirm-disks --endpoint " + r.getEndpoint(0))
	r.waitForRollout()
	r.waitForCommand("role add serviceaccount:shop:default checker")
	r.waitForCommand("role add serviceaccount:agents:grantd-agent checker")
	r.waitForCommand("grant user:alice read reports/q1 --ttl 1h")
}

func TestReleaseServesThroughUpdatesAndRecoversFromLostVolumes(t *testing.T) {
	harness.RunInParallel(t)
	r, initCommandLine := newRelease(t)
	r.waitForCommand(initCommandLine)
	r.applyChart(exportValues(t, r.deploymentDirectory, "--new-cluster"))
	r.foundCluster()
	r.requireIsolatedKeys()

	stopLoad := startLoad(t, r.newClient(0, false), r.connectAgents())
	defer stopLoad()
	r.updateKeysSettingsAndNodes()
	r.drainMachine()
	r.replaceVolume()
	stopLoad()
	r.requireIsolatedKeys()
	for index, zone := range "aabbcca" {
		testutil.RequireEqual(t, fmt.Sprint("zone of pod ", index), r.getMachine(index)[:1], string(zone))
		r.waitForCommand("check user:alice read reports/q1 --node grantd-" + fmt.Sprint(index))
	}
	r.refuseUpdateWithoutSpareVoter()
	backupDirectory := t.TempDir()
	r.waitForCommand("backup create", filepath.Join(backupDirectory, "grantd.backup"))
	r.reinstallWithoutVolumes()
	r.restoreBackup(backupDirectory)
}

func (r *release) getEndpoint(ordinal int) string {
	return fmt.Sprint(r.addressPrefix, ordinal, ":7400")
}

func (r *release) getMachine(ordinal int) string {
	return r.requireCommand("kubectl get pod --namespace grantd --output jsonpath={.spec.nodeName}", fmt.Sprint("grantd-", ordinal))
}

// waitForCommand repeats a command of grantd until it succeeds.
func (r *release) waitForCommand(commandLine string, arguments ...string) {
	r.t.Helper()
	arguments = append(strings.Fields(commandLine), append(arguments, "--directory", r.deploymentDirectory)...)
	harness.WaitUntil(r.t, func() error {
		if result := harness.RunCommand(r.t, arguments...); result.ExitCode != 0 {
			return fmt.Errorf("grantd %s: %+v", commandLine, result)
		}
		return nil
	})
}

func (r *release) newClient(ordinal int, disableDiscovery bool) *client.Client {
	sdk, err := client.New(client.Config{
		Endpoints: []client.Endpoint{{Address: r.getEndpoint(ordinal)}}, DisableDiscovery: disableDiscovery,
		CAFile:   filepath.Join(r.deploymentDirectory, "ca.crt"),
		CertFile: filepath.Join(r.deploymentDirectory, "clients/admin.crt"), KeyFile: filepath.Join(r.deploymentDirectory, "clients/admin.key"),
	})
	harness.RequireNoError(r.t, err)
	r.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func (r *release) applyChart(flags ...string) {
	r.requireCommand("helm upgrade --install grantd --namespace grantd",
		append(flags, chart, requiredValues, "--values", writeTemporaryFile(r.t, fmt.Sprintf(valuesFormat, r.URL)))...)
	r.sendKeys()
}

func (r *release) waitForRollout() {
	r.requireCommand("kubectl rollout status --namespace grantd statefulset/grantd")
}

func (r *release) waitForBudget() {
	r.requireCommand("kubectl wait --namespace grantd --timeout 90s pdb/grantd --for jsonpath={.status.disruptionsAllowed}=1")
}

// connectAgents adds the sidecar to an application, and returns clients of it and of the DaemonSet's agent.
func (r *release) connectAgents() (agents []*harness.JSONClient) {
	r.requireCommand("kubectl create deployment application --namespace shop --image application --replicas 0")
	patch := r.requireCommand(`kubectl get configmap grantd-agent --namespace shop --output jsonpath={.data.sidecar\.yaml}`)
	r.requireCommand("kubectl patch deployment application --namespace shop --patch", patch)
	r.requireCommand("kubectl patch deployment application --namespace shop --patch", `spec: {replicas: 1, template: {spec: {containers: [{
  name: application, securityContext: {
  runAsNonRoot: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}, seccompProfile: {type: RuntimeDefault}}}]}}}`)
	for namespace, workload := range map[string]string{"shop": "deployment/application", "agents": "daemonset/grantd-agent"} {
		r.requireCommand("kubectl rollout status --timeout 90s --namespace", namespace, workload)
		var pods struct{ Items []pod }
		harness.RequireNoError(r.t, r.callAPI(http.MethodGet, "/api/v1/namespaces/"+namespace+"/pods", nil, &pods))
		socket := filepath.Join(r.getVolumePath(pods.Items[0], "grantd-sockets"), "http.sock")
		agents = append(agents, harness.NewAgentJSONClient(r.t, agent.Address(socket)))
	}
	return agents
}

// updateKeysSettingsAndNodes rotates the keys of a voter, changes a setting and adds a check replica in one rolling update.
func (r *release) updateKeysSettingsAndNodes() {
	r.rotateKeys("grantd-2")
	r.waitForCommand("node add grantd-6 --site a --zone host-6 --host " + r.getEndpoint(6))
	r.waitForCommand("authority rotate")
	r.applyChart(exportValues(r.t, r.deploymentDirectory), "--set=settings.audit_archive_max_mib=2000000")
	r.waitForRollout()
	// The first command fails unless every node has the new authority.
	r.waitForCommand("authority activate")
	r.waitForCommand("node retire-keys grantd-2")
	for ordinal := range 7 {
		status, err := r.newClient(ordinal, true).GetStatus(r.t.Context())
		harness.RequireNoError(r.t, err)
		var settings object
		harness.RequireNoError(r.t, json.Unmarshal([]byte(status.GetSettings()), &settings))
		testutil.RequireEqual(r.t, "audit_archive_max_mib", settings["audit_archive_max_mib"], 2e6)
		testutil.RequireEqual(r.t, "confirmer_count", settings["confirmer_count"], 1.0)
	}
}

func (r *release) drainMachine() {
	r.waitForBudget()
	machine := r.getMachine(2)
	r.requireCommand("kubectl cordon --selector " + zoneLabel + "=b")
	r.requireCommand("kubectl drain --delete-emptydir-data", machine)
	r.requireFailure("disruption budget", "kubectl drain --delete-emptydir-data --dry-run=server --timeout 2s", r.getMachine(0))
	r.requireCommand("kubectl uncordon --selector " + zoneLabel + "=b,kubernetes.io/hostname!=" + machine)
	r.waitForBudget()
}

func (r *release) replaceVolume() {
	r.requireCommand("kubectl delete --namespace grantd --cascade=orphan statefulset/grantd")
	r.requireCommand("kubectl delete --namespace grantd pod/grantd-4 pvc/state-grantd-4")
	harness.RequireNoError(r.t, os.RemoveAll(filepath.Join(r.directory, "claims/state-grantd-4")))
	r.requireCommand("helm upgrade grantd --namespace grantd --reuse-values", chart)
	r.sendKeys()
	r.waitForRollout()
}

func (r *release) refuseUpdateWithoutSpareVoter() {
	const getGeneration = "kubectl get statefulset grantd --namespace grantd --output jsonpath={.metadata.generation}"
	generation := r.requireCommand(getGeneration)
	r.requireCommand("kubectl cordon --selector " + zoneLabel + "=c")
	r.requireCommand("kubectl delete --namespace grantd pod/grantd-4 pod/grantd-5")
	r.requireCommand("kubectl wait --namespace grantd --timeout 90s statefulset/grantd --for jsonpath={.status.readyReplicas}=5")
	r.requireFailure("wait-for-spare-voter", "helm upgrade grantd --namespace grantd --reuse-values --set=podAnnotations.a=b", chart)
	message := r.requireCommand("kubectl get pod grantd-wait-for-spare-voter --namespace grantd --output jsonpath={.status.message}")
	testutil.RequireEqual(r.t, "presence of the count in "+message, strings.Contains(message, "of 6 voters are ready, expected 5"), true)
	testutil.RequireEqual(r.t, "generation of the StatefulSet", r.requireCommand(getGeneration), generation)
	r.requireCommand("kubectl uncordon --selector " + zoneLabel + "=c")
	r.waitForRollout()
}

func (r *release) reinstallWithoutVolumes() {
	r.deleteReleaseAndVolumes()
	result := harness.RunCommand(r.t, "helm-values", "--new-cluster", "--directory", r.deploymentDirectory)
	testutil.RequireEqual(r.t, "refusal of --new-cluster", strings.Contains(result.Stderr, "already founded"), true)

	r.applyChart(exportValues(r.t, r.deploymentDirectory))
	harness.WaitUntil(r.t, func() error {
		if result := harness.RunCommand(
			r.t,
			"doctor",
			"--json",
			"--directory",
			r.deploymentDirectory,
		); !strings.Contains(
			result.Stdout,
			`"data_loss"`,
		) {
			return fmt.Errorf("doctor returned %+v, expected the code data_loss", result)
		}
		return nil
	})
	result = harness.RunCommand(r.t, "recover", "confirm-disks", "--directory", r.deploymentDirectory)
	testutil.RequireEqual(r.t, "exit code of confirm-disks", result.ExitCode, 2)
}

func (r *release) restoreBackup(directory string) {
	prefix := filepath.Join(directory, "recovery")
	credentials := []string{"--cert-file", prefix + ".crt", "--key-file", prefix + ".key"}
	r.waitForCommand("certificate issue --subject user:recovery --output", prefix)
	r.deleteReleaseAndVolumes()
	r.requireCommand("kubectl create --namespace grantd --filename", writeTemporaryFile(r.t, backupVolume))
	harness.RequireNoError(r.t, os.CopyFS(filepath.Join(r.directory, "claims/backup"), os.DirFS(directory)))
	r.applyChart(exportValues(r.t, r.deploymentDirectory), "--set=recovery.volume.persistentVolumeClaim.claimName=backup",
		"--set=recovery.args={backup,restore,/recovery/grantd.backup,--cluster-id=restored,--admin-cert-file=/recovery/recovery.crt}")
	// The new pod runs the restore again, on the volume that the first has restored.
	harness.WaitUntil(r.t, func() error {
		connection, err := net.Dial("tcp", r.getEndpoint(1))
		if err != nil {
			return err
		}
		return connection.Close()
	})
	r.requireCommand("kubectl delete pod grantd-1 --namespace grantd")
	r.waitForCommand("recover accept-data-loss", credentials...)
	r.waitForCommand("recover accept-grants --without-replay --reason recovery", credentials...)
	r.waitForRollout()

	harness.RequireNoError(r.t, config.UpdateFile(filepath.Join(r.deploymentDirectory, "template.json"), func(template *config.Config) error {
		template.ClusterID = "restored"
		return nil
	}))
	r.waitForCommand("node add grantd-6 --site a --zone host-6 --host " + r.getEndpoint(6))
	r.applyChart(exportValues(r.t, r.deploymentDirectory))
	// The update reaches the third pod only after the check replica and a voter without the recovery container are ready.
	r.requireCommand("kubectl wait --namespace grantd --timeout 90s statefulset/grantd --for jsonpath={.status.updatedReplicas}=3")
	r.waitForCommand("check user:alice read reports/q1 --node grantd-5")
}

func (r *release) deleteReleaseAndVolumes() {
	r.requireCommand("helm uninstall grantd --namespace grantd")
	testutil.RequireEqual(
		r.t,
		"number of kept claims",
		len(strings.Fields(r.requireCommand("kubectl get pvc --namespace grantd --output name"))),
		7,
	)
	r.requireCommand("kubectl delete pvc --all --namespace grantd")
	harness.RequireNoError(r.t, os.RemoveAll(filepath.Join(r.directory, "claims")))
}
