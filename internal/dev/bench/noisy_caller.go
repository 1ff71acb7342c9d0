package bench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	noisyConnectionCount = 4
	// noisyProcessorDivisor leaves most of the generator's processors to the load.
	noisyProcessorDivisor = 8
)

// noisyTask is one action of a scenario, for a process of its own: its handshakes and its garbage would delay the load.
type noisyTask struct {
	ScenarioIndex int
	IsFlood       bool
	Subject       string
	// ParentGrantID is a grant of Subject, from which it may delegate.
	ParentGrantID string
	// GrantCount is the size of a bulk load.
	GrantCount  int
	Node        config.NodeEndpoints
	CAFile      string
	Credentials config.Credentials
	// PeopleCredentials has noisyScenario.personCount elements.
	PeopleCredentials []config.Credentials
}

// newNoisyTask creates a caller for the last replica. In a dev cluster that is alone at its site, so its clients cannot avoid it.
func newNoisyTask(ctx context.Context, cluster *ClusterTarget, scenarioIndex, grantCount int) (task noisyTask, err error) {
	description, admin := cluster.options.Description, cluster.statusClients[0]
	task = noisyTask{
		ScenarioIndex: scenarioIndex, Subject: "service:noisy-" + client.NewOperationID(), GrantCount: grantCount,
		Node: description.Nodes[len(description.Nodes)-1], CAFile: description.CAFile,
	}
	if task.Credentials, err = cluster.options.IssueCredentials(task.Subject); err != nil {
		return task, err
	}
	parent, err := admin.Grant(ctx, &pb.GrantRequest{
		Subject: task.Subject, Resource: "noisy/**", Actions: []string{"*"}, Ttl: durationpb.New(7 * 24 * time.Hour), DelegationDepth: 1,
	})
	for _, role := range noisyScenarios[scenarioIndex].roles {
		request := &pb.RoleRequest{Subject: task.Subject, Role: role}
		if role == "agent" {
			request.Scopes = []string{"**"}
		}
		if err == nil {
			_, err = admin.AddRole(ctx, request)
		}
	}
	task.ParentGrantID = parent.GetGrant().GetGrantId()
	return task, err
}

// prepareScenario creates the data and the credentials that the task's scenario needs.
func (t *noisyTask) prepareScenario(ctx context.Context, cluster *ClusterTarget, people *population) error {
	scenario := noisyScenarios[t.ScenarioIndex]
	for index := range scenario.personCount {
		// The last subjects have few grants, so that a page of their history is the longest search.
		credentials, err := cluster.options.IssueCredentials(people.formatSubject(max(len(people.subjects)-1-index, 1)))
		if err != nil {
			return err
		}
		t.PeopleCredentials = append(t.PeopleCredentials, credentials)
	}
	setup := &noisySetup{noisyTask: t, ctx: ctx, admin: cluster.statusClients[0]}
	if scenario.prepare != nil {
		scenario.prepare(setup)
	}
	return setup.err
}

// runProcess runs the task in a child process until it or ctx ends, and returns its outcomes.
func (t *noisyTask) runProcess(ctx context.Context) (outcomes map[string]uint64, err error) {
	executable, executableError := os.Executable()
	encoded, encodingError := json.Marshal(t)
	command := exec.CommandContext(context.WithoutCancel(ctx), executable, "bench", "run-noisy-caller", string(encoded))
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(max(runtime.GOMAXPROCS(0)/noisyProcessorDivisor, 2)))
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	if err := errors.Join(executableError, encodingError, inputError); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = input.Close() })()
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(output, &outcomes)
	return outcomes, err
}

// noisyCaller is the second caller of one scenario. It never backs off.
type noisyCaller struct {
	noisyTask
	tlsConfig  *tls.Config
	grpcClient *plainClient
	httpClient *http.Client

	mutex    sync.Mutex
	outcomes map[string]uint64
}

func connectNoisyCaller(ctx context.Context, task noisyTask) (c *noisyCaller, err error) {
	c = &noisyCaller{noisyTask: task, outcomes: map[string]uint64{}}
	if c.tlsConfig, err = client.NewTLSConfig(c.CAFile, c.Credentials.CertFile, c.Credentials.KeyFile); err != nil {
		return nil, err
	}
	c.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: c.tlsConfig.Clone(), MaxIdleConnsPerHost: 256}}
	c.grpcClient, err = connectPlainClient(ctx, slices.Repeat([]string{c.Node.GRPCAddress}, noisyConnectionCount), c.tlsConfig)
	return c, err
}

