package entropy

import (
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// hasRNDR reads HWCAP2_RNG from the entry AT_HWCAP2 of the auxiliary vector.
var hasRNDR = sync.OnceValue(func() bool {
	const hardwareCapabilities2, randomNumberBit = 26, 1 << 16
	entries, _ := unix.Auxv() // Without the vector, the jitter remains.
	return slices.ContainsFunc(
		entries,
		func(entry [2]uintptr) bool { return entry[0] == hardwareCapabilities2 && entry[1]&randomNumberBit != 0 },
	)
})

func readProcessorRandom() (value uint64, isValid bool) {
	if !hasRNDR() {
		return 0, false
	}
	return executeRNDR()
}

func executeRNDR() (value uint64, isValid bool)
