package server

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

const initialWindowBytes = 65535

// handOverFrame has an unknown type. grpc-go ignores it, and an event loop does not serve it.
var handOverFrame = []byte{0, 0, 0, 0xf0, 0, 0, 0, 0, 0}

// frameScript records the frames of a client.
type frameScript struct {
	*http2.Framer
	frames       [][]byte
	encoder      *hpack.Encoder
	block        bytes.Buffer
	nextStreamID uint32
}

func newFrameScript() *frameScript {
	s := &frameScript{nextStreamID: 1}
	s.Framer, s.encoder = http2.NewFramer(s, nil), hpack.NewEncoder(&s.block)
	return s
}

func (s *frameScript) Write(frame []byte) (int, error) {
	s.frames = append(s.frames, bytes.Clone(frame))
	return len(frame), nil
}

func (s *frameScript) takeBytes() []byte {
	data := bytes.Join(s.frames, nil)
	s.frames = nil
	return data
}

// listCallHeaders alternates names and values.
func listCallHeaders(path string) []string {
	return []string{":method", "POST", ":scheme", "https", ":path", path, ":authority", "grantd", "content-type", "application/grpc"}
}

func (s *frameScript) openStream(headers []string) (streamID uint32) {
	s.block.Reset()
	for index := 0; index < len(headers); index += 2 {
		_ = s.encoder.WriteField(hpack.HeaderField{Name: headers[index], Value: headers[index+1]})
	}
	streamID = s.nextStreamID
	s.nextStreamID += 2
	_ = s.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: s.block.Bytes(), EndHeaders: true})
	return streamID
}

func (s *frameScript) addCheck(resource string) (streamID uint32) {
	streamID = s.openStream(listCallHeaders(pb.PermissionService_Check_FullMethodName))
	_ = s.WriteData(streamID, true, encodeGRPCMessage(newCheckRequest(resource)))
	return streamID
}

func encodeGRPCMessage(message proto.Message) []byte {
	data := requireValue(proto.Marshal(message))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...)
}

// frameClient fails its test if the server exceeds the connection's window, or sends a frame twice that it may send once.
type frameClient struct {
	net.Conn
	t       testing.TB
	framer  *http2.Framer
	results map[uint32]string
	// endedStreams has those whose result is complete.
	endedStreams  map[uint32]bool
	window        int
	settingsCount int
}

func (f *fixture) dialFrames(client *testClient, settings ...http2.Setting) *frameClient {
	config := client.tlsConfig.Clone()
	config.NextProtos = []string{"h2"}
	c := &frameClient{
		Conn: requireValue(tls.Dial("tcp", f.grpcAddress, config)), t: f.t,
		results: map[uint32]string{}, endedStreams: map[uint32]bool{}, window: initialWindowBytes,
	}
	_ = c.SetDeadline(time.Now().Add(testTimeout))
	c.framer = http2.NewFramer(c, c)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	c.sendBytes([]byte(http2.ClientPreface))
	_ = c.framer.WriteSettings(settings...)
	return c
}

func (c *frameClient) sendBytes(data []byte) { requireValue(c.Write(data)) }

func (c *frameClient) readFrame() http2.Frame {
	frame, err := c.framer.ReadFrame()
	if err != nil {
		c.t.Fatalf("%v after the results %v", err, c.results)
	}
	streamID := frame.Header().StreamID
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		// The limit on concurrent calls can change later, but no other setting.
		if _, hasLimit := frame.Value(http2.SettingMaxConcurrentStreams); !hasLimit || frame.NumSettings() > 1 {
			c.settingsCount++
		}
		if c.settingsCount > 2 {
			c.t.Fatalf("%v follows the server's SETTINGS and its acknowledgement", frame)
		}
	case *http2.MetaHeadersFrame:
		for _, field := range frame.Fields {
			c.results[streamID] += fmt.Sprintf("%s=%s ", field.Name, c.normalizeValue(field))
		}
		if frame.StreamEnded() {
			c.endedStreams[streamID] = true
		}
	case *http2.DataFrame:
		c.results[streamID] += fmt.Sprintf("%x", frame.Data())
		c.window -= int(frame.Length)
		if c.window < 0 {
			c.t.Fatalf("the server exceeded the connection's window by %d bytes", -c.window)
		}
	case *http2.RSTStreamFrame:
		if !c.endedStreams[streamID] {
			c.results[streamID] += frame.ErrCode.String()
			c.endedStreams[streamID] = true
		}
	}
	return frame
}

// normalizeValue sorts the maps in a status.
func (c *frameClient) normalizeValue(field hpack.HeaderField) string {
	if field.Name != "grpc-status-details-bin" {
		return field.Value
	}
	details := &statuspb.Status{}
	testutil.RequireNoError(c.t, proto.Unmarshal(requireValue(base64.RawStdEncoding.DecodeString(field.Value)), details))
	return protojson.Format(details)
}

func (c *frameClient) readResults(streamCount int) map[uint32]string {
	for len(c.endedStreams) < streamCount {
		c.readFrame()
	}
	return c.results
}

func readFrameOfType[Frame http2.Frame](c *frameClient) Frame {
	for {
		if frame, hasType := c.readFrame().(Frame); hasType {
			return frame
		}
	}
}

func (c *testClient) getHandOverCount() int {
	_, body := c.sendHTTP(http.MethodGet, "/metrics", nil)
	return requireValue(strconv.Atoi(regexp.MustCompile(`\ngrantd_grpc_hand_overs_total (\d+)`).FindStringSubmatch(body)[1]))
}

func (c *testClient) requireHandOverCount(expected int) {
	c.t.Helper()
	if actual := c.getHandOverCount(); actual != expected {
		c.t.Fatalf("%d connections have left the event loops, expected %d", actual, expected)
	}
}
