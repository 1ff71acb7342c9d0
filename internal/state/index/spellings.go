package index

import (
	"runtime"
	"strings"

	"polaris.example/grantd/internal/model"
)

// ListNamesWithUppercase returns, in no order, the subjects and actions that have an uppercase ASCII letter.
// It is a call of the writer, and visits every name.
func (x *Index) ListNamesWithUppercase() (names []string) {
	for number := range x.names.bucketCount.Load() {
		for b := x.names.getBucket(number); b != nil; b = x.names.getOverflow(b) {
			for slot := range b.entries {
				ref := reference(b.entries[slot].Load())
				if ref == 0 || x.arena.getName(ref).isGroup {
					continue
				}
				if text := x.arena.getName(ref).getText(); model.LowercaseASCII(text) != text {
					names = append(names, strings.Clone(text))
				}
			}
		}
	}
	runtime.KeepAlive(x)
	return names
}
