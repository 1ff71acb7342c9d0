package index

// GetReader returns a Reader for the writer's own process.
func (x *Index) GetReader() Reader { return Reader{x} }
