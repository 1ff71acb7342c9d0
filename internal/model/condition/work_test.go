package condition

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"cel.dev/cel-go/cel"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const secretScan = `context.labels.all(label, !context.text.matches("[A-Za-z0-9+/]{40,240}=") &&
	!context.text.matches("[0-9a-f]{32,240}:"))`

var sharedLists = "[[1]" + strings.Repeat(".map(x,[x,x,x,x,x,x,x,x])", 14) + "].all(y,y==y)"

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func newLabelContext(t *testing.T, labelCount, textBytes int) model.Context {
	labels, text := strings.Repeat(`"x",`, labelCount-1), strings.Repeat("z", textBytes)
	return parseContext(t, fmt.Sprintf(`{"labels": [%s"x"], "text": %q}`, labels, text))
}

// The type checker allocates in each of its steps. Each expression is short enough to end without the bound too.
func TestCompilationIsBoundedForGrowingTypes(t *testing.T) {
	for _, expression := range []string{
		"[1]" + strings.Repeat(".map(x,[{}].filter(m,m[x]==x)[0])", 13) + ".size()>0",
		"[[1]]" + strings.Repeat(".map(x,[[][0]].filter(m,m[x]==x)[0])", 13) + ".size()>0",
		"[[1]].all(a," + strings.Repeat("[].all(b,b[a]==a&&[].all(a,a[b]==b&&", 9) + "true" + strings.Repeat("))", 9) + ")",
		strings.Repeat("[", 240) + "1" + strings.Repeat("]", 240) + "==[]",
		strings.Repeat("type(", 240) + "1" + strings.Repeat(")", 240) + "==int",
		"[1]" + strings.Repeat(".map(x,{1:{1:x}})", 60) + "==[]",
	} {
		var program *Program
		if allocatedBytes := measureAllocatedBytes(
			func() { program = compileProgram(Source{Expression: expression, CoercesValues: true}) },
		); allocatedBytes > 64<<20 {
			t.Errorf("compiling %.60s allocated %d MiB", expression, allocatedBytes>>20)
		}
		testutil.RequireNoError(t, program.err)
	}
}

func TestWorkBeyondCELsEstimateIsRefused(t *testing.T) {
	for _, expression := range []string{
		sharedLists, secretScan,
		`context.labels.all(label, context.text.matches("[a-z]{20,60}="))`,
		`[context.text]` + strings.Repeat(".map(x,dyn(x+x))", 30) + ".size()>0",
		`context.a.matches("(?i)` + strings.Repeat(`[B-\U0001e942]`, 2) + `")`,
		`context.a.matches(r"(?si:[B-\x{1e942}])")`,
	} {
		if failure := Validate("expression", expression); failure == nil || failure.Reason != apierror.LimitExceeded {
			t.Errorf("the refusal of %.80s is %v, expected %s", expression, failure, apierror.LimitExceeded)
		}
	}
}

func TestUsualExpressionsAreWithinTheLimits(t *testing.T) {
	for _, expression := range []string{
		`context.labels.all(label, label.matches("^[a-z0-9-]{1,63}$"))`,
		`context.name.matches("^.{1,200}$") && context.mail.matches("(?i)^[a-zа-я0-9._-]{1,64}@[a-z0-9.-]+$")`,
		`context.a.exists(x, x in context.b) && context.c.all(x, x in context.d)`,
		`context.items.filter(x, x.kind == "disk").map(x, x.owner).all(owner, owner == context.user || owner.startsWith(context.team + "/"))`,
		`[cidr("10.0.0.0/8"), cidr("192.168.0.0/16")].exists(network, network.containsIP(context.ip)) && context.risks == []`,
		`context.mail.matches("^[a-z0-9._-]{1,64}@[a-z0-9-]{1,63}(\\.[a-z0-9-]{1,63})+$")`,
		`context.roles.exists(role, role == "admin" && context.ticket.matches("INC-[0-9]+"))`,
		`context.kind.matches("(?i)^(prod|障害-対応|変更-申請|緊急-作業)$")`,
		`context.times.all(x, timestamp(x).getHours("UTC") < 18)`,
	} {
		testutil.RequireEqual(t, "the refusal of "+expression, Validate("expression", expression), nil)
	}
}

