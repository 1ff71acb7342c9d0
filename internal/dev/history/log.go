package history

import (
	"bytes"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

const (
	logCount = 4
	// blockSize bounds the compression work that delays one caller.
	blockSize  = 32 << 10
	shardCount = 16
)

// recordLog is an unordered set of encoded records in compressed blocks. Blocks
// hold no pointers, so garbage collection does not slow down as the log grows.
type recordLog struct {
	shards [shardCount]logShard
}

type logShard struct {
	mutex   sync.Mutex
	open    []byte // whole records that are not compressed yet
	scratch []byte
	blocks  [][]byte
}

// appendRecord uses the first uncontended shard, so a single-threaded caller gets a deterministic log.
func (l *recordLog) appendRecord(encode func([]byte) []byte) {
	shard := l.lockShard()
	defer shard.mutex.Unlock()
	shard.open = encode(shard.open)
	if len(shard.open) >= blockSize {
		shard.sealBlock()
	}
}

func (l *recordLog) lockShard() *logShard {
	for i := range l.shards {
		if l.shards[i].mutex.TryLock() {
			return &l.shards[i]
		}
	}
	l.shards[0].mutex.Lock()
	return &l.shards[0]
}

func (s *logShard) sealBlock() {
	if len(s.open) == 0 {
		return
	}
	s.scratch = s2.Encode(s.scratch[:cap(s.scratch)], s.open)
	s.blocks = append(s.blocks, bytes.Clone(s.scratch))
	s.open = s.open[:0]
}

func (l *recordLog) getBlocks() [][]byte {
	var blocks [][]byte
	for i := range l.shards {
		l.shards[i].sealBlock()
		blocks = append(blocks, l.shards[i].blocks...)
	}
	return blocks
}

// takeSealedBlocks removes the compressed blocks from the log. It may run concurrently with appendRecord.
func (l *recordLog) takeSealedBlocks() (blocks [][]byte) {
	for i := range l.shards {
		shard := &l.shards[i]
		shard.mutex.Lock()
		blocks, shard.blocks = append(blocks, shard.blocks...), nil
		shard.mutex.Unlock()
	}
	return blocks
}

func (l *recordLog) addBlock(block []byte) {
	l.shards[0].blocks = append(l.shards[0].blocks, block)
}

// scanRecords calls visit once per record, in a fixed order. visit consumes the record from the decoder.
func (l *recordLog) scanRecords(visit func(*decoder)) {
	var input decoder
	for _, block := range l.getBlocks() {
		input.scanBlock(block, visit)
	}
}

// scanInParallel is scan on all cores. newVisitor is called once per worker, on the calling goroutine.
func (l *recordLog) scanInParallel(newVisitor func() func(*decoder)) {
	blocks := l.getBlocks()
	var nextBlock atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(blocks)) {
		visit := newVisitor()
		workers.Go(func() {
			var input decoder
			for i := nextBlock.Add(1) - 1; i < int64(len(blocks)); i = nextBlock.Add(1) - 1 {
				input.scanBlock(blocks[i], visit)
			}
		})
	}
	workers.Wait()
}

func (d *decoder) scanBlock(block []byte, visit func(*decoder)) {
	data, err := s2.Decode(d.data[:cap(d.data)], block)
	mustSucceed(err)
	for *d = (decoder{data: data, text: string(data)}); d.offset < len(data); {
		visit(d)
	}
}

// mustSucceed guards the decoding of bytes that this package encoded. parseFrame verifies a checksum first.
func mustSucceed(err error) {
	if err != nil {
		panic("history: corrupt record: " + err.Error())
	}
}
