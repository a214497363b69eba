package duck

import (
	"fmt"
	"strings"

	c "github.com/duckdb/duckdb-go-bindings"

	"braid/internal/base/sqltext"
	"braid/internal/kernel/lane"
)

// A layout is how DuckDB keeps a type in memory.
type layout int

const (
	signed layout = iota
	unsigned
	wide // 16 bytes
	text
	list
	array
	record
)

// A Type is a SQL type, and the way its values lie in lanes: first a flag for
// NULL, then the value. A struct's fields follow each other. A list is one
// string, packed from the lanes of its elements.
type Type struct {
	id       c.Type
	layout   layout
	size     int // of a number, in bytes; of an array, in elements
	children []*Type
	kinds    []lane.Kind
	members  []string      // of a UNION
	limit    int64         // of an ENUM's numbers
	handle   c.LogicalType // of a column's own type only
}

// Kinds lists the lanes of a row of the given types.
func Kinds(types ...*Type) (kinds []lane.Kind) {
	for _, t := range types {
		kinds = append(kinds, t.kinds...)
	}
	return kinds
}

// Types resolves types by their names.
func (db *DB) Types(names []string) ([]*Type, error) {
	var unknown, casts []string
	for _, name := range names {
		if db.types[name] == nil {
			unknown, casts = append(unknown, name), append(casts, "NULL::"+name)
		}
	}
	if len(unknown) > 0 {
		found, err := db.TypesOf("SELECT " + strings.Join(casts, ", "))
		if err != nil {
			return nil, err
		}
		for i, name := range unknown {
			db.types[name] = found[i]
		}
	}
	types := make([]*Type, len(names))
	for i, name := range names {
		types[i] = db.types[name]
	}
	return types, nil
}

// TypesOf binds a query and gives the types of its columns. They take memory
// until the instance is closed, so keep them.
func (db *DB) TypesOf(sql string) ([]*Type, error) {
	statement, err := db.prepare(sql, nil)
	if err != nil {
		return nil, err
	}
	defer c.DestroyPrepare(&statement)
	types := make([]*Type, c.PreparedStatementColumnCount(statement))
	for i := range types {
		handle := c.PreparedStatementColumnLogicalType(statement, c.IdxT(i))
		db.handles = append(db.handles, handle)
		if types[i], err = describe(handle); err != nil {
			return nil, err
		}
		types[i].handle = handle
	}
	return types, nil
}

func describe(handle c.LogicalType) (*Type, error) {
	t := &Type{id: c.GetTypeId(handle)}
	children, err := t.findLayout(handle)
	for _, h := range children {
		child, childErr := describe(h)
		c.DestroyLogicalType(&h)
		if t.children = append(t.children, child); childErr != nil {
			err = childErr
		}
	}
	if err != nil {
		return nil, err
	}
	t.kinds = []lane.Kind{lane.Flag}
	switch {
	case t.id == c.TypeDouble:
		t.kinds = append(t.kinds, lane.Float)
	case t.layout == signed, t.layout == unsigned:
		t.kinds = append(t.kinds, lane.Int)
	case t.layout == wide:
		t.kinds = append(t.kinds, lane.Int, lane.Int)
	case t.layout == record:
		t.kinds = append(t.kinds, Kinds(t.children...)...)
	default:
		t.kinds = append(t.kinds, lane.Bytes)
	}
	return t, nil
}

