package history

import (
	"cmp"
	"sync"
)

// formatRange bounds the index at which the cluster format rose to 4.
type formatRange struct {
	// The format was below 4 at lastEarlierIndex. It was 4 at firstKnownIndex, unless that is 0.
	lastEarlierIndex, firstKnownIndex uint64
}

type formatRecord struct {
	mutex sync.Mutex
	formatRange
}

// RecordClusterFormat notes the format that a replica had at appliedIndex. It matters only with Options.SpansUpgrade.
func (h *History) RecordClusterFormat(format uint32, appliedIndex uint64) {
	h.format.mutex.Lock()
	defer h.format.mutex.Unlock()
	if format < 4 {
		h.format.lastEarlierIndex = max(h.format.lastEarlierIndex, appliedIndex)
	} else {
		h.format.firstKnownIndex = min(cmp.Or(h.format.firstKnownIndex, appliedIndex), appliedIndex)
	}
}

func (h *History) getFormatRange() formatRange {
	if !h.options.SpansUpgrade {
		return formatRange{firstKnownIndex: 1}
	}
	return h.format.formatRange
}

// isInFormat4 reports whether op ran in format 4, which allows a subset of what the earlier formats allow:
// possibly in the lower bound, and certainly in the upper.
func (b graphBound) isInFormat4(op *operation) bool {
	if b.isLower {
		return op.effect.last > b.format.lastEarlierIndex
	}
	return b.format.firstKnownIndex != 0 && max(op.effect.first, 1) >= b.format.firstKnownIndex
}
