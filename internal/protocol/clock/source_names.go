package clock

// The sources from which a witness takes its time.
const (
	// SourceKernel is the kernel's disciplined clock and its error bound.
	SourceKernel = "kernel"
	// SourceSimulated takes the wall clock for true time. It is for clusters on one machine.
	SourceSimulated = "simulated"
)
