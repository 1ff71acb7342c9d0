package audit

import (
	"errors"
	"iter"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
)

// MarshalJSON is options.Marshal, but also accepts a message with audit events whose writes have no
// JSON form. Earlier releases recorded such writes, and they become AuditEvent.encoded_write.
func MarshalJSON(options protojson.MarshalOptions, message proto.Message) ([]byte, error) {
	if encoded, err := options.Marshal(message); err == nil {
		return encoded, nil
	}
	message = proto.Clone(message)
	if err := protorange.Range(message.ProtoReflect(), encodeInvalidWrite); err != nil {
		return nil, err
	}
	return options.Marshal(message)
}

func encodeInvalidWrite(values protopath.Values) error {
	message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message)
	if !isMessage {
		return nil
	}
	event, isEvent := message.Interface().(*pb.AuditEvent)
	if !isEvent {
		return nil
	}
	_, err := protojson.Marshal(event.GetWrite())
	if err != nil {
		event.EncodedWrite, err = event.Write.MarshalVT()
		event.Write = writekind.OmitFields(event.Write)
	}
	return err
}

// unmarshalRecord is the inverse of MarshalJSON for one record.
func unmarshalRecord(line []byte, record *pb.AuditRecord) error {
	if err := protojson.Unmarshal(line, record); err != nil {
		return err
	}
	for event := range WalkEvents(record) {
		if len(event.EncodedWrite) == 0 {
			continue
		}
		write := &pb.Write{}
		if write.UnmarshalVT(event.EncodedWrite) != nil || !proto.Equal(event.Write, writekind.OmitFields(write)) {
			return errors.New("write differs from encoded_write")
		}
		event.Write, event.EncodedWrite = write, nil
	}
	return nil
}

// WalkEvents yields the events of all calls of record, in order.
func WalkEvents(record *pb.AuditRecord) iter.Seq[*pb.AuditEvent] {
	return func(yield func(*pb.AuditEvent) bool) {
		for _, call := range record.GetCalls() {
			for _, event := range call.GetEvents() {
				if !yield(event) {
					return
				}
			}
		}
	}
}
