//go:build !integration && !race

package testutil

const isQuickSuite = true
