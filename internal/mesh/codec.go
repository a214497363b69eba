package mesh

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"braid/internal/base/codec"
)

// MaxMessage bounds one call or answer. A stream cuts its messages into frames, and files go over HTTP.
const MaxMessage = 64 << 20

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Codec lets Connect carry plain Go structs.
type Codec struct{}

func (Codec) Name() string                       { return "cbor" }
func (Codec) Marshal(v any) ([]byte, error)      { return codec.Wire.Marshal(v) }
func (Codec) Unmarshal(data []byte, v any) error { return codec.Wire.Unmarshal(data, v) }

// A frame is a length and that many bytes. An empty one is a heartbeat.
// On a stream, the length's top bit says that the message goes on in the next frame.
const (
	frameHeader = 4
	goesOn      = 1 << 31
	// frameSize is the most that a stream's frame holds, and so how finely it sees its peer's progress.
	frameSize = 64 << 10
)

func appendFrame(frames, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(frames, uint32(len(body))), body...)
}

// appendFrames cuts a stream's message into frames.
func appendFrames(frames, body []byte) []byte {
	for ; len(body) > frameSize; body = body[frameSize:] {
		frames = append(binary.BigEndian.AppendUint32(frames, frameSize|goesOn), body[:frameSize]...)
	}
	return appendFrame(frames, body)
}

// readFrames reads one message of up to so many bytes. It gives nil for a heartbeat.
func readFrames(r io.Reader, limit int64) ([]byte, error) {
	var body bytes.Buffer
	for {
		var header [frameHeader]byte
		if _, err := io.ReadFull(r, header[:]); err != nil {
			return nil, err
		}
		length := binary.BigEndian.Uint32(header[:])
		size := int64(length &^ goesOn)
		if size == 0 {
			return body.Bytes(), nil
		} else if total := int64(body.Len()) + size; total > limit {
			return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", total, limit)
		}
		// Memory is taken as the bytes come, not as the header claims.
		body.Grow(int(min(size, frameSize)) + bytes.MinRead)
		if _, err := io.CopyN(&body, r, size); err == io.EOF {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil {
			return nil, err
		}
		if length&goesOn == 0 {
			return body.Bytes(), nil
		}
	}
}

func writeMessage(w io.Writer, message any) error {
	body, err := codec.Wire.Marshal(message)
	if err != nil {
		return err
	}
	_, err = w.Write(appendFrame(nil, body))
	return err
}

func readMessage(r io.Reader, limit int, message any) error {
	body, err := readFrames(r, int64(limit))
	if err != nil {
		return err
	}
	return codec.Wire.Unmarshal(body, message)
}
