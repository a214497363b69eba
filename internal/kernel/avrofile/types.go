package avrofile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/twmb/avro"

	"braid/internal/base/sqltext"
	"braid/internal/kernel/lane"
)

// longestType is in bytes of SQL. A schema that names each record twice in the next would otherwise double with each.
const longestType = 1 << 20

// A sqlType is what an Avro type becomes. Its values lie in lanes as duck.Type says.
type sqlType struct {
	spelled string
	decoded any         // a value of the Go type that the library gives
	kinds   []lane.Kind // after the flag for NULL
	// add appends a value that is not NULL to those lanes.
	add func(lanes []lane.Lane, value any) error
	// name is the full name of a record, an enum or a fixed.
	name string
	// isWide says that it has decimals of more digits than DuckDB's, as text.
	isWide bool
}

// A namedValue is how the library gives a value of a named type, in a file that needsNames.
type namedValue struct {
	name  string
	value any
}

func withoutName(value any) any {
	if named, ok := value.(namedValue); ok {
		return named.value
	}
	return value
}

type field struct {
	name string
	*sqlType
}

func (t *sqlType) lanes() []lane.Kind { return append([]lane.Kind{lane.Flag}, t.kinds...) }

func (t *sqlType) put(lanes []lane.Lane, value any) error {
	if value != nil {
		lanes[0].Ints = append(lanes[0].Ints, 0)
		return t.add(lanes[1:], value)
	}
	for i := range 1 + len(t.kinds) {
		switch l := &lanes[i]; l.Kind {
		case lane.Bytes:
			l.End()
		case lane.Flag:
			l.Ints = append(l.Ints, 1)
		default:
			l.Ints = append(l.Ints, 0)
		}
	}
	return nil
}

func putFields(fields []field, lanes []lane.Lane, record map[string]any) error {
	for _, f := range fields {
		if err := f.put(lanes, record[f.name]); err != nil {
			return fmt.Errorf("field %q: %w", f.name, err)
		}
		lanes = lanes[1+len(f.kinds):]
	}
	return nil
}

// definitions are a schema's named types that are complete so far, by their full names.
type definitions struct {
	named map[string]*sqlType
	// needsNames says that some union's branches can be told apart only by their types' names.
	needsNames bool
}

func (d *definitions) fields(record avro.SchemaNode) (fields []field, _ error) {
	name := fullName(record.Name, record.Namespace)
	namespace := name[:max(0, strings.LastIndex(name, "."))]
	seen := map[string]string{}
	for _, f := range record.Fields {
		if earlier, twice := seen[strings.ToLower(f.Name)]; twice {
			return nil, fmt.Errorf("the fields %q and %q have one name, since case does not count in SQL", earlier, f.Name)
		}
		t, err := d.typeOf(f.Type, namespace)
		if err != nil {
			return nil, fmt.Errorf("field %q: %w", f.Name, err)
		}
		fields, seen[strings.ToLower(f.Name)] = append(fields, field{f.Name, t}), f.Name
	}
	if len(fields) == 0 {
		return nil, errors.New("a record without fields has no SQL type")
	}
	return fields, nil
}

// typeOf is given the namespace in which the node lies.
func (d *definitions) typeOf(node avro.SchemaNode, namespace string) (t *sqlType, err error) {
	switch node.Type {
	case "record", "error":
		var fields []field
		fields, err = d.fields(node)
		t = structOf(fields)
	case "array", "map":
		if t, err = d.typeOf(*cmp.Or(node.Items, node.Values), namespace); err == nil && node.Type == "map" {
			t = mapOf(t)
		} else if err == nil {
			t = listOf(t)
		}
	case "union":
		t, err = d.unionOf(node.Branches, namespace)
	default:
		t, err = scalarOf(node)
		t = cmp.Or(t, d.named[fullName(node.Type, namespace)], d.named[node.Type])
	}
	switch {
	case err != nil:
		return nil, err
	case t == nil:
		return nil, fmt.Errorf("the record %s contains itself, which no SQL type can", node.Type)
	case len(t.spelled) > longestType:
		return nil, errors.New("its type is too large")
	case node.Name != "":
		t = new(*t)
		t.name = fullName(node.Name, node.Namespace)
		d.named[t.name] = t
	}
	return t, nil
}

