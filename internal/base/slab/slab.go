// Package slab allocates short-lived values from memory that is reused, which spares the garbage collector.
package slab

// Slab allocates zeroed elements from one array, which it replaces with a larger one when it is full.
type Slab[T any] struct{ elements []T }

// AllocateElements returns count zeroed elements, which are valid until Reset.
func (s *Slab[T]) AllocateElements(count int) []T {
	if count > cap(s.elements)-len(s.elements) {
		s.elements = make([]T, 0, 2*cap(s.elements)+count)
	}
	start := len(s.elements)
	s.elements = s.elements[:start+count]
	return s.elements[start : start+count : start+count]
}

// Reset invalidates all elements, and keeps the current array.
func (s *Slab[T]) Reset() {
	clear(s.elements)
	s.elements = s.elements[:0]
}

// GetCapacity returns the length of the current array.
func (s *Slab[T]) GetCapacity() int { return cap(s.elements) }