var scalars = map[c.Type]struct {
	layout layout
	size   int
}{
	c.TypeBoolean: {unsigned, 1}, c.TypeUTinyInt: {unsigned, 1}, c.TypeUSmallInt: {unsigned, 2}, c.TypeUInteger: {unsigned, 4},
	c.TypeTinyInt: {signed, 1}, c.TypeSmallInt: {signed, 2},
	c.TypeInteger: {signed, 4}, c.TypeDate: {signed, 4}, c.TypeFloat: {signed, 4}, c.TypeSQLNull: {signed, 4},
	c.TypeBigInt: {signed, 8}, c.TypeUBigInt: {signed, 8}, c.TypeDouble: {signed, 8},
	c.TypeTime: {signed, 8}, c.TypeTimeNS: {signed, 8}, c.TypeTimeTZ: {signed, 8},
	c.TypeTimestamp: {signed, 8}, c.TypeTimestampS: {signed, 8}, c.TypeTimestampMS: {signed, 8},
	c.TypeTimestampNS: {signed, 8}, c.TypeTimestampTZ: {signed, 8}, c.TypeTimestampTZNS: {signed, 8},
	c.TypeHugeInt: {wide, 16}, c.TypeUHugeInt: {wide, 16}, c.TypeUUID: {wide, 16}, c.TypeInterval: {wide, 16},
	c.TypeVarchar: {text, 0}, c.TypeBlob: {text, 0}, c.TypeBit: {text, 0}, c.TypeBigNum: {text, 0}, c.TypeGeometry: {text, 0},
}

func (t *Type) findLayout(handle c.LogicalType) (children []c.LogicalType, err error) {
	stored := t.id
	switch t.id {
	case c.TypeDecimal:
		stored = c.DecimalInternalType(handle)
	case c.TypeEnum:
		stored, t.limit = c.EnumInternalType(handle), int64(c.EnumDictionarySize(handle))
	case c.TypeList, c.TypeMap:
		t.layout = list
		return append(children, c.ListTypeChildType(handle)), nil
	case c.TypeArray:
		t.layout, t.size = array, int(c.ArrayTypeArraySize(handle))
		return append(children, c.ArrayTypeChildType(handle)), nil
	case c.TypeStruct, c.TypeUnion, c.TypeVariant:
		t.layout = record
		for i := range c.StructTypeChildCount(handle) {
			children = append(children, c.StructTypeChildType(handle, i))
			if t.id == c.TypeUnion && i > 0 {
				t.members = append(t.members, c.UnionTypeMemberName(handle, i-1))
			}
		}
		return children, nil
	}
	scalar, ok := scalars[stored]
	if !ok {
		return nil, Error(fmt.Sprintf("values of DuckDB's type number %d cannot pass between stages; cast them to another type", t.id))
	}
	t.layout, t.size = scalar.layout, scalar.size
	return nil, nil
}

// Comparable rewrites an expression of this type as GROUP BY and ORDER BY do,
// and create_sort_key does not: 30 days equal a month, for one.
func (t *Type) Comparable(expr string) string {
	switch t.id {
	case c.TypeInterval:
		return "normalized_interval(" + expr + ")"
	case c.TypeTimeTZ:
		return "timetz_byte_comparable(" + expr + ")"
	case c.TypeBit:
		return "bitstring_byte_comparable(" + expr + ")"
	case c.TypeVariant:
		return "variant_comparator(" + expr + ")"
	case c.TypeList, c.TypeArray, c.TypeMap:
		if element := t.children[0].Comparable("element"); element != "element" {
			if t.id == c.TypeMap {
				expr = "map_entries(" + expr + ")"
			}
			return fmt.Sprintf("list_transform(%s, lambda element: %s)", expr, element)
		}
	case c.TypeStruct, c.TypeUnion:
		fields, changed := make([]string, len(t.children)), false
		for i, child := range t.children {
			field := t.field(expr, i)
			fields[i] = child.Comparable(field)
			changed = changed || fields[i] != field
		}
		if changed {
			return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN row(%s) END", expr, strings.Join(fields, ", "))
		}
	}
	return expr
}

func (t *Type) field(expr string, i int) string {
	switch {
	case t.id == c.TypeStruct:
		return fmt.Sprintf("struct_extract_at(%s, %d)", expr, i+1)
	case i == 0:
		return "union_tag(" + expr + ")"
	}
	return fmt.Sprintf("union_extract(%s, %s)", expr, sqltext.Quote(t.members[i-1]))
}
