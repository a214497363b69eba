package mesh

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
)

// MaxMessage bounds one call, answer or stream message. Files go over HTTP.
const MaxMessage = 64 << 20

var (
	encoding = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	// Lengths are bounded by the message's size. Keys are strings of any bytes.
	decoding = must(cbor.DecOptions{
		MaxArrayElements: MaxMessage / 4,
		MaxMapPairs:      MaxMessage / 4,
		MaxNestedLevels:  256,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Codec lets Connect carry plain Go structs.
type Codec struct{}

func (Codec) Name() string                       { return "cbor" }
func (Codec) Marshal(v any) ([]byte, error)      { return encoding.Marshal(v) }
func (Codec) Unmarshal(data []byte, v any) error { return decoding.Unmarshal(data, v) }

// A frame is a length and that many bytes. An empty one is a heartbeat.
const frameHeader = 4

func appendFrame(frames, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(frames, uint32(len(body))), body...)
}

func readFrame(r io.Reader, limit int) ([]byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size == 0 {
		return nil, nil
	} else if size > int64(limit) {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, limit)
	}
	// Memory is taken as the bytes come, not as the header claims.
	body := bytes.NewBuffer(make([]byte, 0, min(size, 64<<10)+bytes.MinRead))
	if _, err := io.CopyN(body, r, size); err == io.EOF {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

func writeMessage(w io.Writer, message any) error {
	body, err := encoding.Marshal(message)
	if err != nil {
		return err
	}
	_, err = w.Write(appendFrame(nil, body))
	return err
}

func readMessage(r io.Reader, limit int, message any) error {
	body, err := readFrame(r, limit)
	if err != nil {
		return err
	}
	return decoding.Unmarshal(body, message)
}
