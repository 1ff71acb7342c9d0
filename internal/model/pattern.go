package model

import "strings"

// AnySegment is the segment that matches any one segment in a Pattern with wildcards.
const AnySegment = "*"

// Pattern is a valid resource pattern or path, with the meaning of its "*" segments.
type Pattern struct {
	Text string
	// HasWildcards is false in a path and in anything stored by version 0.1.0, where "*" matches only itself.
	HasWildcards bool
}

// NewPattern returns the meaning of text in a new write.
func NewPattern(text string) Pattern {
	return Pattern{text, strings.Contains(text, AnySegment) && Pattern{text, true}.GetShape().Wildcards != 0}
}

// SplitRoot returns the pattern without a last segment "**", and whether it has one.
func (p Pattern) SplitRoot() (root string, isSubtree bool) {
	if p.Text == AllResources {
		return "", true
	}
	return strings.CutSuffix(p.Text, SubtreeSuffix)
}

// cutSegment removes the first segment, which is empty after the last.
func (p *Pattern) cutSegment() (segment string, isWildcard bool) {
	segment, p.Text, _ = strings.Cut(p.Text, "/")
	return segment, p.HasWildcards && segment == AnySegment
}

// Covers reports whether p matches every path that other matches.
func (p Pattern) Covers(other Pattern) bool {
	if p.HasWildcards && p.Text == AnySegment+SubtreeSuffix {
		return true // Every path has a first segment.
	}
	for {
		segment, isWildcard := p.cutSegment()
		otherSegment, isOtherWildcard := other.cutSegment()
		switch {
		case segment == AllResources:
			return true
		case segment == "" || otherSegment == "" || otherSegment == AllResources:
			return segment == otherSegment
		case !isWildcard && (isOtherWildcard || segment != otherSegment):
			return false
		}
	}
}

// Intersects reports whether some path matches both p and other.
func (p Pattern) Intersects(other Pattern) bool {
	for {
		segment, isWildcard := p.cutSegment()
		otherSegment, isOtherWildcard := other.cutSegment()
		switch {
		case segment == AllResources || otherSegment == AllResources:
			return true
		case segment == "" || otherSegment == "":
			return segment == otherSegment
		case !isWildcard && !isOtherWildcard && segment != otherSegment:
			return false
		}
	}
}

// Shape is a pattern without the text of its literal segments. At most one pattern of a shape covers a given path.
type Shape struct {
	// Wildcards has bit n set if segment n is a wildcard.
	Wildcards uint64
	// SegmentCount does not count a last segment "**".
	SegmentCount uint8
	IsSubtree    bool
}

// GetShape returns the shape of p.
func (p Pattern) GetShape() (shape Shape) {
	for p.Text, shape.IsSubtree = p.SplitRoot(); p.Text != ""; shape.SegmentCount++ {
		if _, isWildcard := p.cutSegment(); isWildcard {
			shape.Wildcards |= 1 << shape.SegmentCount
		}
	}
	return shape
}

// FitsPath reports whether a pattern of this shape can cover a path of segmentCount segments.
func (s Shape) FitsPath(segmentCount int) bool {
	return segmentCount == int(s.SegmentCount) || s.IsSubtree && segmentCount > int(s.SegmentCount)
}

// FormatPattern returns the pattern of this shape that covers path, which the shape fits.
func (s Shape) FormatPattern(path string) string {
	segments := strings.Split(path, "/")[:s.SegmentCount]
	for position := range segments {
		if s.Wildcards>>position&1 != 0 {
			segments[position] = AnySegment
		}
	}
	if s.IsSubtree {
		segments = append(segments, AllResources)
	}
	return strings.Join(segments, "/")
}
