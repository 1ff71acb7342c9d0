package console

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// baseField has a hash of each value that an Edit form started from. The values would double the size of the form.
const baseField = "base"

// hashValue ignores the kind of line break, which a browser changes.
func hashValue(value string) string {
	return strconv.FormatUint(xxhash.Sum64String(normalizeLineBreaks(value)), 36)
}

// newBaseInput takes inputs with their stored values.
func newBaseInput(inputs []input) input {
	var hashes []string
	for _, i := range inputs {
		hashes = append(hashes, hashValue(i.Value))
	}
	return newHiddenInput(baseField, strings.Join(hashes, "."))
}

// mergeEdit moves the submitted values of an Edit form to the present version, whose values are in inputs. It writes nothing.
// An input that was changed in the meantime gets its present value, so that saving again undoes no change, and a note says so.
func (b formBuilder) mergeEdit(versionField, presentVersion string, inputs []input) (notes []note) {
	if version := b.GetField(versionField); version == "" || version == presentVersion {
		return nil
	}
	baseHashes := strings.Split(b.GetField(baseField), ".")
	if len(baseHashes) != len(inputs) {
		baseHashes = slices.Repeat([]string{""}, len(inputs))
	}
	for index, present := range inputs {
		typed := b.GetField(present.Name)
		typedHash, presentHash := hashValue(typed), hashValue(present.Value)
		if present.Name == reasonInput.Name || presentHash == baseHashes[index] || presentHash == typedHash {
			continue
		}
		text := strconv.Quote(present.Label) + " was changed in the meantime, and now shows its present value."
		if typedHash != baseHashes[index] {
			text += " You had typed " + strconv.Quote(joinList(splitLines(typed))) + "."
		}
		notes = append(notes, note{Text: text})
		b.request.Form.Set(present.Name, present.Value)
	}
	b.request.Form.Del(versionField)
	b.request.Form.Del(baseField)
	return append(notes, note{Text: "The other fields are as you typed them."})
}
