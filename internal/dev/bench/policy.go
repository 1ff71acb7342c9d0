package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	conditionExpression = `context.mfa == true && cidr("10.0.0.0/8").containsIP(context.ip)`
	contextCount        = 4096
	// ruleLifetimeMargin covers the load of the grants, which precedes the measurement.
	ruleLifetimeMargin = time.Hour
)

// rulePatterns follow a service's path, and take a number.
var rulePatterns = []string{"projects/%d", "projects/%d/**", "*/%d/**", "projects/%d/objects/*", "projects/*/shared/%d"}

// conditionalLoad is the zero value for a workload without conditions.
type conditionalLoad struct {
	conditionName string
	// contexts all meet the condition.
	contexts []client.CheckContext
}

func newConditionalLoad(workload *Workload) (load conditionalLoad) {
	if !workload.HasConditions {
		return load
	}
	load.conditionName = "grantd-bench"
	for number := range contextCount {
		fields := map[string]any{"mfa": true, "ip": fmt.Sprintf("10.7.%d.%d", number/256, number%256), "device": fmt.Sprint("laptop-", number)}
		encoded, _ := client.NewCheckContext(fields) // These fields are valid.
		load.contexts = append(load.contexts, encoded)
	}
	return load
}

func (l *conditionalLoad) selectContext(variation uint32) client.CheckContext {
	if len(l.contexts) == 0 {
		return client.CheckContext{}
	}
	return l.contexts[variation%contextCount]
}

// loadPolicy writes the condition, and this shard's part of the deny rules.
func (d *Driver) loadPolicy(ctx context.Context) error {
	var writes []*pb.Write
	if name := d.population.conditions.conditionName; name != "" {
		request := &pb.PutConditionRequest{OperationId: client.NewOperationID(), Name: name, Expression: conditionExpression}
		writes = append(writes, &pb.Write{Operation: &pb.Write_PutCondition{PutCondition: request}})
	}
	for number := range (d.workload.DenyRuleCount + d.shardCount - 1) / d.shardCount {
		writes = append(writes, &pb.Write{Operation: &pb.Write_PutDenyRule{PutDenyRule: d.newDenyRule(number)}})
	}
	for batch := range slices.Chunk(writes, loadBatchSize) {
		results, err := d.sites[0].writer.Write(ctx, batch)
		for _, result := range results {
			if result.GetError() != nil {
				err = apierror.FromProto(result.GetError())
			}
		}
		if err != nil {
			return fmt.Errorf("write the condition and the deny rules: %w", err)
		}
	}
	return nil
}

// newDenyRule makes the first rules cover one service each, so that every check meets a rule.
func (d *Driver) newDenyRule(number int) *pb.PutDenyRuleRequest {
	prefix, pattern := d.population.namespace, model.AllResources
	if d.workload.GroupCount > 0 {
		prefix = history.GraphPrefix + prefix
	}
	if number >= len(services) {
		pattern = fmt.Sprintf(rulePatterns[number%len(rulePatterns)], number)
	}
	return &pb.PutDenyRuleRequest{
		OperationId: client.NewOperationID(), Name: fmt.Sprint(d.population.namespace, "-", number), Actions: []string{"decommission"},
		Resource: prefix + "/" + services[number%len(services)] + "/" + pattern,
		Ttl:      durationpb.New(d.workload.WarmUp + d.workload.Duration + ruleLifetimeMargin),
	}
}
