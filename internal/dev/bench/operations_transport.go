package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/apiclient"
)

// interfaceCLI starts one process per call, so its latency includes the start-up and the TLS handshake.
const interfaceCLI Interface = "cli"

// operationTransport is one interface to one replica.
type operationTransport struct {
	name       Interface
	callMethod apiclient.Transport
}

// listAllPages joins the pages of a list, as the CLI does by itself.
func (t *operationTransport) listAllPages(ctx context.Context, method string, request, response proto.Message) error {
	listRequest, joined := request.(*pb.ListGrantsRequest), response.(*pb.ListGrantsResponse)
	for {
		page := &pb.ListGrantsResponse{}
		if err := t.callMethod(ctx, method, request, page); err != nil {
			return err
		}
		joined.Grants = append(joined.Grants, page.GetGrants()...)
		if listRequest.PageToken = page.GetNextPageToken(); listRequest.PageToken == "" {
			return nil
		}
	}
}

// connectOperationTransports connects each interface to the first replica of the first site.
func connectOperationTransports(ctx context.Context, cluster *ClusterTarget) (_ []*operationTransport, closeAll func(), err error) {
	description := cluster.options.Description
	index := slices.IndexFunc(description.Nodes, func(node config.NodeEndpoints) bool { return node.Site == cluster.sites[0].Name })
	node, sdk := description.Nodes[index], cluster.statusClients[index]
	executable, err := os.Executable()
	if err = errors.Join(err, sdk.WaitUntilReady(ctx)); err != nil {
		return nil, nil, err
	}
	plain, err := connectPlainClient(ctx, []string{node.GRPCAddress}, cluster.tlsConfig)
	if err != nil {
		return nil, nil, err
	}
	json, err := connectJSONChecker(ctx, []string{node.HTTPURL}, cluster.tlsConfig)
	if err != nil {
		return nil, nil, errors.Join(err, plain.Close())
	}
	cli := newCLITransport(executable, "--json", "--endpoint", node.GRPCAddress, "--ca-file", description.CAFile,
		"--cert-file", description.Admin.CertFile, "--key-file", description.Admin.KeyFile)
	return []*operationTransport{
		{InterfaceGRPC, apiclient.NewGRPCTransport(plain.connections[0])},
		{InterfaceJSON, json.clients[0].CallMethod},
		{InterfaceSDK, apiclient.NewSDKTransport(sdk)},
		{interfaceCLI, cli},
	}, func() { _, _ = plain.Close(), json.Close() }, nil
}

func newCLITransport(executable string, connectionFlags ...string) apiclient.Transport {
	return func(ctx context.Context, method string, request, response proto.Message) error {
		arguments, input := apiclient.FormatCommand(method, request)
		command := exec.CommandContext(ctx, executable, slices.Concat(arguments, connectionFlags)...)
		var errorOutput strings.Builder
		command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
		output, err := command.Output()
		if err != nil {
			return fmt.Errorf("%w: %s", err, errorOutput.String())
		}
		return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(output, response)
	}
}
