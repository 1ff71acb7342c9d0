package replica

// AppendRetirements implements check.RetirementSource.
func (r *Replica) AppendRetirements(response []byte) []byte {
	return append(response, r.node.GetView().EncodedRetirements...)
}
