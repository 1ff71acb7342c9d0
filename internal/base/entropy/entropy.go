// Package entropy draws random numbers that a machine does not repeat after it has resumed from a memory image.
//
// An image contains the state of every software generator, including the kernel's, so crypto/rand repeats its output
// unless the hypervisor has a VMGenID device. A Source therefore also reads inputs that are not memory: the processor's
// random number instruction, or without one the jitter of its own execution time.
package entropy

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// jitterSampleCount is the number of clock readings in one result on a processor without a random number instruction.
const jitterSampleCount = 256

var processStart = time.Now()

// Source implements rand.Source of math/rand/v2. It has no state, and is safe for concurrent use.
type Source struct{}

// Uint64 returns a uniformly distributed number.
func (Source) Uint64() uint64 { return mixInputs(readProcessorRandom()) }

func mixInputs(processorRandom uint64, hasProcessorRandom bool) uint64 {
	var pool [sha256.Size + 8]byte
	rand.Read(pool[:sha256.Size])
	addInput := func(input uint64) {
		binary.LittleEndian.PutUint64(pool[sha256.Size:], input)
		sum := sha256.Sum256(pool[:])
		copy(pool[:], sum[:])
	}
	addInput(processorRandom)
	sampleCount := 1
	if !hasProcessorRandom {
		sampleCount = jitterSampleCount
	}
	for range sampleCount {
		addInput(uint64(time.Since(processStart)))
	}
	return binary.LittleEndian.Uint64(pool[:])
}
