package bench

import (
	"math"
	"math/bits"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// Each power of two has 2^precisionBits buckets, so a quantile is at most 1.6% too high.
	precisionBits = 6
	// maxMicroseconds is about a minute. Longer latencies count as this.
	maxMicroseconds = 1<<26 - 1
	bucketCount     = (26 - precisionBits + 1) << precisionBits
)

// Milliseconds is a latency. It is infinite if the quantile falls on a failed call.
type Milliseconds float64

// infiniteInJSON stands for infinity, which JSON lacks. As a number it fails every comparison with a target, which null would not.
const infiniteInJSON = "1e9"

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(infiniteInJSON), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Seconds() * 1000)
}

// Latency summarizes one class of calls. Count includes the failed ones.
type Latency struct {
	Count       uint64       `json:"count"`
	FailedCount uint64       `json:"failed_count"`
	P50         Milliseconds `json:"p50_ms"`
	P99         Milliseconds `json:"p99_ms"`
	P999        Milliseconds `json:"p999_ms"`
	Max         Milliseconds `json:"max_ms"`
}

// histogram is a lock-free log-linear histogram of microseconds, in which failures rank above every latency.
type histogram struct {
	buckets     [bucketCount]atomic.Uint64
	failedCount atomic.Uint64
}

func (h *histogram) addCall(latency time.Duration, isFailed bool) {
	if isFailed {
		h.failedCount.Add(1)
		return
	}
	value := uint64(min(max(latency.Microseconds(), 0), maxMicroseconds))
	shift := max(bits.Len64(value)-precisionBits-1, 0)
	h.buckets[shift<<precisionBits+int(value>>shift)].Add(1)
}

func (h *histogram) addHistogram(other *histogram) {
	for i := range h.buckets {
		h.buckets[i].Add(other.buckets[i].Load())
	}
	h.failedCount.Add(other.failedCount.Load())
}

func (h *histogram) summarizeLatency() Latency {
	failedCount := h.failedCount.Load()
	count := failedCount
	for i := range h.buckets {
		count += h.buckets[i].Load()
	}
	return Latency{
		count,
		failedCount,
		h.getQuantile(0.5, count),
		h.getQuantile(0.99, count),
		h.getQuantile(0.999, count),
		h.getQuantile(1, count),
	}
}

// getQuantile returns the upper end of the bucket that holds the quantile.
func (h *histogram) getQuantile(quantile float64, count uint64) Milliseconds {
	if count == 0 {
		return 0
	}
	rank, seen := uint64(math.Ceil(quantile*float64(count))), uint64(0)
	for i := range h.buckets {
		if seen += h.buckets[i].Load(); seen >= rank {
			shift := max(i>>precisionBits-1, 0)
			return Milliseconds((i-shift<<precisionBits+1)<<shift) / 1000
		}
	}
	return Milliseconds(math.Inf(1))
}
