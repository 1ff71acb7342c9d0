//go:build integration

package sdk

import (
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/test/harness"
)

// BenchmarkCheckOverhead compares the median latency of sequential checks through each SDK with that through the language's
// standard HTTP client. One process alternates between both every 100 checks, over loopback TCP to an agent. Use -benchtime 1x.
func BenchmarkCheckOverhead(b *testing.B) {
	cluster := harness.GetSharedCluster(b)
	check := &pb.CheckRequest{Subject: "user:alice", Action: "read", Resource: "reports/q1"}
	harness.RequireCommand(b, "grant", check.Subject, check.Action, check.Resource, "--ttl", "1h", "--directory", cluster.Directory)
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(b, err)
	defer reservation.Close()
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	harness.StartProcess(b, b.TempDir(), "agent", "--directory", cluster.Directory, "--site", "a", "--http-listen", address,
		"--grpc-listen", "grpc.sock", "--cert-file", cluster.Admin.CertFile, "--key-file", cluster.Admin.KeyFile)
	harness.WaitUntil(b, func() error {
		_, err := agent.GetStatus(b.Context(), agent.Address(address))
		return err
	})
	for _, l := range languages {
		directory := l.installPackage(b)
		b.Run(l.name, func(b *testing.B) {
			var bareMicroseconds, sdkMicroseconds float64
			for b.Loop() {
				command := exec.CommandContext(b.Context(), "env", slices.Concat(l.benchmarkCommand, []string{strconv.Itoa(port), check.Subject})...)
				command.Dir, command.Stderr = directory, b.Output()
				output, err := command.Output()
				harness.RequireNoError(b, err)
				_, err = fmt.Sscan(string(output), &bareMicroseconds, &sdkMicroseconds)
				harness.RequireNoError(b, err)
			}
			b.ReportMetric(bareMicroseconds, "bare-µs")
			b.ReportMetric(sdkMicroseconds, "sdk-µs")
			b.ReportMetric(100*(sdkMicroseconds/bareMicroseconds-1), "overhead-%")
		})
	}
}
