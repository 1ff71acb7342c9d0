package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/hostclock"
)

// createNode writes a deployment and returns the configuration file of a node
// that listens on free loopback ports. Its peers are at a port that accepts nothing.
func createNode(t *testing.T) string {
	t.Chdir(t.TempDir()) // Relative paths stay below the length limit of a Unix socket.
	spec := deployment.Spec{
		HostClock:     config.HostClockContinuous,
		WitnessSource: config.WitnessSourceSimulated,
		Admin:         deployment.DefaultAdmin,
	}
	for index, site := range []string{"a", "a", "b", "b", "c"} {
		node, err := deployment.NewNodeSpec(fmt.Sprint("node", index), site, fmt.Sprintf("127.0.0.1:%d", 7400+10*index))
		testutil.RequireNoError(t, err)
		spec.Voters = append(spec.Voters, node)
	}
	testutil.RequireNoError(t, deployment.Deployment("cluster").Create(spec))

	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { silentListener.Close() })
	path := deployment.Deployment("cluster").GetConfigPath("node0")
	var settings config.Config
	testutil.RequireNoError(t, config.ReadJSON(path, &settings))
	settings.PeerListen, settings.GRPCListen, settings.HTTPListen = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
	settings.PeerAddressOverrides = map[string]string{}
	for _, node := range settings.Nodes[1:] {
		settings.PeerAddressOverrides[node.Name] = silentListener.Addr().String()
	}
	testutil.RequireNoError(t, config.WriteJSON(path, &settings))
	return path
}

// addressWriter is a log output that sends the address of the "listening" record.
type addressWriter chan string

func (w addressWriter) Write(line []byte) (int, error) {
	var record struct {
		HTTPAddress string `json:"http_address"`
	}
	if json.Unmarshal(line, &record) == nil && record.HTTPAddress != "" {
		w <- record.HTTPAddress
	}
	return len(line), nil
}

func TestLoneNodeServesStatusAndStopsCleanly(t *testing.T) {
	configFile := createNode(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	exits, addresses := make(chan error, 2), make(addressWriter, 1)
	go func() { exits <- RunWitness(ctx, WitnessOptions{ConfigFile: configFile, LogOutput: io.Discard}) }()
	go func() { exits <- RunReplica(ctx, ReplicaOptions{ConfigFile: configFile, LogOutput: addresses}) }()
	var address string
	select {
	case address = <-addresses:
	case err := <-exits:
		t.Fatalf("a process ended before the API listened: %v", err)
	}

	description, err := config.LoadDescription(deployment.Deployment("cluster").GetDescriptionPath())
	testutil.RequireNoError(t, err)
	tlsConfig, err := client.NewTLSConfig(description.CAFile, description.Admin.CertFile, description.Admin.KeyFile)
	testutil.RequireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	for path, expected := range map[string]string{
		"/v1/status": `"node":"node0"`, "/readyz": `"code":"UNAVAILABLE"`, "/metrics": "grantd_ready 0",
	} {
		response, err := httpClient.Get("https://" + address + path)
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		testutil.RequireNoError(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(body), expected) {
			t.Errorf("%s = %s, expected it to contain %s", path, body, expected)
		}
	}

	if err := RunReplica(ctx, ReplicaOptions{ConfigFile: configFile, LogOutput: io.Discard}); err == nil {
		t.Error("a second replica ran on the same data directory")
	}
	cancel()
	testutil.RequireNoError(t, errors.Join(<-exits, <-exits))
}

func TestFaultFileAndSocketSetHostClock(t *testing.T) {
	t.Chdir(t.TempDir())
	options := ReplicaOptions{FaultSocket: "fault.sock", FaultFile: "fault.json"}
	testutil.RequireNoError(t, config.WriteJSON(options.FaultFile, hostclock.Fault{Offset: 48 * time.Hour, Rate: 1}))
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: options.FaultSocket})
	testutil.RequireNoError(t, err)
	stale.SetUnlinkOnClose(false)
	testutil.RequireNoError(t, stale.Close())

	hostClock := hostclock.New()
	closeSockets, err := openLocalSockets(options, hostClock, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	defer closeSockets()
	requireOffset := func(expected time.Duration) {
		t.Helper()
		distorted, _ := hostClock.ReadClocks()
		actual, _ := hostclock.New().ReadClocks()
		if offset := (distorted - actual).Round(time.Hour); offset != expected {
			t.Errorf("offset = %v, expected %v", offset, expected)
		}
	}
	requireOffset(48 * time.Hour)
	testutil.RequireNoError(t, SetHostClockFault(t.Context(), options.FaultSocket, hostclock.Fault{Offset: -2 * time.Hour, Rate: 1}))
	requireOffset(-2 * time.Hour)
	if err := SetHostClockFault(t.Context(), options.FaultSocket, hostclock.Fault{Rate: -1}); err == nil {
		t.Error("a negative rate was accepted")
	}
	if info, err := os.Stat(options.FaultSocket); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("socket file = %v with error %v, expected mode 0600", info, err)
	}
}

func TestComputeGCPercent(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: maxGCPercent, 64 << 20: 300, 256 << 20: 75, 8 << 30: minGCPercent} {
		if percent := computeGCPercent(liveBytes, minHeapGrowthBytes); percent != expected {
			t.Errorf("computeGCPercent(%d) = %d, expected %d", liveBytes, percent, expected)
		}
	}
}
