package wan

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/mesh"
	"braid/internal/storage/store"
)

// Each connection starts with a hello. After it, a lane carries batches, each
// followed by its bytes. The control connection carries pings one way and
// replies the other. Each message is a length and a CBOR array.

const (
	maxMessage = 256 << 10
	maxLabel   = 16 << 10
	// A batch with this many of the longest offers still fits in a message.
	maxRecords = 12
	maxBatch   = 256 << 10
	// maxUnapplied bounds the batches that a receiver keeps in memory while an
	// earlier one is late: a second at 2 Gbps.
	maxUnapplied = 256 << 20
)

type hello struct {
	_       struct{} `cbor:",toarray"`
	Session uint64
	Control bool
}

// A stamp is a time on the clock of the side that wrote it. The two sides'
// clocks are never assumed to agree.
type stamp = time.Duration

type ping struct {
	_    struct{} `cbor:",toarray"`
	Sent stamp
	Next time.Duration // when to expect another
}

type batch struct {
	_       struct{} `cbor:",toarray"`
	Seq     uint64
	Sent    stamp
	Records []record
	Filler  int // bytes to throw away, after those of the records

	bytes  []byte
	writes []write // of those bytes, at the receiver
}

// A record is one step in one transfer.
type record struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint64
	Offer    *offer // begins it
	Size     int    // of its next bytes
	Withdraw bool
}

type offer struct {
	_       struct{} `cbor:",toarray"`
	Owner   piece.Owner
	Hash    piece.Hash
	Size    int64
	Durable bool
	Rank    rank
	Seq     int64
	Label   []byte
	// Ask sends no bytes. The answer is either that the file is held, or where to resume.
	Ask    bool
	Offset int64
}

// rank spares every offer the names of piece.Rank's fields.
type rank struct {
	_        struct{} `cbor:",toarray"`
	Priority int
	Deadline int64
	Work     int
	Seq      int64
}

type reply struct {
	_       struct{} `cbor:",toarray"`
	Report  *report
	Answers []answer
}

// A report is the receiver's view of a session, at the moment that something arrived.
type report struct {
	_        struct{} `cbor:",toarray"`
	At       stamp
	Echo     stamp         // when that was sent
	Pinged   bool          // it was a ping, not a batch
	Delay    time.Duration // the least arrival minus Sent since the last report
	Received int64         // the weight of all batches so far, each counted once
	Waiting  int64         // the part of it that is not yet applied
	Missing  uint64        // the first batch that has not arrived
}

type answer struct {
	_        struct{} `cbor:",toarray"`
	Transfer uint64
	Verdict  verdict
	Offset   int64
	Reason   string
}

type verdict int

const (
	held    verdict = iota + 1
	resume          // offer it again, from Offset
	spoiled         // what arrived did not match the hash
	full
	failed // for Reason
)

func offerOf(p Parcel) *offer {
	return &offer{
		Owner: p.Owner, Hash: p.Hash, Size: p.Size, Durable: p.Durable, Seq: p.Seq, Label: p.Label,
		Rank: rank{Priority: p.Rank.Priority, Deadline: p.Rank.Deadline, Work: p.Rank.Work, Seq: p.Rank.Seq},
	}
}

func (o *offer) parcel(to piece.Site) Parcel {
	return Parcel{
		Hold: store.Hold{Owner: o.Owner, File: piece.File{Hash: o.Hash, Size: o.Size}, Durable: o.Durable},
		Rank: piece.Rank{Priority: o.Rank.Priority, Deadline: o.Rank.Deadline, Work: o.Rank.Work, Seq: o.Rank.Seq},
		To:   to, Seq: o.Seq, Label: o.Label,
	}
}

func checkParcel(p Parcel) error {
	if len(p.Label) > maxLabel {
		return fmt.Errorf("a label of %d bytes is over the limit of %d", len(p.Label), maxLabel)
	}
	return p.Check()
}

// weight is roughly the record's bytes on the wire. Both sides reckon it alike.
func (r record) weight() int {
	if r.Offer == nil {
		return 8 + r.Size
	}
	return 72 + len(r.Offer.Owner) + len(r.Offer.Label) + r.Size
}

func (b *batch) weight() int {
	weight := 16 + b.Filler
	for _, r := range b.Records {
		weight += r.weight()
	}
	return weight
}

// frame encodes a message, with the bytes that follow it, for a single write.
func frame(message any, after ...[]byte) []byte {
	body, err := codec.Wire.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	size := binary.MaxVarintLen32 + len(body)
	for _, bytes := range after {
		size += len(bytes)
	}
	out := append(binary.AppendUvarint(borrow(size)[:0], uint64(len(body))), body...)
	for _, bytes := range after {
		out = append(out, bytes...)
	}
	return out
}

var filler [maxBatch]byte

func writeBatch(conn net.Conn, b batch) error {
	framed := frame(b, b.bytes, filler[:b.Filler])
	defer giveBack(framed)
	return mesh.WriteAtOnce(conn, framed)
}

func readMessage(r *bufio.Reader, message any) error {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return err
	}
	if size > maxMessage {
		return fmt.Errorf("a message of %d bytes is over the limit", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return err
	}
	return codec.Wire.Unmarshal(body, message)
}

var errBadBatch = errors.New("a batch is out of bounds")

func readBatch(r *bufio.Reader) (*batch, error) {
	b := new(batch)
	if err := readMessage(r, b); err != nil {
		return nil, err
	}
	size := b.Filler
	for _, rec := range b.Records {
		if rec.Size < 0 || rec.Size > maxBatch {
			return nil, errBadBatch
		}
		size += rec.Size
	}
	if len(b.Records) > maxRecords || b.Filler < 0 || b.Filler > maxBatch || size > maxBatch {
		return nil, errBadBatch
	}
	b.bytes = borrow(size)
	if _, err := io.ReadFull(r, b.bytes); err != nil {
		return nil, err
	}
	return b, nil
}
