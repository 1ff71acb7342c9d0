package replica

import (
	"io"

	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// NewReader implements auditarchive.Cluster.
func (e processEnvironment) NewReader() *queries.Reader {
	view := e.node.GetView()
	if view.GetRefusal() != nil {
		return nil
	}
	// It fails only while the state is being replaced.
	reader, _ := view.GetMachine().NewReader()
	return reader
}

// serveTransfer answers a peer's request for the state, for audit segments or for the status.
func (r *Replica) serveTransfer(writer io.Writer, request *wire.TransferRequest) error {
	if request.GetCaller() != nil {
		return r.writeAuthentication(writer, request.Caller)
	}
	if request.GetIsStatus() {
		return r.writeStatus(writer)
	}
	if request.GetLastAuditSequence() != 0 {
		return r.archive.WriteSegments(writer, request)
	}
	return r.disk.WriteTransfer(writer, request)
}
