package service

import (
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"braid/api"
	"braid/internal/serve/budget"
)

// An empty message takes two bytes in a request, and some hundred once it is decoded. So
// the requests that may be large, which are a loader's, are weighed before they are decoded.
const (
	bytesPerMessage, bytesPerString = 128, 16
	// A real load's request grows about threefold.
	mostGrowth, freeGrowth = 8, 64 << 20
)

var errBloated = errors.New("the request has too many parts for its size, so they cannot be those of real files")

type weighingCodec struct{}

func (weighingCodec) Name() string { return "proto" }

func (weighingCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (weighingCodec) Unmarshal(data []byte, into any) error {
	m := into.(proto.Message)
	if growth(data, m.ProtoReflect().Descriptor()) > mostDecoded(len(data)) {
		return errBloated
	}
	return proto.Unmarshal(data, m)
}

// mostDecoded bounds what decoding adds to a request of so many bytes.
func mostDecoded(bytes int) int {
	return min(bytesPerMessage/2*bytes, freeGrowth+mostGrowth*bytes, budget.Limit)
}

// grown is growth for a message that has been decoded.
func grown(m protoreflect.Message) (sum int) {
	for field, value := range m.Range {
		switch {
		case field.IsMap():
			sum += bytesPerMessage * value.Map().Len()
		case field.IsList() && field.Message() != nil:
			for i := range value.List().Len() {
				sum += bytesPerMessage + grown(value.List().Get(i).Message())
			}
		case field.IsList():
			sum += bytesPerString * value.List().Len()
		case field.Message() != nil:
			sum += bytesPerMessage + grown(value.Message())
		}
	}
	return sum
}

// growth is about the bytes that decoding adds. It stops at what is malformed, which decoding then
// reports. No message of a load's contains its own kind, so the recursion is as deep as the types are.
func growth(data []byte, of protoreflect.MessageDescriptor) (sum int) {
	for len(data) > 0 {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		switch field := of.Fields().ByNumber(number); {
		case field == nil || kind != protowire.BytesType:
		case field.Message() != nil:
			inner, _ := protowire.ConsumeBytes(data[protowire.SizeTag(number):size])
			sum += bytesPerMessage + growth(inner, field.Message())
		case field.IsList():
			sum += bytesPerString
		}
		data = data[size:]
	}
	return sum
}

// smallJSON is for requests that are written by hand. Braid's own client sends none. Unlike Connect's own codec
// it refuses a field that it does not know, since a request without that field may mean much more, as a drop does.
type smallJSON string

func (name smallJSON) Name() string { return string(name) }

func (smallJSON) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

func (smallJSON) Unmarshal(data []byte, into any) error {
	if len(data) > maxRequest+maxProgram {
		return fmt.Errorf("a request in JSON may have %d bytes; send it as protocol buffers", maxRequest+maxProgram)
	}
	switch into.(type) {
	case *api.DropRequest, *api.ForgoRequest:
		if err := refuseEmptyFields(data); err != nil {
			return err
		}
	}
	return protojson.Unmarshal(data, into.(proto.Message))
}

// refuseEmptyFields catches a script's unset variable, which cannot be told from an absent field once it is decoded.
func refuseEmptyFields(data []byte) error {
	var fields map[string]any
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	for name, value := range fields {
		if value == nil || value == "" {
			return fmt.Errorf("the field %q is empty; give it a value or, to mean all, leave it out", name)
		}
	}
	return nil
}