func fullName(name, namespace string) string {
	if namespace == "" || strings.Contains(name, ".") {
		return name
	}
	return namespace + "." + name
}

func structOf(fields []field) *sqlType {
	var spelled []string
	var kinds []lane.Kind
	for _, f := range fields {
		spelled, kinds = append(spelled, sqltext.Name(f.name)+" "+f.spelled), append(kinds, f.lanes()...)
	}
	t := newType("STRUCT("+strings.Join(spelled, ", ")+")", kinds, func(lanes []lane.Lane, record map[string]any) error {
		return putFields(fields, lanes, record)
	})
	return t.wideIf(slices.ContainsFunc(fields, func(f field) bool { return f.isWide }))
}

func listOf(element *sqlType) *sqlType {
	elements := lane.NewBlock(element.lanes())
	return newType(element.spelled+"[]", oneString, func(lanes []lane.Lane, list []any) error {
		elements.Reset()
		for _, value := range list {
			if err := element.put(elements.Lanes, value); err != nil {
				return err
			}
		}
		lanes[0].Data = elements.AppendPacked(lanes[0].Data, 0, len(list))
		lanes[0].End()
		return nil
	}).wideIf(element.isWide)
}

// mapOf sorts the keys, since an Avro map has no order.
func mapOf(value *sqlType) *sqlType {
	list := listOf(structOf([]field{{"key", scalars["string"]}, {"value", value}}))
	return newType("MAP(VARCHAR, "+value.spelled+")", oneString, func(lanes []lane.Lane, m map[string]any) error {
		var entries []any
		for _, key := range slices.Sorted(maps.Keys(m)) {
			entries = append(entries, map[string]any{"key": key, "value": m[key]})
		}
		return list.add(lanes, entries)
	}).wideIf(value.isWide)
}

// unionOf gives several types a STRUCT of member0, member1 and so on. A load checks that its files number them alike. It could not
// do that for types that are stored alike, such as two records, so the members of such a union are named after their types.
func (d *definitions) unionOf(branches []avro.SchemaNode, namespace string) (*sqlType, error) {
	var members []field
	var typeNames []string
	stored := map[reflect.Type]bool{}
	for _, branch := range branches {
		if branch.Type == "null" {
			continue
		}
		t, err := d.typeOf(branch, namespace)
		if err != nil {
			return nil, err
		}
		typeNames = append(typeNames, cmp.Or(t.name[strings.LastIndex(t.name, ".")+1:], branch.Type))
		members, stored[reflect.TypeOf(t.decoded)] = append(members, field{fmt.Sprint("member", len(members)), t}), true
	}
	switch {
	case len(members) == 0:
		return scalars["null"], nil
	case len(members) == 1:
		return members[0].sqlType, nil
	}
	areAlike := len(stored) < len(members)
	for i := 0; i < len(members) && areAlike; i++ {
		if members[i].name, d.needsNames = typeNames[i], true; slices.ContainsFunc(typeNames[:i], func(other string) bool { return strings.EqualFold(other, typeNames[i]) }) {
			return nil, fmt.Errorf("two types of a union are called %s, and their fields in SQL would have one name", typeNames[i])
		}
	}
	all := structOf(members)
	return &sqlType{spelled: all.spelled, kinds: all.kinds, isWide: all.isWide, add: func(lanes []lane.Lane, value any) error {
		named, isNamed := value.(namedValue)
		i := slices.IndexFunc(members, func(m field) bool {
			return isNamed && m.sqlType.name == named.name || !isNamed && reflect.TypeOf(m.decoded) == reflect.TypeOf(value) && (m.sqlType.name == "" || !areAlike)
		})
		if i < 0 {
			return unexpected(value)
		}
		return putFields(members, lanes, map[string]any{members[i].name: value})
	}}, nil
}

func newType[T any](spelled string, kinds []lane.Kind, add func([]lane.Lane, T) error) *sqlType {
	return &sqlType{spelled: spelled, decoded: *new(T), kinds: kinds, add: func(lanes []lane.Lane, value any) error {
		if typed, ok := withoutName(value).(T); ok {
			return add(lanes, typed)
		}
		return unexpected(value)
	}}
}

func (t *sqlType) wideIf(isWide bool) *sqlType {
	t.isWide = isWide
	return t
}

func unexpected(value any) error {
	return fmt.Errorf("braid cannot read an Avro value that decodes as %T here", value)
}
