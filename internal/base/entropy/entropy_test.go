package entropy

import (
	"testing"
	"testing/cryptotest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// A bubble stops the clock, and each seeding restores the kernel's generator, as the resume of a memory image does.
func TestProcessorAloneMakesResultsDiffer(t *testing.T) {
	if _, isValid := readProcessorRandom(); !isValid {
		t.Skip("the processor has no random number instruction")
	}
	drawAfterResume := func(draw func() uint64) (result uint64) {
		cryptotest.SetGlobalRandom(t, 1)
		testutil.RunInBubble(t, func(*testing.T) { result = draw() })
		return result
	}
	drawWithoutProcessor := func() uint64 { return mixInputs(0, true) }
	testutil.RequireEqual(t, "result without the processor", drawAfterResume(drawWithoutProcessor), drawAfterResume(drawWithoutProcessor))
	if result := drawAfterResume(Source{}.Uint64); result == drawAfterResume(Source{}.Uint64) {
		t.Errorf("two resumes both drew %#x", result)
	}
}

func TestJitterAloneMakesResultsDiffer(t *testing.T) {
	const resumeCount = 1000
	results := map[uint64]bool{}
	for range resumeCount {
		cryptotest.SetGlobalRandom(t, 1)
		// The clock restarts from the same reading, which leaves only the jitter within the call.
		processStart = time.Now()
		results[mixInputs(0, false)] = true
	}
	testutil.RequireEqual(t, "distinct results", len(results), resumeCount)
}
