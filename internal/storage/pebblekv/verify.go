package pebblekv

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// tableVerifier checks the block checksums of a table while it is exported. Without
// it, a transfer would copy one disk's undetected corruption to others, with valid
// frame checksums. Pebble's ValidateBlockChecksums reads the table once more, and
// decompresses each block into a new buffer. The zero value accepts everything.
type tableVerifier struct {
	checksumType block.ChecksumType
	// blocks are those that are not verified yet, by offset.
	blocks []block.Handle
	// offset is that of the next chunk, and partial the bytes of blocks[0] before it.
	offset  uint64
	partial []byte
}

func (s *store) openTable(path string) (*sstable.Reader, error) {
	file, err := s.volume.options.FS.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options := s.newPebbleOptions()
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	return table, nil
}

func (s *store) newTableVerifier(path string) (tableVerifier, error) {
	table, err := s.openTable(path)
	if err != nil {
		return tableVerifier{}, err
	}
	checksumType := table.BlockReader().ChecksumType()
	layout, err := table.Layout()
	if err := errors.Join(err, table.Close()); err != nil {
		return tableVerifier{}, err
	}
	return tableVerifier{checksumType: checksumType, blocks: listBlocks(layout)}, nil
}

// listBlocks omits only the footer, which has no trailer and which NewReader verifies.
func listBlocks(layout *sstable.Layout) []block.Handle {
	blocks := slices.Concat(layout.Index, layout.ValueBlock, []block.Handle{
		layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.ValueIndex, layout.Properties, layout.MetaIndex, layout.BlobReferenceIndex,
	})
	for _, data := range layout.Data {
		blocks = append(blocks, data.Handle)
	}
	for _, filter := range layout.Filter {
		blocks = append(blocks, filter.Handle)
	}
	blocks = slices.DeleteFunc(blocks, func(handle block.Handle) bool { return handle.Length == 0 })
	slices.SortFunc(blocks, func(a, b block.Handle) int { return cmp.Compare(a.Offset, b.Offset) })
	return blocks
}

// verifyChunk takes the next bytes of the file, and verifies the blocks that end in them.
func (v *tableVerifier) verifyChunk(chunk []byte) error {
	start, end := v.offset, v.offset+uint64(len(chunk))
	v.offset = end
	for len(v.blocks) > 0 && v.blocks[0].Offset < end {
		handle := v.blocks[0]
		blockEnd := handle.Offset + handle.Length + block.TrailerLen
		v.partial = append(v.partial, chunk[max(handle.Offset, start)-start:min(blockEnd, end)-start]...)
		if blockEnd > end {
			break
		}
		if err := block.ValidateChecksum(v.checksumType, v.partial, handle); err != nil {
			return err
		}
		v.blocks, v.partial = v.blocks[1:], v.partial[:0]
	}
	return nil
}
