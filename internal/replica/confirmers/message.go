package confirmers

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/confirmation"
)

// A message is a kind, a nonce, the four numbers of a confirmation.Reply, and the HMAC-SHA256 of all that under the channel's key.
// A request has a zero Reply. No message needs a sequence number, because a reply counts only for its nonce.
const (
	bodyBytes    = 1 + 5*8
	messageBytes = bodyBytes + sha256.Size
)

// messageKind keeps a reflected request from passing as a reply.
type messageKind byte

const (
	kindRequest messageKind = iota + 1
	kindReply
)

type message struct {
	kind  messageKind
	nonce uint64
	reply confirmation.Reply
}

// codec encodes and authenticates the messages of one channel, without allocating. It is not safe for concurrent use.
type codec struct {
	mac    hash.Hash
	buffer [messageBytes]byte
}

func newCodec(key []byte) *codec { return &codec{mac: hmac.New(sha256.New, key)} }

// encodeMessage returns bytes that are valid until the next call of a method.
func (c *codec) encodeMessage(m message) []byte {
	body, interval := append(c.buffer[:0], byte(m.kind)), m.reply.Interval
	for _, value := range [...]uint64{m.nonce, m.reply.ReadIndex, m.reply.HistoryID, uint64(interval.Earliest), uint64(interval.Latest)} {
		body = binary.BigEndian.AppendUint64(body, value)
	}
	c.mac.Reset()
	c.mac.Write(body)
	return c.mac.Sum(body)
}

// decodeMessage reports false unless the holder of the key has encoded data.
func (c *codec) decodeMessage(data *[messageBytes]byte) (m message, isAuthentic bool) {
	getNumber := func(index int) uint64 { return binary.BigEndian.Uint64(data[1+8*index:]) }
	m = message{kind: messageKind(data[0]), nonce: getNumber(0), reply: confirmation.Reply{
		ReadIndex: getNumber(1), HistoryID: getNumber(2),
		Interval: model.Interval{Earliest: model.Time(getNumber(3)), Latest: model.Time(getNumber(4))},
	}}
	return m, hmac.Equal(c.encodeMessage(m), data[:])
}
