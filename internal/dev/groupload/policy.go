package groupload

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
)

var denyRuleNames = []string{"freeze", "incident"}

// PolicyGenerator adds deny rules to the steps of a Generator.
type PolicyGenerator struct {
	*Generator
	// floor is the cluster's time in the latest result.
	floor model.Time
}

// ObserveResult takes the result of a step that succeeded.
func (g *PolicyGenerator) ObserveResult(write *pb.Write, result *pb.WriteResult) {
	g.floor = max(g.floor, model.TimeFromProto(result.GetTimeFloor()))
	g.Generator.ObserveResult(write, result)
}

// DrawStep returns the next step.
func (g *PolicyGenerator) DrawStep() Step {
	step := g.Generator.DrawStep()
	switch kind := g.random.IntN(100); {
	case kind < 12:
		step.Caller, step.Write.Operation = "", &pb.Write_PutDenyRule{PutDenyRule: g.drawDenyRule(step.Query)}
	case kind < 18:
		request := &pb.DeleteDenyRuleRequest{Name: drawElement(g.random, denyRuleNames)}
		step.Caller, step.Write.Operation = "", &pb.Write_DeleteDenyRule{DeleteDenyRule: request}
	}
	return step
}

func (g *PolicyGenerator) drawDenyRule(query model.Query) *pb.PutDenyRuleRequest {
	request := &pb.PutDenyRuleRequest{
		Name: drawElement(g.random, denyRuleNames), Resource: history.GraphPrefix + drawElement(g.random, patterns), Ttl: g.drawTTL(),
	}
	if g.random.IntN(3) == 0 {
		request.ActionSets = []string{drawElement(g.random, actionSets)}
	} else {
		request.Actions = []string{drawElement(g.random, []string{query.Action, model.AllActions})}
	}
	for range min(g.random.IntN(3), len(g.groups)) {
		request.ExceptGroups = append(request.ExceptGroups, drawElement(g.random, g.groups))
	}
	if g.random.IntN(4) == 0 {
		request.NotBefore = g.floor.Add(g.drawTTL().AsDuration() / 4).ToProto()
	}
	return request
}
