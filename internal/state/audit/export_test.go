package audit

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestRecordOfALaterVersionIsNotExported(t *testing.T) {
	unknownField := protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), "later")
	for name, selectMessage := range map[string]func(*pb.AuditRecord) proto.Message{
		"record":    func(r *pb.AuditRecord) proto.Message { return r },
		"evidence":  func(r *pb.AuditRecord) proto.Message { return r.Evidence[0] },
		"write":     func(r *pb.AuditRecord) proto.Message { return r.Calls[0].Events[0].Write },
		"operation": func(r *pb.AuditRecord) proto.Message { return r.Calls[0].Events[0].Write.GetRevokeSubject() },
	} {
		record := newRecords()[0]
		selectMessage(record).ProtoReflect().SetUnknown(unknownField)
		// The hash differs if the later version encodes the field before a known one.
		if err := new(Verifier).AddRecord(record); !errors.Is(err, errLaterVersion) {
			t.Errorf("verifying an unknown field in the %s returned %v, expected %v", name, err, errLaterVersion)
		}
		sealChain([]*pb.AuditRecord{record})
		var export bytes.Buffer
		if err := WriteRecord(&export, record); !errors.Is(err, errLaterVersion) || export.Len() > 0 {
			t.Errorf("exporting an unknown field in the %s wrote %d bytes and returned %v, expected %v", name, export.Len(), err, errLaterVersion)
		}
	}
}
