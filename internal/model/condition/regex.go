package condition

import (
	"regexp/syntax"
	"slices"
)

// regexSize is what the work of a regular expression depends on, beside its input.
type regexSize struct {
	instructionCount float64
	// isPrefixMatch is true if a match starts at the beginning of the input and passes each instruction at most once.
	isPrefixMatch bool
}

func measureRegex(pattern string) regexSize {
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return regexSize{} // CEL refuses the expression.
	}
	parsed = parsed.Simplify()
	compiled, _ := syntax.Compile(parsed) // Compile never fails.
	return regexSize{float64(len(compiled.Inst)), compiled.StartCond()&syntax.EmptyBeginText != 0 && !hasLoop(parsed)}
}

func hasLoop(expression *syntax.Regexp) bool {
	return expression.Op == syntax.OpStar || expression.Op == syntax.OpPlus || slices.ContainsFunc(expression.Sub, hasLoop)
}

// estimateWork bounds the steps of matchCount matches whose inputs have inputBytes together.
func (s regexSize) estimateWork(inputBytes, matchCount float64) float64 {
	if s.isPrefixMatch {
		inputBytes = min(inputBytes, matchCount*s.instructionCount)
	}
	return (inputBytes + matchCount) * s.instructionCount
}
