package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/daemon"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/server"
)

// noopTarget is one process per node that runs the production transports without a replica: the roofline.
type noopTarget struct {
	*ClusterTarget
	processes   map[string]*exec.Cmd
	reservation io.Closer
}

func newNoopSettings(directory string, grpcPort int) *config.Config {
	return &config.Config{
		CAFile:         filepath.Join(directory, "ca.crt"),
		ServerCertFile: filepath.Join(directory, "server.crt"),
		ServerKeyFile:  filepath.Join(directory, "server.key"),
		GRPCListen:     net.JoinHostPort("127.0.0.1", strconv.Itoa(grpcPort)),
		HTTPListen:     net.JoinHostPort("127.0.0.1", strconv.Itoa(grpcPort+1)),
	}
}

// ServeNoop is the main function of a no-op server. It returns when input ends, which the death of its parent causes.
func ServeNoop(ctx context.Context, directory string, grpcPort int, input io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()
	return ServeNoopNode(ctx, newNoopSettings(directory, grpcPort))
}

// ServeNoopNode runs a no-op server at the addresses and with the TLS files in settings, until ctx ends.
func ServeNoopNode(ctx context.Context, settings *config.Config) error {
	logger := slog.New(slog.DiscardHandler)
	daemon.TuneRuntime(ctx)
	return daemon.ServeAPI(ctx, server.NoopBackend{}, settings, logger)
}

// startNoopTarget starts `grantd bench serve-noop` for each node, on equal parts of cores.
func startNoopTarget(ctx context.Context, directory string, nodes []devcluster.Node, cores CoreRange) (_ *noopTarget, err error) {
	description, err := writeNoopCredentials(directory)
	if err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	firstPort, reservation, err := loopback.ReservePorts(2 * len(nodes))
	if err != nil {
		return nil, err
	}
	t := &noopTarget{ClusterTarget: &ClusterTarget{}, processes: map[string]*exec.Cmd{}, reservation: reservation}
	defer func() {
		if err != nil {
			err = errors.Join(err, t.Close())
		}
	}()
	coresPerNode := cores.Count / len(nodes)
	for i, node := range nodes {
		port := firstPort + 2*i
		command := exec.CommandContext(ctx, executable, "bench", "serve-noop", "--directory", directory, "--port", strconv.Itoa(port))
		command.Stderr = os.Stderr
		_, pipeError := command.StdinPipe()
		if err := errors.Join(pipeError, CoreRange{cores.First + i*coresPerNode, coresPerNode}.PinProcess()); err != nil {
			return nil, err
		}
		if err := command.Start(); err != nil {
			return nil, fmt.Errorf("start the no-op server %s: %w", node.Name, err)
		}
		t.processes[node.Name] = command
		settings := newNoopSettings(directory, port)
		node.GRPCAddress, node.HTTPURL = settings.GRPCListen, "https://"+settings.HTTPListen
		description.Nodes = append(description.Nodes, node)
	}
	cluster, err := NewClusterTarget(
		ClusterOptions{Description: description, GetPID: func(node string) (int, error) { return t.processes[node].Process.Pid, nil }},
	)
	if err != nil {
		return nil, err
	}
	t.ClusterTarget = cluster
	for _, statusClient := range cluster.statusClients {
		if err := retryCall(ctx, func() error { _, err := statusClient.GetStatus(ctx); return err }); err != nil {
			return nil, fmt.Errorf("wait for a no-op server: %w", err)
		}
	}
	return t, nil
}

func writeNoopCredentials(directory string) (config.Description, error) {
	settings := newNoopSettings(directory, 0)
	admin := config.Credentials{CertFile: filepath.Join(directory, "client.crt"), KeyFile: filepath.Join(directory, "client.key")}
	authority, err := pki.NewAuthority("grantd bench")
	if err != nil {
		return config.Description{}, err
	}
	serverPair, serverError := authority.IssueServer("127.0.0.1")
	clientPair, clientError := authority.IssueClient("user:admin", 2*maxDuration)
	if err := errors.Join(serverError, clientError); err != nil {
		return config.Description{}, err
	}
	return config.Description{CAFile: settings.CAFile, Admin: admin}, errors.Join(
		pki.WriteCertificate(settings.CAFile, authority.Certificate),
		serverPair.Write(settings.ServerCertFile, settings.ServerKeyFile),
		clientPair.Write(admin.CertFile, admin.KeyFile),
	)
}

func (t *noopTarget) Close() error {
	err := t.ClusterTarget.Close()
	for _, command := range t.processes {
		killProcess(command)
	}
	return errors.Join(err, t.reservation.Close())
}

// NewWriter acknowledges writes locally, so that the generator draws the same checks as for a real cluster.
func (t *noopTarget) NewWriter(context.Context, string) (Writer, error) { return noopWriter{}, nil }

type noopWriter struct{}

func (noopWriter) Write(_ context.Context, writes []*pb.Write) ([]*pb.WriteResult, error) {
	result := &pb.WriteResult{Grant: &pb.Grant{GrantId: "noop", ExpiresAt: timestamppb.New(time.Now().Add(maxDuration))}}
	return slices.Repeat([]*pb.WriteResult{result}, len(writes)), nil
}

func (noopWriter) GetGrant(context.Context, *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	return nil, apierror.New(apierror.GrantNotFound, "the no-op server stores nothing")
}

func (noopWriter) Close() error { return nil }
