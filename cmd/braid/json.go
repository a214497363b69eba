package main

import (
	"encoding/hex"
	"encoding/json"
	"math"
	"os"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// plain is a message as scripts want it. Protobuf's own JSON would quote large
// numbers, write hashes in base 64 and states in capitals. Durations are seconds.
func plain(m protoreflect.Message) any {
	switch known := m.Interface().(type) {
	case *timestamppb.Timestamp:
		return known.AsTime()
	case *durationpb.Duration:
		return known.AsDuration().Seconds()
	}
	object := map[string]any{}
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		field := fields.Get(i)
		switch {
		case field.IsList():
			values := m.Get(field).List()
			items := make([]any, values.Len())
			for j := range items {
				items[j] = plainValue(field, values.Get(j))
			}
			object[field.TextName()] = items
		case field.IsMap():
			entries := map[string]any{}
			for key, value := range m.Get(field).Map().Range {
				entries[key.String()] = plainValue(field.MapValue(), value)
			}
			object[field.TextName()] = entries
		case m.Has(field) || !field.HasPresence():
			object[field.TextName()] = plainValue(field, m.Get(field))
		}
	}
	return object
}

func plainValue(field protoreflect.FieldDescriptor, v protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return plain(v.Message())
	case protoreflect.DoubleKind:
		return max(-math.MaxFloat64, min(v.Float(), math.MaxFloat64)) // JSON has no infinity
	case protoreflect.BytesKind:
		return hex.EncodeToString(v.Bytes())
	case protoreflect.EnumKind:
		if name := field.Enum().Values().ByNumber(v.Enum()); name != nil {
			return strings.ToLower(string(name.Name()))
		}
	}
	return v.Interface()
}
