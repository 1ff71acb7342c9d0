package witness

import (
	"encoding/binary"
	"math"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/clock"
)

// A witness and a replica of different releases share one page during an upgrade.
func TestPageKeepsTheReleasedLayout(t *testing.T) {
	const bootID = 7
	page, file, err := createPage(bootID)
	testutil.RequireNoError(t, err)
	defer file.Close()
	page.writeCounter(clock.LinearClock{BaseReference: 11, BaseValue: 12, Rate: 1})
	page.writeCounter(clock.LinearClock{BaseReference: 21, BaseValue: 22, Rate: 2})
	page.writeMark([]byte{0xab})

	var words [17]uint64
	testutil.RequireNoError(t, binary.Read(file, binary.NativeEndian, &words))
	testutil.RequireEqual(t, "first words of the page", words, [...]uint64{
		0x6772616e74640001, bootID,
		2, // The counter's generation.
		21, 22, math.Float64bits(2),
		11, 12, math.Float64bits(1),
		16: 1, // The mark's generation.
	})
}

func BenchmarkReadCounter(b *testing.B) {
	page, file, err := createPage(1)
	testutil.RequireNoError(b, err)
	defer file.Close()
	for b.Loop() {
		page.readCounter(1)
	}
}
