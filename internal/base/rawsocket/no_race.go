//go:build linux && !race

package rawsocket

const isRaceBuild = false
