//go:build !amd64

package entropy

func readProcessorRandom() (value uint64, isValid bool) { return 0, false }
