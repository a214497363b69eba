// Package codec holds braid's CBOR options, and the rules that let a struct change from one release to the next.
// docs/formats.md says how to make each kind of change.
//
// A struct is encoded as a map, or as an array where its size matters. A map may gain a key, and an array may gain
// an element at its end. A reader skips what it does not know, and leaves at zero what is missing. Whoever writes
// back what it has read must first ask Unknown, or it would erase what a newer release has stored.
//
// Two tags on a blank field tell of a struct's past:
//
//	_ struct{} `retired:"Lacks,17"` // these keys are no longer read, may be dropped, and are never used again
//	_ struct{} `was:"array"`        // an array is read as the keys 1, 2, 3 and so on
package codec

import (
	"errors"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// A Codec encodes and decodes plain Go values.
type Codec struct {
	encoding cbor.EncMode
	decoding cbor.DecMode
}

var (
	// Canonical gives equal bytes for equal values. It is for whatever is stored, hashed or compared.
	Canonical = Codec{encoder(cbor.SortCanonical), decoder(1 << 30)}
	// Wire is for messages between nodes. It saves the time of sorting their maps.
	Wire = Codec{encoder(cbor.SortNone), decoder(16 << 20)}
)

// maxNesting has room for the deepest schema that package lake takes, at two levels for each of its own.
const maxNesting = 256

func encoder(order cbor.SortMode) cbor.EncMode {
	return must(cbor.EncOptions{Sort: order, Time: cbor.TimeRFC3339Nano}.EncMode())
}

func decoder(longest int) cbor.DecMode {
	return must(cbor.DecOptions{
		MaxArrayElements:  longest,
		MaxMapPairs:       longest,
		MaxNestedLevels:   maxNesting,
		UTF8:              cbor.UTF8DecodeInvalid, // users' keys are strings of any bytes
		IndefLength:       cbor.IndefLengthForbidden,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
	}.DecMode())
}

// must is for calls that fail only on a mistake in this package.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// AtMost gives a codec that refuses an array or a map with more elements, which bounds the memory that bad input can take.
func (c Codec) AtMost(elements int) Codec { return Codec{c.encoding, decoder(elements)} }

// Marshal encodes a value.
func (c Codec) Marshal(v any) ([]byte, error) { return c.encoding.Marshal(v) }

// Unmarshal decodes what any release has encoded. Only a value whose arrays have another length, or have since
// become maps, takes a second pass.
func (c Codec) Unmarshal(data []byte, into any) error {
	err := c.decoding.Unmarshal(data, into)
	if _, mismatch := errors.AsType[*cbor.UnmarshalTypeError](err); !mismatch { // that error implies well-formed data
		return err
	}
	return c.decoding.Unmarshal(fit(data, reflect.TypeOf(into)).out, into)
}

// Unknown names a field, at any depth, that the data has and the type lacks. It gives "" if there is none.
func (c Codec) Unknown(data []byte, of reflect.Type) (string, error) {
	if err := c.decoding.Wellformed(data); err != nil {
		return "", err
	}
	return fit(data, of).unknown, nil
}
