package history

import (
	"encoding/binary"

	pb "polaris.example/grantd/api/grantdv1"
)

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func appendString(buffer []byte, value string) []byte {
	return append(binary.AppendVarint(buffer, int64(len(value))), value...)
}

func appendMessage(buffer []byte, value message) []byte {
	size := value.SizeVT()
	buffer = append(binary.AppendVarint(buffer, int64(size)), make([]byte, size)...)
	_, err := value.MarshalToSizedBufferVT(buffer[len(buffer)-size:])
	mustSucceed(err)
	return buffer
}

func appendIntegers(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

// decoder reads one decompressed block. Its strings are parts of text, and outlive the reuse of data.
type decoder struct {
	data   []byte
	text   string // a copy of data
	offset int
}

func (d *decoder) readInteger() int64 {
	value, size := binary.Varint(d.data[d.offset:])
	d.offset += size
	return value
}

func (d *decoder) readTime() Time { return Time(d.readInteger()) }

func (d *decoder) readString() string {
	size := int(d.readInteger())
	d.offset += size
	return d.text[d.offset-size : d.offset]
}

func (d *decoder) readMessage(value message) {
	size := len(d.readString())
	mustSucceed(value.UnmarshalVT(d.data[d.offset-size : d.offset]))
}

func appendCall(buffer []byte, call Call) []byte {
	return appendString(appendIntegers(buffer, int64(call.Start), int64(call.End-call.Start)), call.Node)
}

func (d *decoder) readCall() Call {
	start := d.readTime()
	return Call{Start: start, End: start + d.readTime(), Node: d.readString()}
}

func appendCheck(buffer []byte, c *Check) []byte {
	buffer = appendCall(buffer, c.Call)
	for _, value := range [...]string{c.Failure, c.Action, c.Subject, c.Resource, c.GrantID} {
		buffer = appendString(buffer, value)
	}
	buffer = appendIntegers(buffer, c.Level)
	return appendIntegers(buffer, int64(c.ExpiresAt), int64(c.Reason), int64(c.Index), int64(c.Earliest-c.Start), int64(c.Latest-c.Earliest))
}

func (d *decoder) readCheck(c *Check) {
	c.Call = d.readCall()
	c.Failure, c.Action, c.Subject, c.Resource, c.GrantID = d.readString(), d.readString(), d.readString(), d.readString(), d.readString()
	c.Level = d.readInteger()
	c.ExpiresAt, c.Reason, c.Index = d.readTime(), pb.Reason(d.readInteger()), uint64(d.readInteger())
	c.Earliest = c.Start + d.readTime()
	c.Latest = c.Earliest + d.readTime()
}

func appendWrite(buffer []byte, w *Write) []byte {
	buffer = appendString(appendCall(buffer, w.Call), w.Caller)
	return appendMessage(appendMessage(buffer, w.Request), w.Result)
}

func (d *decoder) readWrite() Write {
	w := Write{Call: d.readCall(), Caller: d.readString(), Request: &pb.Write{}, Result: &pb.WriteResult{}}
	d.readMessage(w.Request)
	d.readMessage(w.Result)
	return w
}

func appendRead(buffer []byte, r *Read) []byte {
	return appendMessage(appendString(appendCall(buffer, r.Call), r.GrantID), r.Grant)
}

func (d *decoder) readRead() Read {
	r := Read{Call: d.readCall(), GrantID: d.readString(), Grant: &pb.Grant{}}
	if d.readMessage(r.Grant); r.Grant.GetGrantId() == "" {
		r.Grant = nil
	}
	return r
}

func appendFloor(buffer []byte, f Floor) []byte {
	return appendIntegers(buffer, int64(f.ObservedAt), int64(f.Index), int64(f.Floor))
}

func (d *decoder) readFloor() Floor {
	return Floor{ObservedAt: d.readTime(), Index: uint64(d.readInteger()), Floor: d.readTime()}
}
