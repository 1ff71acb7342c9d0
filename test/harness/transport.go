package harness

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/apiclient"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
)

// getMethodName returns the full name of the method Grant for a GrantRequest.
func getMethodName(request proto.Message) string {
	name := strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request")
	return "/" + pb.PermissionService_ServiceDesc.ServiceName + "/" + name
}

// newTLSConfig verifies the node by its address, as a client without the SDK does. Empty identity means anonymous.
func newTLSConfig(t testing.TB, cluster *devcluster.Cluster, identity devcluster.Credentials) *tls.Config {
	t.Helper()
	tlsConfig, err := client.NewTLSConfig(cluster.CAFile, identity.CertFile, identity.KeyFile)
	RequireNoError(t, err)
	tlsConfig.ServerName = ""
	return tlsConfig
}

// JSONClient sends raw HTTPS requests to one node.
type JSONClient = apiclient.JSONClient

// NewJSONClient returns a client that authenticates as identity, unless that is empty.
func NewJSONClient(t testing.TB, cluster *devcluster.Cluster, nodeName string, identity devcluster.Credentials) *JSONClient {
	t.Helper()
	node, err := cluster.FindNode(nodeName)
	RequireNoError(t, err)
	httpClient := &http.Client{Timeout: Timeout, Transport: &http.Transport{TLSClientConfig: newTLSConfig(t, cluster, identity)}}
	t.Cleanup(httpClient.CloseIdleConnections)
	return &JSONClient{BaseURL: node.HTTPURL, HTTPClient: httpClient}
}

// DecodeError decodes a JSON error body.
func DecodeError(body []byte) *apierror.Error { return apiclient.DecodeError(body) }

// DialGRPC returns a plain grpc-go connection that authenticates as identity, unless that is empty.
func DialGRPC(t testing.TB, cluster *devcluster.Cluster, nodeName string, identity devcluster.Credentials) *grpc.ClientConn {
	t.Helper()
	node, err := cluster.FindNode(nodeName)
	RequireNoError(t, err)
	connection, err := grpc.NewClient(node.GRPCAddress, grpc.WithTransportCredentials(credentials.NewTLS(newTLSConfig(t, cluster, identity))))
	RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func withTimeout(transport apiclient.Transport, timeout time.Duration) apiclient.Transport {
	return func(ctx context.Context, method string, request, response proto.Message) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return transport(ctx, method, request, response)
	}
}

func newSDKTransport(t testing.TB, cluster *devcluster.Cluster, nodeName string, identity devcluster.Credentials) apiclient.Transport {
	t.Helper()
	sdk, err := cluster.NewNodeClient(nodeName, identity)
	RequireNoError(t, err)
	t.Cleanup(func() { _ = sdk.Close() })
	return withTimeout(apiclient.NewSDKTransport(sdk), attemptTimeout)
}

func newCLITransport(t testing.TB, cluster *devcluster.Cluster, node devcluster.Node, identity devcluster.Credentials) apiclient.Transport {
	return func(_ context.Context, method string, request, response proto.Message) error {
		arguments, input := apiclient.FormatCommand(method, request)
		if input != "" {
			path := t.TempDir() + "/input"
			RequireNoError(t, os.WriteFile(path, []byte(input), 0o600))
			arguments = append(arguments, path)
		}
		result := RunCommand(t, append(arguments,
			"--json", "--directory", cluster.Directory, "--node", node.Name, "--timeout", attemptTimeout.String(),
			"--cert-file", identity.CertFile, "--key-file", identity.KeyFile)...)
		if result.ExitCode == 2 {
			if result.Stdout == "" {
				// The CLI refuses some input by itself, as a usage error.
				return apierror.New(apierror.InvalidArgument, "%s", result.Stderr)
			}
			return DecodeError([]byte(result.Stdout))
		}
		if err := protojson.Unmarshal([]byte(result.Stdout), response); err != nil {
			return fmt.Errorf("%w: %+v", err, result)
		}
		expectedExitCode := 0
		if decision, isCheck := response.(*pb.CheckResponse); isCheck && !decision.GetAllowed() {
			expectedExitCode = 1
		}
		batch, _ := response.(*pb.BatchWriteResponse)
		if slices.ContainsFunc(batch.GetResults(), func(item *pb.WriteResult) bool { return item.Error != nil }) {
			expectedExitCode = 1
		}
		if result.ExitCode != expectedExitCode {
			return fmt.Errorf("expected exit code %d: %+v", expectedExitCode, result)
		}
		return nil
	}
}
