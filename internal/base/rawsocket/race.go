//go:build linux && race

package rawsocket

// isRaceBuild disables the package: the race detector orders a read after its write only in the calls of package syscall.
const isRaceBuild = true
