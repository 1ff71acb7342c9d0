package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/server/codec"
)

const maxWriteCount = 1_000_000

// timeMemberPattern matches a JSON member that holds a time. Text within a JSON string cannot match, because its quotes are escaped.
var timeMemberPattern = regexp.MustCompile(`"((?i:(?:last_?)?expires_?at|not_?before))"\s*:\s*(?:"([^"\\]+)"|([\d.]+))`)

// ReadWrites parses JSON Lines that have one write each. It accepts the encodings, line ends and times of an import.
func (f *Format) ReadWrites(input io.Reader) (writes []*pb.Write, lineNumbers []int, _ error) {
	text, _, err := decodeText(input)
	if err != nil {
		return nil, nil, err
	}
	err = visitJSONLines(text, func(lineNumber int, line []byte) error {
		if len(writes) == maxWriteCount {
			return fmt.Errorf("line %d: the input has more than %d writes; split it", lineNumber, maxWriteCount)
		}
		if line[0] == '[' {
			return fmt.Errorf("line %d starts a JSON array, expected JSON Lines with one write on each line", lineNumber)
		}
		write, err := f.parseWrite(line)
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		writes, lineNumbers = append(writes, write), append(lineNumbers, lineNumber)
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return writes, lineNumbers, nil
}

func (f *Format) parseWrite(line []byte) (*pb.Write, error) {
	write := &pb.Write{}
	if (codec.JSON{}).Decode(line, write) != nil {
		normalized, err := f.normalizeTimes(line)
		if err != nil {
			return nil, err
		}
		write.Reset()
		if failure := (codec.JSON{}).Decode(normalized, write); failure != nil {
			return nil, failure
		}
	}
	if write.GetOperation() == nil {
		return nil, errors.New(`expected an operation such as "grant", "delegate" or "revoke"`)
	}
	return write, nil
}

// normalizeTimes returns line with its times in RFC 3339.
func (f *Format) normalizeTimes(line []byte) (normalized []byte, failure error) {
	normalized = timeMemberPattern.ReplaceAllFunc(line, func(member []byte) []byte {
		parts := timeMemberPattern.FindSubmatch(member)
		name, text := parts[1], string(parts[2])+string(parts[3])
		instant, _, err := f.parseTime(text)
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("%s: %s: %w", name, model.Quote(text), err))
		}
		return fmt.Appendf(nil, "%q:%q", name, instant.Format(time.RFC3339Nano))
	})
	return normalized, failure
}
