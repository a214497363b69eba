package codec

// This file walks encoded data beside a Go type. The CBOR library reads a struct only from an array of exactly
// its length, and cannot tell a retired key from an unknown one.

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// The major types of CBOR (RFC 8949, section 3.1), and its null.
const (
	majorUnsigned = 0
	majorBytes    = 2
	majorText     = 3
	majorArray    = 4
	majorMap      = 5
	majorTag      = 6
	null          = 0xf6
)

// A fitter copies well-formed data from in to out, and gives each struct the form that its type has.
type fitter struct {
	in, out []byte
	// unknown names the first field that the type lacks.
	unknown string
}

func fit(data []byte, t reflect.Type) fitter {
	f := fitter{in: data, out: make([]byte, 0, len(data))}
	f.value(t)
	return f
}

// value copies one value. A nil type takes anything as it is.
func (f *fitter) value(t reflect.Type) {
	for t != nil && t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	major, n, size := readHead(f.in)
	if t != nil && t.Kind() == reflect.Struct && major == majorArray {
		if s := shapeOf(t); s.isArray || s.wasArray {
			f.in = f.in[size:]
			f.elements(s, int(n))
			return
		}
	}
	if major == majorBytes || major == majorText {
		size += int(n)
	}
	f.out, f.in = append(f.out, f.in[:size]...), f.in[size:]
	switch major {
	case majorTag:
		f.value(nil)
	case majorArray:
		for range n {
			f.value(elementOf(t))
		}
	case majorMap:
		for range n {
			f.pair(t)
		}
	}
}

func elementOf(t reflect.Type) reflect.Type {
	if t != nil && (t.Kind() == reflect.Slice || t.Kind() == reflect.Array) {
		return t.Elem()
	}
	return nil
}

// pair copies one key of a map, and its value.
func (f *fitter) pair(t reflect.Type) {
	if t != nil && t.Kind() == reflect.Map {
		f.value(t.Key())
		f.value(t.Elem())
		return
	}
	from := len(f.out)
	f.value(nil)
	if t == nil || t.Kind() != reflect.Struct {
		f.value(nil)
		return
	}
	major, n, size := readHead(f.out[from:])
	key := string(f.out[from+size:])
	if major == majorUnsigned {
		key = strconv.FormatUint(n, 10)
	}
	f.field(shapeOf(t), key)
}

func (f *fitter) field(s *shape, key string) {
	t, known := s.fields[key]
	if !known && f.unknown == "" {
		f.unknown = fmt.Sprintf("field %q of %s", key, s.name)
	}
	f.value(t)
}

// elements copies a struct that was encoded as an array of n.
func (f *fitter) elements(s *shape, n int) {
	if s.wasArray {
		f.out = appendHead(f.out, majorMap, n)
		for i := range n {
			f.out = appendHead(f.out, majorUnsigned, i+1)
			f.field(s, strconv.Itoa(i+1))
		}
		return
	}
	f.out = appendHead(f.out, majorArray, len(s.fields))
	for i := range n {
		end := len(f.out)
		if f.field(s, strconv.Itoa(i+1)); i >= len(s.fields) {
			f.out = f.out[:end]
		}
	}
	for range len(s.fields) - n {
		f.out = append(f.out, null)
	}
}

// readHead gives an item's major type, its number or length, and how many bytes those take.
func readHead(data []byte) (major byte, n uint64, size int) {
	major, n, size = data[0]>>5, uint64(data[0]&31), 1
	if n >= 24 {
		n, size = 0, 1+1<<(n-24)
		for _, b := range data[1:size] {
			n = n<<8 | uint64(b)
		}
	}
	return major, n, size
}

// appendHead always takes five bytes. CBOR allows that, and what a fitter makes is never stored.
func appendHead(data []byte, major byte, n int) []byte {
	return binary.BigEndian.AppendUint32(append(data, major<<5|26), uint32(n))
}

// A shape is what the tags of a struct say.
type shape struct {
	name              string
	isArray, wasArray bool
	// fields has the type of each key, or nil if the key is retired. An array's keys are its positions, from 1.
	fields map[string]reflect.Type
}

var shapes sync.Map // by reflect.Type

func shapeOf(t reflect.Type) *shape {
	if known, ok := shapes.Load(t); ok {
		return known.(*shape)
	}
	s := &shape{name: t.String(), fields: map[string]reflect.Type{}}
	for field := range t.Fields() {
		s.isArray = s.isArray || field.Name == "_" && slices.Contains(strings.Split(field.Tag.Get("cbor"), ","), "toarray")
		s.wasArray = s.wasArray || field.Tag.Get("was") == "array"
	}
	s.add(t)
	shapes.Store(t, s)
	return s
}

// add takes a struct's fields, and those of the structs that it embeds.
func (s *shape) add(t reflect.Type) {
	for field := range t.Fields() {
		tag := cmp.Or(field.Tag.Get("cbor"), field.Tag.Get("json"))
		key, _, _ := strings.Cut(tag, ",")
		switch {
		case field.Tag.Get("retired") != "":
			for key := range strings.SplitSeq(field.Tag.Get("retired"), ",") {
				s.fields[key] = nil
			}
		case tag == "-":
		case field.Anonymous && key == "" && field.Type.Kind() == reflect.Struct:
			s.add(field.Type)
		case !field.IsExported():
		case s.isArray:
			s.fields[strconv.Itoa(len(s.fields)+1)] = field.Type
		default:
			s.fields[cmp.Or(key, field.Name)] = field.Type
		}
	}
}
