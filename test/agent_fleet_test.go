//go:build integration

package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/apiclient"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

// activatedAgent starts agents on sockets that the test keeps open, as systemd does.
type activatedAgent struct {
	httpSocket, grpcSocket string
	arguments              []string
	socketFiles            []*os.File
}

func newActivatedAgent(t *testing.T, subject string) *activatedAgent {
	cluster, directory := harness.GetSharedCluster(t), t.TempDir()
	credentials := issueCredentials(t, cluster, subject)
	harness.RequireCommand(t, "role", "add", subject, "checker", "--directory", cluster.Directory)
	a := &activatedAgent{httpSocket: filepath.Join(directory, "h"), grpcSocket: filepath.Join(directory, "g")}
	a.arguments = []string{
		"agent", "--directory", cluster.Directory, "--site", "a", "--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile,
		"--http-listen", a.httpSocket, "--grpc-listen", a.grpcSocket,
	}
	for _, path := range []string{a.httpSocket, a.grpcSocket} {
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
		harness.RequireNoError(t, err)
		file, err := listener.File()
		harness.RequireNoError(t, err)
		t.Cleanup(func() { _ = errors.Join(file.Close(), listener.Close()) })
		a.socketFiles = append(a.socketFiles, file)
	}
	return a
}

func (a *activatedAgent) newCommand(t *testing.T, flags ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=2 exec "$0" "$@"`, harness.GetExecutable(t))
	command.Args = append(append(command.Args, a.arguments...), flags...)
	command.ExtraFiles, command.SysProcAttr = a.socketFiles, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func TestAgentEndsItsSessionStreamsBeforeTheDrain(t *testing.T) {
	activated := newActivatedAgent(t, "service:drained")
	connection, err := grpc.NewClient("unix://"+activated.grpcSocket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.RequireNoError(t, err)
	defer connection.Close()
	process := activated.newCommand(t)
	harness.RequireNoError(t, process.Start())
	var stream pb.SessionService_SessionStreamClient
	harness.WaitUntil(t, func() (err error) {
		if stream, err = pb.NewSessionServiceClient(connection).SessionStream(t.Context()); err == nil {
			_ = stream.Send(&pb.SessionStreamRequest{}) // Recv returns the error of a failed stream.
			_, err = stream.Recv()
		}
		return err
	})
	harness.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
	_, err = stream.Recv()
	harness.RequireNoError(t, process.Wait())
	if reason := apierror.From(err).Reason; reason != apierror.ShuttingDown {
		t.Fatalf("the stream ended with %v, expected %s", err, apierror.ShuttingDown)
	}
}

func TestAgentRestartFailsNoCaller(t *testing.T) {
	activated := newActivatedAgent(t, "service:restarted")
	process := activated.newCommand(t)
	harness.RequireNoError(t, process.Start())
	activated.requireCallsThroughRestarts(t, func() {
		harness.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
		harness.RequireNoError(t, process.Wait())
		process = activated.newCommand(t)
		harness.RequireNoError(t, process.Start())
	})
}

// Each agent starts beside its predecessor, as the pods of the chart's DaemonSet do.
func TestAgentTakeoverFailsNoCaller(t *testing.T) {
	activated := newActivatedAgent(t, "service:replaced")
	harness.RequireNoError(t, errors.Join(os.Remove(activated.httpSocket), os.Remove(activated.grpcSocket)))
	startAgent := func() *exec.Cmd {
		link := filepath.Join(t.TempDir(), "l")
		process := exec.CommandContext(t.Context(), harness.GetExecutable(t), activated.arguments...)
		process.Args = append(process.Args, "--takeover-link", link)
		process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		harness.RequireNoError(t, process.Start())
		harness.WaitUntil(t, func() error {
			_, err := agent.GetStatus(t.Context(), agent.Address(link))
			return err
		})
		return process
	}
	process, failedSuccessor := startAgent(), startAgent()
	harness.RequireNoError(t, failedSuccessor.Process.Kill())
	_ = failedSuccessor.Wait()
	harness.WaitUntil(t, func() error {
		_, err := agent.GetStatus(t.Context(), agent.Address(activated.httpSocket))
		return err
	})
	activated.requireCallsThroughRestarts(t, func() {
		successor := startAgent()
		harness.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
		harness.RequireNoError(t, process.Wait())
		process = successor
	})
	privateNames, err := filepath.Glob(activated.httpSocket + ".*")
	harness.RequireNoError(t, err)
	testutil.RequireEqual(t, "remaining private names", len(privateNames), 1)
}

func TestAgentTakeoverNeedsARole(t *testing.T) {
	activated, cluster := newActivatedAgent(t, "service:predecessor"), harness.GetSharedCluster(t)
	harness.RequireNoError(t, errors.Join(os.Remove(activated.httpSocket), os.Remove(activated.grpcSocket)))
	waitForSubject := func(socket, expected string) {
		harness.WaitUntil(t, func() error {
			if status, err := agent.GetStatus(t.Context(), agent.Address(socket)); status.Subject != expected {
				return errors.Join(fmt.Errorf("the subject at %s is %q, expected %q", socket, status.Subject, expected), err)
			}
			return nil
		})
	}
	startAgent := func(arguments ...string) (process *harness.Process, link string) {
		link = filepath.Join(t.TempDir(), "l")
		return harness.StartProgram(t, harness.GetExecutable(t), "", slices.Concat(arguments, []string{"--takeover-link", link})...), link
	}
	_, link := startAgent(activated.arguments...)
	waitForSubject(link, "service:predecessor")
	subject := "service:" + rand.Text()
	credentials := issueCredentials(t, cluster, subject)
	successor, link := startAgent("agent", "--directory", cluster.Directory, "--site", "a", "--cert-file", credentials.CertFile,
		"--key-file", credentials.KeyFile, "--http-listen", activated.httpSocket, "--grpc-listen", activated.grpcSocket)
	harness.WaitUntil(t, func() error {
		if _, err := os.Lstat(link); err == nil {
			t.Fatal("the agent without a role has taken over the sockets")
		}
		if !strings.Contains(successor.GetOutput(t), "has no role") {
			return errors.New("the agent has not logged its missing role")
		}
		return nil
	})
	waitForSubject(activated.httpSocket, "service:predecessor")
	harness.RequireCommand(t, "role", "add", subject, "checker", "--directory", cluster.Directory)
	waitForSubject(link, subject)
	waitForSubject(activated.httpSocket, subject)
}

// requireCallsThroughRestarts keeps four kinds of caller busy while it calls restartAgent several times.
func (a *activatedAgent) requireCallsThroughRestarts(t *testing.T, restartAgent func()) {
	const restartCount, callsPerProcess = 3, 20
	check := harness.NewCheckRequest(t)
	connection, err := grpc.NewClient("unix://"+a.grpcSocket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.RequireNoError(t, err)
	defer connection.Close()
	newJSONClient := func() *harness.JSONClient { return harness.NewAgentJSONClient(t, agent.Address(a.httpSocket)) }
	keptAlive, reconnecting, identity := newJSONClient(), newJSONClient(), newJSONClient()
	reconnecting.HTTPClient.Transport.(*http.Transport).DisableKeepAlives = true
	callsByName := map[string]func(context.Context) error{
		"JSON on one connection": func(ctx context.Context) error { return keptAlive.CallMethod(ctx, "Check", check, &pb.CheckResponse{}) },
		"JSON on new connections": func(ctx context.Context) error {
			return reconnecting.CallMethod(ctx, "Check", check, &pb.CheckResponse{})
		},
		"JSON without checks": func(ctx context.Context) error {
			return identity.CallMethod(ctx, "WhoAmI", &pb.WhoAmIRequest{}, &pb.WhoAmIResponse{})
		},
		"gRPC": func(ctx context.Context) error {
			_, err := pb.NewPermissionServiceClient(connection).Check(ctx, check)
			return err
		},
	}
	harness.WaitUntil(t, func() error { return callsByName["gRPC"](harness.NewContext(t)) })

	var callers sync.WaitGroup
	var isStopped atomic.Bool
	defer callers.Wait()
	defer isStopped.Store(true)
	countsByName := map[string]*atomic.Int64{}
	for name, call := range callsByName {
		count := new(atomic.Int64)
		countsByName[name] = count
		callers.Go(func() {
			var maxLatency time.Duration
			for ; !isStopped.Load(); count.Add(1) {
				ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
				startedAt := time.Now()
				if err := call(ctx); err != nil {
					t.Errorf("%s: %v", name, err)
				}
				cancel()
				maxLatency = max(maxLatency, time.Since(startedAt))
			}
			t.Logf("%s: the maximum latency is %s", name, maxLatency)
		})
	}
	waitForCalls := func() {
		for name, count := range countsByName {
			expected := count.Load() + callsPerProcess
			harness.WaitUntil(t, func() error {
				if count.Load() < expected {
					return fmt.Errorf("%s: %d calls, expected %d", name, count.Load(), expected)
				}
				return nil
			})
		}
	}
	for range restartCount {
		waitForCalls()
		restartAgent()
	}
	waitForCalls()
}

func TestStoppingAgentEndsAWatchWithARetryableError(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	activated := newActivatedAgent(t, "service:watching")
	harness.RequireCommand(t, "role", "add", "service:watching", "admin", "--directory", cluster.Directory)
	connection, err := grpc.NewClient("unix://"+activated.grpcSocket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.RequireNoError(t, err)
	defer connection.Close()
	process := activated.newCommand(t)
	harness.RequireNoError(t, process.Start())
	watch, err := pb.NewAuditServiceClient(connection).Watch(harness.NewContext(t), &pb.WatchRequest{})
	harness.RequireNoError(t, err)
	_, err = watch.Recv()
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, process.Process.Signal(syscall.SIGTERM))
	for err == nil {
		_, err = watch.Recv()
	}
	expectFailure(t, apierror.From(err), apierror.ShuttingDown)
	harness.RequireNoError(t, process.Wait())
}

func TestAgentRefusesAnInheritedSocketThatItWouldNotServe(t *testing.T) {
	activated := newActivatedAgent(t, "service:mismatched")
	activated.arguments[slices.Index(activated.arguments, activated.httpSocket)] += "2"
	output, err := activated.newCommand(t).CombinedOutput()
	if expected := "systemd passed the socket " + activated.httpSocket + ","; err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("got error %v and output %s, expected %q", err, output, expected)
	}
}

func TestAgentMetricsAddressServesOnlyTheMetricsOfItsAlerts(t *testing.T) {
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(t, err)
	defer reservation.Close()
	address, activated := fmt.Sprint("127.0.0.1:", port), newActivatedAgent(t, "service:scraped")
	harness.RequireNoError(t, activated.newCommand(t, "--metrics-listen", address,
		"--scope", "a/**", "--host-clock", "continuous", "--witness-socket", filepath.Join(t.TempDir(), "missing")).Start())
	requireResponse(t, harness.NewAgentJSONClient(t, agent.Address(activated.httpSocket)), "POST", "/v1/check", "{}", "INVALID_ARGUMENT")

	scraper := &apiclient.JSONClient{BaseURL: "http://" + address, HTTPClient: http.DefaultClient}
	exposition := string(requireResponse(t, scraper, "GET", "/metrics", "", "\ngrantd_agent_scope_ready 0\n"))
	for _, name := range regexp.MustCompile(`grantd_\w+`).FindAllString(testutil.ReadFile(t, "../deploy/prometheus/agent_alerts.yml"), -1) {
		if !strings.Contains(exposition, "# TYPE "+name+" ") {
			t.Errorf("/metrics has no %s", name)
		}
	}
	if strings.Contains(exposition, "\ngrantd_agent_certificate_expiry_timestamp_seconds 0\n") {
		t.Error("the expiry time of a valid certificate is 0")
	}
	for path, method := range map[string]string{"/v1/check": "POST", "/v1/status": "GET", "/v1/agent-status": "GET"} {
		statusCode, _, err := scraper.Send(t.Context(), method, path, "")
		harness.RequireNoError(t, err)
		testutil.RequireEqual(t, "the status of "+path, statusCode, http.StatusNotFound)
	}
}
