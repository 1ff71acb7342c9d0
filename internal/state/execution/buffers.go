package execution

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/slab"
	"polaris.example/grantd/internal/wire"
)

// maxReusedWriteCount is several times the writes of a full batch.
const maxReusedWriteCount = 16 << 10

// Buffers is the memory of one transaction's writes, which the next transaction reuses. No result may refer to it.
type Buffers struct {
	writes slab.Slab[auditedWrite]
	calls  slab.Slab[auditedCall]
	// outcome and grant last for one write.
	outcome wire.StoredOutcome
	grant   wire.StoredGrant
}

// Reset invalidates everything that was allocated from b.
func (b *Buffers) Reset() {
	if b.writes.GetCapacity() > maxReusedWriteCount {
		*b = Buffers{}
		return
	}
	b.writes.Reset()
	b.calls.Reset()
}

type auditedWrite struct {
	event  pb.AuditEvent
	change pb.Change
}

type auditedCall struct {
	call   pb.AuditCall
	caller pb.AuditCaller
}

// GetGrantBuffer returns a value that the current write may overwrite, and must not retain.
func (e *Context) GetGrantBuffer() *wire.StoredGrant { return &e.buffers.grant }
