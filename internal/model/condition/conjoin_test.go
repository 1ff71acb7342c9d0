package condition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"cel.dev/cel-go/common/types"

	"polaris.example/grantd/internal/base/testutil"
)

func TestCompactConjunctionHasCommonPartsOnce(t *testing.T) {
	for _, test := range []struct{ first, second, expected string }{
		{`a || b || c`, `c||a // comment`, `a || c`},
		{`a && (b || c)`, `a && (b || d)`, `a && (b || c && d)`},
		{`x in [1, 2, 3]`, `x in [3, 1]`, `x in [1, 3]`},
		{`x in [1, 2]`, `y in [1, 2]`, `x in [1, 2] && y in [1, 2]`},
		{`[1, 2].exists(n, n < x)`, `[1, 3].exists(n, n < x)`, `[1].exists(n, n < x) || [2].exists(n, n < x) && [3].exists(n, n < x)`},
		{`a ? b : c`, `!(a || b)`, `(a ? b : c) && !(a || b)`},
		{`a`, `a ||`, ``},
	} {
		testutil.RequireEqual(t, "the conjunction", ConjoinCompactly(test.first, test.second), test.expected)
	}
}

func generateTest(random *rand.Rand, depth int) string {
	list := strings.Join([]string{"0", "1", "2", "3"}[random.IntN(2):2+random.IntN(3)], ", ")
	if depth == 0 {
		return []string{"context.a", "context.b", "context.n in [" + list + "]", "[" + list + "].exists(e, e > context.n)"}[random.IntN(4)]
	}
	format := []string{"(%s) || (%s)", "(%s) || (%s)", "(%s) && (%s)", "!(%s) || !(!(%s))"}[random.IntN(4)]
	return fmt.Sprintf(format, generateTest(random, random.IntN(depth)), generateTest(random, random.IntN(depth)))
}

func TestCompactConjunctionIsTrueExactlyIfBothExpressionsAre(t *testing.T) {
	environment, err := getEnvironment()
	testutil.RequireNoError(t, err)
	listResults := func(expression string) (results []bool) {
		checked, issues := environment.Compile(expression)
		testutil.RequireNoError(t, issues.Err())
		program, err := environment.Program(checked)
		testutil.RequireNoError(t, err)
		for number := range 36 {
			// A string makes the test of that key fail with an error.
			values := []any{true, false, "text"}
			result, _, _ := program.Eval(map[string]any{"context": map[string]any{"a": values[number%3], "b": values[number/3%3], "n": number / 9}})
			results = append(results, result == types.True)
		}
		return results
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		first, second := generateTest(random, random.IntN(4)), generateTest(random, random.IntN(4))
		testutil.RequireEqual(t, "the results of "+first+" and "+second,
			fmt.Sprint(listResults(ConjoinCompactly(first, second))), fmt.Sprint(listResults("("+first+") && ("+second+")")))
	}
}
