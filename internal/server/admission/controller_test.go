package admission

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

const testMemoryBytes = 256 << 20

// runWithController runs test on a simulated clock, and verifies that it leaves nothing held.
func runWithController(t *testing.T, coreCount int, test func(*testing.T, *Controller)) {
	testutil.RunInBubble(t, func(t *testing.T) {
		c := NewController(coreCount, testMemoryBytes)
		test(t, c)
		time.Sleep(time.Minute)
		if c.GetUsedBytes() != 0 || len(c.accounts) != 0 || c.short.freeCount != coreCount || c.long.freeCount != max(coreCount, 2) {
			t.Errorf("%d bytes and %d accounts are left, and %d short and %d long steps are free",
				c.GetUsedBytes(), len(c.accounts), c.short.freeCount, c.long.freeCount)
		}
	})
}

// worker describes goroutines that run steps in a closed loop.
type worker struct {
	subject        string
	class          Class
	goroutineCount int
	stepDuration   time.Duration
}

// measureShares returns the processors that each worker used on average.
func measureShares(c *Controller, duration time.Duration, workers ...worker) []float64 {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	shares := make([]float64, len(workers))
	var mutex sync.Mutex
	var goroutines sync.WaitGroup
	for index, w := range workers {
		startStep := (*Request).StartStep
		if w.stepDuration > time.Millisecond {
			startStep = (*Request).StartLongStep
		}
		for range w.goroutineCount {
			goroutines.Go(func() {
				for ctx.Err() == nil {
					request, _ := c.StartRequest(w.subject, w.class)
					if startStep(&request, ctx) == nil {
						time.Sleep(w.stepDuration)
						mutex.Lock()
						shares[index] += w.stepDuration.Seconds() / duration.Seconds()
						mutex.Unlock()
					}
					request.Finish()
				}
			})
		}
	}
	goroutines.Wait()
	return shares
}

func TestProcessorsAreSharedByMeasuredTime(t *testing.T) {
	const short, long = time.Millisecond, 20 * time.Millisecond
	for name, test := range map[string]struct {
		workers  []worker
		expected []float64
	}{
		"one caller uses all":     {[]worker{{"a", Check, 8, short}}, []float64{2}},
		"more and longer steps":   {[]worker{{"a", Check, 200, short}, {"b", Check, 4, short / 2}}, []float64{1, 1}},
		"checks outweigh grants":  {[]worker{{"a", Check, 8, short}, {"b", Write, 8, short}, {"c", Write, 8, short}}, []float64{1.6, 0.2, 0.2}},
		"own revocations":         {[]worker{{"a", Check, 200, short}, {"a", Urgent, 4, short}}, []float64{1, 1}},
		"scans of an idle server": {[]worker{{"a", Bulk, 200, long}, {"b", Bulk, 1, long}}, []float64{1, 1}},
		"scans beside checks":     {[]worker{{"a", Bulk, 200, long}, {"b", Check, 1, short}}, []float64{0.5, 1}},
		"one scan at a time":      {[]worker{{"a", Bulk, 1, long}, {"b", Check, 1, short}}, []float64{0.5, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithController(t, 2, func(t *testing.T, c *Controller) {
				actual := measureShares(c, 3*time.Second, test.workers...)
				if !slices.EqualFunc(actual, test.expected, func(a, b float64) bool { return math.Abs(a-b) < 0.1*b }) {
					t.Errorf("shares = %.2f, expected %.2f", actual, test.expected)
				}
			})
		})
	}
}

func TestCongestedInputIsReadByRank(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "[0 1 2]", 2 * congestionDelay: "[2 1 0]", 2 * time.Second: "[]"} {
		runWithController(t, 1, func(t *testing.T, c *Controller) {
			running, _ := c.StartRequest("a", Check)
			_ = running.StartStep(t.Context())
			go func() { _ = c.PaceInput(t.Context(), Input{Subject: "a", Class: Check}) }()
			synctest.Wait()
			time.Sleep(delay)
			var order []int
			var readers sync.WaitGroup
			for index := range 3 {
				readers.Go(func() {
					request, _ := c.StartRequest("a", Check)
					defer request.Finish()
					if request.startShortStep(t.Context(), -int64(index), time.Second) == nil {
						order = append(order, index)
					}
				})
				synctest.Wait()
			}
			time.Sleep(delay)
			running.Finish()
			if readers.Wait(); fmt.Sprint(order) != expected {
				t.Errorf("order after %s = %v, expected %s", delay, order, expected)
			}
		})
	}
}