// Version 0.5.0 accepted these expressions, so a cluster can have them.
func TestStoredExpressionIsEvaluatedOnlyWithinTheLimit(t *testing.T) {
	for _, test := range []struct {
		expression   string
		checkContext model.Context
		expected     pb.Reason
	}{
		{sharedLists, model.Context{}, pb.Reason_CONDITION_FAILED},
		{secretScan, newLabelContext(t, 128, 3300), pb.Reason_CONDITION_FAILED},
		{secretScan, newLabelContext(t, 3, 3300), pb.Reason_ALLOWED},
		{secretScan, newLabelContext(t, 30, 100), pb.Reason_ALLOWED},
	} {
		result := getCoercingProgram(test.expression).Evaluate(test.checkContext, testInterval)
		if result.Reason != test.expected || test.expected != pb.Reason_ALLOWED && !strings.Contains(result.Err.Error(), "simpler") {
			t.Errorf("%.60s gives %+v, expected %v", test.expression, result, test.expected)
		}
	}
}

func TestCostFollowsTheBytesOfTheContext(t *testing.T) {
	program := getCoercingProgram(`context.text.matches("[a-z]{20,60}=")`)
	// A match of 3,000 bytes can visit each of the 100 instructions for each byte.
	if cost := program.EstimateCost(newLabelContext(t, 1, 3000)); cost < 300_000 {
		t.Errorf("the cost on a long text is %d, expected at least 300,000", cost)
	}
	if cost := getCoercingProgram(`context.mfa == true`).EstimateCost(newLabelContext(t, 128, 3000)); cost > 10 {
		t.Errorf("the cost of a flag beside a long text is %d, expected at most 10", cost)
	}
}

// drawList returns an expression whose value is a list. It can use the variable x.
func drawList(random *rand.Rand, depth int) string {
	if depth == 0 {
		return []string{"context.labels", "[context.text]", "[x]", "[x, x, x]", "[]", "[context]"}[random.IntN(6)]
	}
	forms := []string{
		"%s.map(x, %s)", "%s.map(x, x + x).filter(x, x in %s)", "(%s + %s)", "[%s, %s]", `[{"k": %s}.k, %s]`, "%s.filter(x, [x] != %s)",
		"(x == 1 ? %s : %s)", `%s.map(x, [x, x, x, x] == %s ? [] : [x, x, x, x])`, "%s.map(x, x + x).map(x, x + x).map(x, [x] + %s)",
	}
	return fmt.Sprintf(forms[random.IntN(len(forms))], drawList(random, depth-1), drawList(random, random.IntN(depth)))
}

// An evaluation allocates for each iteration, element and byte that it creates, so its allocations measure its work.
func TestRandomExpressionsStayWithinTheirEstimates(t *testing.T) {
	const bytesPerStep, decodingBytes, maxTestedStepCount = 256, 256 << 10, 1_000_000
	random, checkContext, evaluatedCount := rand.New(rand.NewPCG(1, 2)), newLabelContext(t, 128, 3300), 0
	environment, err := getEnvironment()
	testutil.RequireNoError(t, err)
	for range 400 {
		expression := fmt.Sprintf("[dyn(context.text)].all(x, [%s].all(y, y == y && size(y) %% 2 == 0))", drawList(random, 1+random.IntN(4)))
		program := compileProgram(Source{Expression: expression, CoercesValues: true})
		stepCount, err := program.getStepCount(checkContext)
		if err != nil || stepCount > maxTestedStepCount {
			continue
		}
		evaluatedCount++
		var result Result
		allocatedBytes := measureAllocatedBytes(func() { result = program.Evaluate(checkContext, testInterval) })
		if allocatedBytes > uint64(stepCount*bytesPerStep+decodingBytes) {
			t.Errorf("%s allocated %d bytes in an estimated %d steps", expression, allocatedBytes, stepCount)
		}
		// Flattening the types and coercing the values must not change the value of an expression that has a type without them.
		if checked, issues := environment.Compile(expression); issues.Err() == nil {
			program.compiled, err = environment.Program(checked, cel.EvalOptions(cel.OptOptimize))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "the result of "+expression, result.Reason, program.Evaluate(checkContext, testInterval).Reason)
		}
	}
	if evaluatedCount < 100 {
		t.Errorf("%d expressions were evaluated, expected at least 100", evaluatedCount)
	}
}
