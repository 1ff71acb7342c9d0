package entropy

import "golang.org/x/sys/cpu"

func readProcessorRandom() (value uint64, isValid bool) {
	if !cpu.X86.HasRDRAND {
		return 0, false
	}
	return executeRDRAND()
}

func executeRDRAND() (value uint64, isValid bool)