// RunNoisyCaller runs the task of the parent process until it or input ends, and writes its outcomes to output.
func RunNoisyCaller(ctx context.Context, encodedTask string, input io.Reader, output io.Writer) error {
	var task noisyTask
	if err := json.Unmarshal([]byte(encodedTask), &task); err != nil {
		return err
	}
	c, err := connectNoisyCaller(ctx, task)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()
	action := noisyScenarios[c.ScenarioIndex].runOnce
	if c.IsFlood {
		action = noisyScenarios[c.ScenarioIndex].runFlood
	}
	return errors.Join(action(c, ctx), json.NewEncoder(output).Encode(c.outcomes))
}

func (c *noisyCaller) selectConnection() *grpc.ClientConn {
	return c.grpcClient.connections[c.grpcClient.callCount.Add(1)%noisyConnectionCount]
}

func (c *noisyCaller) recordOutcome(err error) {
	outcome := "OK"
	if err != nil {
		outcome = apierror.From(err).Reason
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outcomes[outcome]++
}

// repeatCall keeps concurrency calls in flight until ctx ends. Their failures are outcomes, so it returns nil.
func (c *noisyCaller) repeatCall(ctx context.Context, concurrency int, call func() error) error {
	var calls sync.WaitGroup
	for range concurrency {
		calls.Go(func() {
			for err := call(); ctx.Err() == nil; err = call() {
				c.recordOutcome(err)
			}
		})
	}
	calls.Wait()
	return nil
}

// repeatRequest is repeatCall for one gRPC request. It encodes that once and decodes no response, which spares the generator.
func (c *noisyCaller) repeatRequest(ctx context.Context, concurrency int, fullMethodName string, request proto.Message) error {
	encoded, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	return c.repeatCall(ctx, concurrency, func() error {
		return c.selectConnection().Invoke(
			ctx,
			fullMethodName,
			encoded,
			nil,
			grpc.ForceCodecV2(rawCodec{}),
			grpc.MaxCallRecvMsgSize(math.MaxInt32),
		)
	})
}

// rawCodec sends a []byte and discards the response.
type rawCodec struct{}

func (rawCodec) Name() string                         { return "proto" }
func (rawCodec) Unmarshal(mem.BufferSlice, any) error { return nil }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}

// sendWrites sends writeCount writes in batches. A batch is repeated until it has results, and its outcome is that of its last write.
func (c *noisyCaller) sendWrites(ctx context.Context, writeCount int, newWrite func(index int) *pb.Write) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loadConcurrency)
	for start := 0; start < writeCount && ctx.Err() == nil; start += loadBatchSize {
		request := newWriteBatch(start, min(start+loadBatchSize, writeCount), newWrite)
		group.Go(func() error { return retryCall(ctx, func() error { return c.sendBatch(ctx, request) }) })
	}
	return group.Wait()
}

// sendBatch repeats request for as long as it is refused with OVERLOADED.
func (c *noisyCaller) sendBatch(ctx context.Context, request *pb.BatchWriteRequest) error {
	for {
		response, err := c.grpcClient.selectService().BatchWrite(ctx, request, grpc.MaxCallRecvMsgSize(math.MaxInt32))
		if results := response.GetResults(); err == nil && results[len(results)-1].GetError() != nil {
			c.recordOutcome(apierror.FromProto(results[len(results)-1].GetError()))
		} else {
			c.recordOutcome(err)
		}
		if err == nil || apierror.From(err).Reason != apierror.Overloaded {
			return err
		}
	}
}

// newDelegation completes request as a delegation of the caller to itself.
func (c *noisyCaller) newDelegation(request *pb.DelegateRequest) *pb.Write {
	request.OperationId, request.ParentGrantId, request.Subject = client.NewOperationID(), c.ParentGrantID, c.Subject
	return &pb.Write{Operation: &pb.Write_Delegate{Delegate: request}}
}

// sendHTTP posts a body of byteCount bytes, and returns the error in the response.
func sendHTTP(ctx context.Context, httpClient *http.Client, url, contentType string, body io.Reader, byteCount int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return err
	}
	request.ContentLength = int64(byteCount)
	request.Header.Set("Content-Type", contentType)
	response, err := httpClient.Do(request)
	if err != nil {
		return apierror.New(apierror.Unreachable, "%v", err)
	}
	defer response.Body.Close()
	if code := response.Header.Get("Grpc-Status"); code != "" {
		return &apierror.Error{Reason: "GRPC_STATUS_" + code}
	}
	var failure struct{ Reason string }
	if err := json.NewDecoder(response.Body).Decode(&failure); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return &apierror.Error{Reason: failure.Reason}
}
