package faults

import (
	"context"
	"math/rand/v2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/ops/deployment"
)

// groupMembers includes the recorder's own subject, so that it can delegate as a member.
var groupMembers = []string{deployment.DefaultAdmin, "user:member-0", "user:member-1"}

// startGroupLoad adds changes of memberships, action sets and grants to groups, and checks through them at each of nodes.
func (l *load) startGroupLoad(ctx context.Context, nodes []string, options scenarioOptions) {
	l.workers.Go(func() { l.writeGroups(ctx, options.hasPolicy) })
	for number, node := range nodes {
		l.workers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(number), 1))
			for wait.Sleep(ctx, probeInterval) == nil {
				query := groupload.DrawQuery(random, groupMembers)
				if options.hasPolicy {
					query.Context = groupload.DrawContext(random)
				}
				l.sendGroupCheck(ctx, node, client.Query{
					Subject: query.Subject, Action: query.Action, Resource: query.Resource, Context: query.Context, Quorum: options.quorumOnly,
				})
			}
		})
	}
}

// writeGroups retries each write until its outcome is known. Many are refused, such as cycles and late renewals.
func (l *load) writeGroups(ctx context.Context, hasPolicy bool) {
	random := rand.New(rand.NewPCG(0, 2))
	generator := groupload.PolicyGenerator{Generator: groupload.NewGenerator(random, groupMembers, groupMembers[:1])}
	drawStep := generator.Generator.DrawStep
	if hasPolicy {
		drawStep = generator.DrawStep
	}
	var write *pb.Write
	for wait.Sleep(ctx, probeInterval) == nil {
		if write == nil {
			write = drawStep().Write
			_, operationID := writekind.GetRequest(write)
			*operationID = client.NewOperationID()
		}
		attemptContext, cancel := context.WithTimeout(ctx, hotWriteTimeout)
		results, failure := l.sendWrites(attemptContext, voters[random.IntN(len(voters))], write)
		cancel()
		if failure == nil {
			generator.ObserveResult(write, results[0])
		}
		if failure == nil || !history.IsOutcomeUnknown(failure) {
			write = nil
		}
	}
}

func (l *load) sendGroupCheck(ctx context.Context, node string, query client.Query) {
	l.recordCheck(ctx, node, query, func(ctx context.Context) (client.Decision, error) { return l.sdksByNode[node].Check(ctx, query) })
}
