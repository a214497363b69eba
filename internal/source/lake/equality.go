package lake

// This file finds the fields that Iceberg's equality deletes compare, and the data files that they cannot touch.
// The kernel applies them. See journal/equality-deletes.md.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/apache/iceberg-go"

	"braid/internal/base/piece"
)

// A keyFinder turns the field IDs of equality deletes into piece.Deletes.Keys.
type keyFinder struct {
	location string
	metadata *icebergMetadata
	found    map[int]piece.Field
}

func (k *keyFinder) of(name string, ids []int) (keys []piece.Field, err error) {
	if len(ids) == 0 {
		return nil, fmt.Errorf("the metadata of %s is damaged: the equality deletes in %s name no field", k.location, name)
	}
	if k.found == nil {
		k.found = map[int]piece.Field{}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if _, known := k.found[id]; !known {
			if k.found[id], err = k.find(name, id); err != nil {
				return nil, err
			}
		}
		keys = append(keys, k.found[id])
	}
	return keys, nil
}

// find takes a dropped field from the last schema that had it, where its type is the widest.
func (k *keyFinder) find(name string, id int) (piece.Field, error) {
	newestFirst := func(a, b json.RawMessage) int { return cmp.Compare(schemaID(b), schemaID(a)) }
	for _, text := range slices.Insert(slices.SortedFunc(slices.Values(k.metadata.Schemas), newestFirst), 0, k.metadata.presentSchema()) {
		schema, err := parseSchema(k.location, text)
		if err != nil {
			return piece.Field{}, err
		}
		fields, err := k.metadata.mapped(k.location, pathTo(schema.Fields(), id))
		if err != nil {
			return piece.Field{}, err
		} else if len(fields) == 0 {
			continue
		}
		// The spec forbids these as keys, and engines disagree on whether -0.0 equals 0.0.
		if leaf, path, _ := findField(fields, id); len(leaf.Fields) > 0 || leaf.Type == "FLOAT" || leaf.Type == "DOUBLE" {
			feature := fmt.Sprintf("equality deletes by the %s %q (in %s)", leaf.Type, path, name)
			return piece.Field{}, unimplemented(k.location, feature, "compact it, as Spark's rewrite_data_files does")
		}
		_, err = newSchema(k.location, true, fields)
		return fields[0], err
	}
	return piece.Field{}, unimplemented(k.location, fmt.Sprintf("equality deletes by the field %d, which is in a list, in a map or in no schema (in %s)", id, name),
		"compact it, as Spark's rewrite_data_files does")
}

// pathTo leaves only the field with an ID, and the structs around it.
func pathTo(fields []iceberg.NestedField, id int) []iceberg.NestedField {
	for _, f := range fields {
		if f.ID == id {
			return []iceberg.NestedField{f}
		}
		if within, ok := f.Type.(*iceberg.StructType); ok {
			if inner := pathTo(within.FieldList, id); inner != nil {
				f.Type = &iceberg.StructType{FieldList: inner}
				return []iceberg.NestedField{f}
			}
		}
	}
	return nil
}

// A keyRange is what a manifest says of one key in one file. The zero value says nothing.
type keyRange struct {
	low, high []byte // they sort as bytes
	noNulls   bool
}

// fileRanges has a file's statistics, by field ID.
type fileRanges struct {
	lower, upper map[int][]byte
	nulls        map[int]int64
}

func rangesOf(file iceberg.DataFile) fileRanges {
	return fileRanges{file.LowerBoundValues(), file.UpperBoundValues(), file.NullValueCounts()}
}

// of says nothing of a nested key, since writers differ on whether a NULL struct counts among its field's NULLs.
func (f fileRanges) of(keys []piece.Field) []keyRange {
	ranges := make([]keyRange, len(keys))
	for i, key := range keys {
		nulls, counted := f.nulls[key.ID]
		ranges[i] = keyRange{sortable(f.lower[key.ID], key.Type), sortable(f.upper[key.ID], key.Type), counted && nulls == 0}
	}
	return ranges
}

// sortable gives the bound of a whole number or a string as bytes that sort like it, and nothing for other types.
func sortable(bound []byte, typ string) []byte {
	const sign = 1 << 63
	switch isWhole := typ == "INTEGER" || typ == "BIGINT"; {
	case typ == "VARCHAR":
		return bound
	case isWhole && len(bound) == 4:
		return binary.BigEndian.AppendUint64(nil, uint64(int32(binary.LittleEndian.Uint32(bound)))^sign)
	case isWhole && len(bound) == 8:
		return binary.BigEndian.AppendUint64(nil, binary.LittleEndian.Uint64(bound)^sign)
	}
	return nil
}

func (r keyRange) isBelow(other keyRange) bool {
	return len(r.high) > 0 && bytes.Compare(r.high, other.low) < 0
}

// mayMatch is false only if two files surely share no value of some key. NULL matches NULL.
func mayMatch(a, b []keyRange) bool {
	for i := range a {
		if (a[i].noNulls || b[i].noNulls) && (a[i].isBelow(b[i]) || b[i].isBelow(a[i])) {
			return false
		}
	}
	return true
}

func weightOfRanges(ranges []keyRange) (weight int) {
	for _, r := range ranges {
		weight += bytesPerEntry/4 + len(r.low) + len(r.high)
	}
	return weight
}
