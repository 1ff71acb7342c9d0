package console

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

const (
	// chunkBytes leaves room for a name within a browser's limit of 4,096 bytes.
	chunkBytes = 3800
	// maxChunkCount keeps a request within the server's limit on headers.
	maxChunkCount = 6
)

// cookie is a value that may need several browser cookies, as a token with many
// groups does. It lasts until the browser closes, and scripts cannot read it.
type cookie struct {
	name string
	// isPlainHTTP is true only on the loopback listener of a dev cluster.
	isPlainHTTP bool
}

// newChunk uses the prefix __Host-, with which browsers accept the cookie only from this host over HTTPS.
func (c cookie) newChunk(index int, value string) *http.Cookie {
	name := c.name + "-" + strconv.Itoa(index)
	if !c.isPlainHTTP {
		name = "__Host-" + name
	}
	// Strict would withhold the cookie from the redirect that ends a sign-in.
	return &http.Cookie{Name: name, Value: value, Path: "/", Secure: !c.isPlainHTTP, HttpOnly: true, SameSite: http.SameSiteLaxMode}
}

// getValue returns the empty string if the cookie is not set.
func (c cookie) getValue(request *http.Request) string {
	var value strings.Builder
	for index := range maxChunkCount {
		if chunk, err := request.Cookie(c.newChunk(index, "").Name); err == nil {
			value.WriteString(chunk.Value)
		}
	}
	return value.String()
}

// setValue takes a value of URL-safe characters.
func (c cookie) setValue(writer http.ResponseWriter, request *http.Request, value string) error {
	if len(value) > maxChunkCount*chunkBytes {
		return fmt.Errorf("the cookie %s would have %d bytes, and the limit is %d", c.name, len(value), maxChunkCount*chunkBytes)
	}
	index := 0
	for ; index*chunkBytes < len(value); index++ {
		http.SetCookie(writer, c.newChunk(index, value[index*chunkBytes:min((index+1)*chunkBytes, len(value))]))
	}
	c.deleteChunks(writer, request, index)
	return nil
}

// deleteChunks deletes the chunks from firstIndex on that the browser has.
func (c cookie) deleteChunks(writer http.ResponseWriter, request *http.Request, firstIndex int) {
	for index := firstIndex; index < maxChunkCount; index++ {
		chunk := c.newChunk(index, "")
		if _, err := request.Cookie(chunk.Name); err == nil {
			chunk.MaxAge = -1
			http.SetCookie(writer, chunk)
		}
	}
}
