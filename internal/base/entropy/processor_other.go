//go:build !amd64 && !(arm64 && linux)

package entropy

func readProcessorRandom() (value uint64, isValid bool) { return 0, false }