func TestAbandonedWorkGetsNoProcessor(t *testing.T) {
	for _, startStep := range []func(*Request, context.Context) *apierror.Error{(*Request).StartStep, (*Request).StartLongStep} {
		runWithController(t, 1, func(t *testing.T, c *Controller) {
			running, _ := c.StartRequest("a", Check)
			_ = startStep(&running, t.Context())
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			request, _ := c.StartRequest("a", Check)
			defer request.Finish()
			// The second attempt finds a free processor.
			for range 2 {
				if err := startStep(&request, ctx); err == nil || err.Code != codes.DeadlineExceeded {
					t.Errorf("error = %v, expected DEADLINE_EXCEEDED", err)
				}
				running.Finish()
			}
		})
	}
}

func TestStalledUploadsLeaveMemoryForOthers(t *testing.T) {
	const maxMessageBytes = 32 << 20
	for callerCount, otherBytes := range map[int]int{1: maxMessageBytes, 20: 8 << 10} {
		runWithController(t, 2, func(t *testing.T, c *Controller) {
			for index := range 2000 {
				go func() {
					request, err := c.StartRequest(fmt.Sprint(index%callerCount), Check)
					defer request.Finish()
					if err == nil && request.ReserveMemory(t.Context(), maxMessageBytes, true) == nil {
						time.Sleep(2 * memoryTimeout)
					}
				}()
				synctest.Wait()
			}
			request, err := c.StartRequest("other", Check)
			defer request.Finish()
			if err = cmp.Or(err, request.ReserveMemory(t.Context(), otherBytes, false)); err != nil || c.GetUsedBytes() > testMemoryBytes {
				t.Errorf("beside %d callers: error %v with %d bytes in use", callerCount, err, c.GetUsedBytes())
			}
		})
	}
}

func TestLargeRequestsOfOneCallerRunInSequence(t *testing.T) {
	runWithController(t, 2, func(t *testing.T, c *Controller) {
		start := time.Now()
		var requests sync.WaitGroup
		for range 5 {
			requests.Go(func() {
				request, _ := c.StartRequest("a", Bulk)
				defer request.Finish()
				if err := request.ReserveMemory(t.Context(), 20<<20, true); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Second)
			})
		}
		if requests.Wait(); time.Since(start) != 5*time.Second {
			t.Errorf("five requests of 1 s took %s of simulated time, expected 5s", time.Since(start))
		}
	})
}

func TestOnlyOrdinaryCheckBatchesAreDecodedWithoutThrottling(t *testing.T) {
	const stepCount, stepDuration = 2000, time.Millisecond
	for _, testCase := range []struct {
		class         Class
		byteCount     int
		expectedShare float64
	}{{Check, 128 << 10, 1}, {Check, 1 << 20, minShare}, {Bulk, 128 << 10, minShare}} {
		runWithController(t, 1, func(t *testing.T, c *Controller) {
			runStep := func(class Class, byteCount int, duration time.Duration) {
				request, _ := c.StartRequest("user:alice", class)
				defer request.Finish()
				if err := request.StartStepForBytes(t.Context(), byteCount); err != nil {
					t.Fatal(err)
				}
				time.Sleep(duration)
			}
			start := time.Now()
			for range stepCount {
				runStep(testCase.class, testCase.byteCount, stepDuration)
				runStep(Check, 0, 0)
			}
			if share := float64(stepCount*stepDuration) / float64(time.Since(start)); math.Abs(share-testCase.expectedShare) > 0.05 {
				t.Errorf("%+v: decoding used %.2f processors", testCase, share)
			}
		})
	}
}
