package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/apiclient"
)

// readsPerRound is how often a round repeats a read, which is far quicker than a write.
const readsPerRound = 5

// OperationLatency is the latency of one operation through one interface, with one call in flight.
type OperationLatency struct {
	Operation string    `json:"operation"`
	Interface Interface `json:"interface"`
	Latency
}

// operationCell collects the latencies of one operation through one interface.
type operationCell struct {
	operation *operation
	transport *operationTransport
	latencies histogram
}

// measureOperations times every operation through every interface, at the first
// replica of the first site, while the workload's load runs in the background.
// Each round visits every cell, so that noise affects them alike. A wrong answer ends the run.
func measureOperations(ctx context.Context, driver *Driver, options *Options, result *Result) error {
	cluster, isCluster := driver.target.(*ClusterTarget)
	if !isCluster {
		return fmt.Errorf("workload %s supports only the target %s", Operations, TargetGrantd)
	}
	transports, closeTransports, err := connectOperationTransports(ctx, cluster)
	if err != nil {
		return err
	}
	defer closeTransports()
	fixture, err := newOperationFixture(ctx, driver)
	if err != nil {
		return fmt.Errorf("create the grants that the operations use: %w", err)
	}
	var cells []*operationCell
	for _, operation := range fixture.listOperations() {
		for _, transport := range transports {
			if transport.name != interfaceCLI || !operation.lacksCommand {
				cells = append(cells, &operationCell{operation: operation, transport: transport})
			}
		}
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return measureLoad(ctx, driver, options, result) })
	group.Go(func() error {
		_ = wait.Sleep(ctx, driver.workload.WarmUp)
		return runOperationRounds(ctx, cells, time.Now().Add(driver.workload.Duration))
	})
	err = group.Wait()
	for _, cell := range cells {
		result.Operations = append(
			result.Operations,
			OperationLatency{cell.operation.name, cell.transport.name, cell.latencies.summarizeLatency()},
		)
	}
	return err
}

// runOperationRounds completes the first round even if end has passed.
func runOperationRounds(ctx context.Context, cells []*operationCell, end time.Time) error {
	for round := 0; ; round++ {
		for _, cell := range cells {
			if round > 0 && time.Now().After(end) {
				return nil
			}
			for range cell.operation.getCallCount(round) {
				if err := cell.timeCall(ctx); err != nil {
					return fmt.Errorf("%s through %s: %w", cell.operation.name, cell.transport.name, err)
				}
			}
		}
	}
}

func (c *operationCell) timeCall(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	request, err := c.operation.newRequest(ctx)
	if err != nil {
		return err
	}
	response, err := apiclient.NewResponse(c.operation.method)
	if err != nil {
		return err
	}
	callMethod := c.transport.callMethod
	if c.operation.isPaginated {
		callMethod = c.transport.listAllPages
	}
	start := time.Now()
	err = callMethod(ctx, c.operation.method, request, response)
	c.latencies.addCall(time.Since(start), err != nil)
	if err == nil && !c.operation.isExpected(response) {
		err = fmt.Errorf("unexpected response %.500s", fmt.Sprint(response))
	}
	return err
}

func (r *Result) writeOperations(w io.Writer) {
	if len(r.Operations) == 0 {
		return
	}
	fmt.Fprint(w, "\nOPERATION, P50 / P99 MS\tCALLS\tGRPC\tJSON\tSDK\tCLI")
	for i, cell := range r.Operations {
		if !slices.ContainsFunc(r.Operations[:i], func(earlier OperationLatency) bool { return earlier.Operation == cell.Operation }) {
			fmt.Fprintf(w, "\n%s\t%d", cell.Operation, cell.Count)
		}
		fmt.Fprintf(w, "\t%.2f / %.2f", cell.P50, cell.P99)
		if cell.Interface == InterfaceSDK && (i+1 == len(r.Operations) || r.Operations[i+1].Interface != interfaceCLI) {
			fmt.Fprint(w, "\t-")
		}
	}
	fmt.Fprintln(w)
}
