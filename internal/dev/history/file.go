package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A history file is a sequence of partitions, so the concatenation of two files is a file. A partition is a header frame,
// block frames and an end frame. A frame is one byte of kind, the payload's size, the payload, and a CRC-32 of these three.
// The kind of a block frame is the index of its log.
const (
	headerFrame = logCount + iota
	endFrame
)

const (
	fileVersion     = 2
	framePrefixSize = 1 + 4
)

type partitionHeader struct {
	Version int
	Options Options
	// ClockID is equal in the partitions whose times come from one clock.
	ClockID string
}

// PartitionWriter moves the records of a History to a file, so that the History's memory does not grow with the length of a run.
type PartitionWriter struct {
	history *History
	// output keeps the first error of a write, and Flush returns it.
	output *bufio.Writer
	frame  []byte
}

// NewPartitionWriter starts a partition in output. Histories that are timed by one clock must have the same clockID, and others must not.
func NewPartitionWriter(h *History, clockID string, output io.Writer) *PartitionWriter {
	w := &PartitionWriter{history: h, output: bufio.NewWriter(output)}
	header, err := json.Marshal(partitionHeader{fileVersion, h.options, clockID})
	mustSucceed(err)
	w.writeFrame(headerFrame, header)
	return w
}

// MoveFullBlocks may run concurrently with the Record methods of the History.
func (w *PartitionWriter) MoveFullBlocks() error {
	for index, log := range w.history.getLogs() {
		for _, block := range log.takeSealedBlocks() {
			w.writeFrame(byte(index), block)
		}
	}
	return w.output.Flush()
}

// FinishPartition writes the remaining records. All calls of the Record methods must have returned.
func (w *PartitionWriter) FinishPartition() error {
	for index, log := range w.history.getLogs() {
		for _, block := range log.getBlocks() {
			w.writeFrame(byte(index), block)
		}
	}
	w.writeFrame(endFrame, nil)
	return w.output.Flush()
}

func (w *PartitionWriter) writeFrame(kind byte, payload []byte) {
	w.frame = binary.BigEndian.AppendUint32(append(w.frame[:0], kind), uint32(len(payload)))
	w.frame = append(w.frame, payload...)
	w.frame = binary.BigEndian.AppendUint32(w.frame, crc32.ChecksumIEEE(w.frame))
	_, _ = w.output.Write(w.frame)
}

var errDamagedFile = fmt.Errorf("the file is truncated, damaged or not a history of format version %d", fileVersion)

// parsePartitions returns histories whose blocks are parts of data.
func parsePartitions(data []byte) (partitions []*partition, err error) {
	for len(data) > 0 || len(partitions) == 0 {
		var next *partition
		if next, data, err = parsePartition(data); err != nil {
			return nil, err
		}
		partitions = append(partitions, next)
	}
	return partitions, nil
}

func parsePartition(data []byte) (parsed *partition, rest []byte, err error) {
	var header partitionHeader
	kind, payload, rest, err := parseFrame(data)
	if errors.Join(err, json.Unmarshal(payload, &header)) != nil || kind != headerFrame || header.Version != fileVersion {
		return nil, nil, errDamagedFile
	}
	parsed = &partition{history: New(header.Options), clockID: header.ClockID}
	for {
		switch kind, payload, rest, err = parseFrame(rest); {
		case err == nil && kind == endFrame:
			return parsed, rest, nil
		case err != nil || kind >= logCount:
			return nil, nil, errDamagedFile
		}
		parsed.history.getLogs()[kind].addBlock(payload)
	}
}

func parseFrame(data []byte) (kind byte, payload, rest []byte, err error) {
	if len(data) < framePrefixSize {
		return 0, nil, nil, errDamagedFile
	}
	end := framePrefixSize + int64(binary.BigEndian.Uint32(data[1:]))
	if end+crc32.Size > int64(len(data)) || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return 0, nil, nil, errDamagedFile
	}
	return data[0], data[framePrefixSize:end], data[end+crc32.Size:], nil
}
