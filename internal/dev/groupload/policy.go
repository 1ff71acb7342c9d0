package groupload

import (
	"fmt"
	"math/rand/v2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
)

var (
	denyRuleNames  = []string{"freeze", "incident"}
	conditionNames = []string{"trusted", "trained"}
)

const maxLevel = 3

// DrawContext returns the context of a check for the conditions of a PolicyGenerator.
func DrawContext(random *rand.Rand) (drawn model.Context) {
	if level := random.IntN(maxLevel + 1); level > 0 {
		drawn, _ = model.ParseContext(fmt.Appendf(nil, `{%q: %d}`, history.LevelKey, level))
	}
	return drawn
}

// GetLevel returns history.Check.Level for a context.
func GetLevel(checkContext model.Context) int64 {
	level, _ := checkContext.FindValue(history.LevelKey).(float64)
	return int64(level)
}

// PolicyGenerator adds deny rules, conditions, grants to everyone and atomic writes to the steps of a Generator.
type PolicyGenerator struct {
	*Generator
	// floor is the cluster's time in the latest result.
	floor model.Time
}

// ObserveResult takes the result of a step that succeeded.
func (g *PolicyGenerator) ObserveResult(write *pb.Write, result *pb.WriteResult) {
	g.floor = max(g.floor, model.TimeFromProto(result.GetTimeFloor()))
	g.Generator.ObserveResult(write, result)
	for index, step := range writekind.ListAtomicWrites(write.GetAtomicWrite()) {
		g.Generator.ObserveResult(step, result.Results[index])
	}
}

// DrawStep returns the next step.
func (g *PolicyGenerator) DrawStep() Step {
	step := g.drawSingleStep()
	if g.random.IntN(5) > 0 {
		return step
	}
	batch := &pb.BatchWriteRequest{Atomic: true, Writes: []*pb.Write{step.Write}}
	for range 1 + g.random.IntN(3) {
		batch.Writes = append(batch.Writes, g.drawSingleStep().Write)
		if write, failure := writekind.NewAtomicWrite(batch); failure == nil {
			step.Write = write
		}
	}
	return step
}

func (g *PolicyGenerator) drawSingleStep() Step {
	step := g.Generator.DrawStep()
	switch kind := g.random.IntN(100); {
	case kind < 12:
		step.Caller, step.Write.Operation = "", &pb.Write_PutDenyRule{PutDenyRule: g.drawDenyRule(step.Query)}
	case kind < 18:
		request := &pb.DeleteDenyRuleRequest{Name: drawElement(g.random, denyRuleNames)}
		step.Caller, step.Write.Operation = "", &pb.Write_DeleteDenyRule{DeleteDenyRule: request}
	case kind < 26:
		step.Caller, step.Write.Operation = "", &pb.Write_PutCondition{PutCondition: g.drawCondition()}
	case kind < 27:
		request := &pb.DeleteConditionRequest{Name: drawElement(g.random, conditionNames)}
		step.Caller, step.Write.Operation = "", &pb.Write_DeleteCondition{DeleteCondition: request}
	case kind < 70 && step.Write.GetGrant() != nil:
		request := step.Write.GetGrant()
		if request.Condition = drawElement(g.random, conditionNames); kind < 37 {
			request.Subject, request.Group, request.DelegationDepth = "", model.EveryoneGroup, 0
		}
	case kind < 50 && step.Write.GetDelegate() != nil:
		step.Write.GetDelegate().Condition = drawElement(g.random, conditionNames)
	}
	step.Query.Context = DrawContext(g.random)
	return step
}

func (g *PolicyGenerator) drawCondition() *pb.PutConditionRequest {
	request := &pb.PutConditionRequest{Name: drawElement(g.random, conditionNames)}
	level := g.random.IntN(maxLevel + 1)
	if level > 0 {
		request.Expression = fmt.Sprintf(history.LevelExpressionFormat, level)
	}
	if level <= 1 && len(g.groups) > 0 {
		request.RequiredGroups = []string{drawElement(g.random, g.groups)}
	}
	return request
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
