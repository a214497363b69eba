package lake

// This file finds an Iceberg table's present metadata, and reads its schema (iceberg.apache.org/spec).

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/iceberg-go"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/source/origin"
)

const newestFormat = 3

type icebergMetadata struct {
	FormatVersion int    `json:"format-version"`
	UUID          string `json:"table-uuid"`
	Updated       int64  `json:"last-updated-ms"`
	Location      string
	Properties    map[string]string

	SchemaID *int `json:"current-schema-id"`
	Schemas  []json.RawMessage
	Specs    []partitionSpec `json:"partition-specs"`
	// Version 1 may have only these.
	Schema json.RawMessage
	Spec   []partitionField `json:"partition-spec"`

	SnapshotID *int64 `json:"current-snapshot-id"`
	Snapshots  []icebergSnapshot

	Earlier []earlierMetadata `json:"metadata-log"`
}

type earlierMetadata struct {
	File string `json:"metadata-file"`
}

// follows reports whether a file is among those that led to this one. That holds even if the writers' clocks disagree.
func (m *icebergMetadata) follows(name string) bool {
	return slices.ContainsFunc(m.Earlier, func(e earlierMetadata) bool { return strings.HasSuffix(e.File, "/"+name) })
}

type icebergSnapshot struct {
	ID           int64  `json:"snapshot-id"`
	Parent       *int64 `json:"parent-snapshot-id"`
	ManifestList string `json:"manifest-list"`
	KeyID        string `json:"key-id"`
	Summary      map[string]any
}

type partitionSpec struct {
	ID     int32 `json:"spec-id"`
	Fields []partitionField
}

type partitionField struct {
	ID        int `json:"field-id"`
	Source    int `json:"source-id"`
	Transform string
}

func (r decoder) openIceberg(ctx context.Context, location string) (*Snapshot, error) {
	m, err := r.findMetadata(ctx, location)
	if err != nil {
		return nil, err
	}
	t := &icebergTable{decoder: r, location: location, specs: m.Specs, keys: keyFinder{location: location, metadata: m}}
	if t.schema, err = m.schema(location); err != nil {
		return nil, err
	}
	if len(t.specs) == 0 {
		t.specs = []partitionSpec{{Fields: m.Spec}}
	}
	snapshot := &Snapshot{Table: m.UUID, Name: "no snapshot", Schema: t.schema, Files: t.files}
	if m.SnapshotID != nil && *m.SnapshotID != -1 {
		switch i := slices.IndexFunc(m.Snapshots, func(s icebergSnapshot) bool { return s.ID == *m.SnapshotID }); {
		case i < 0:
			return nil, fmt.Errorf("the metadata of %s is damaged: it lacks its present snapshot, %d", location, *m.SnapshotID)
		case m.Snapshots[i].KeyID != "":
			return nil, unimplemented(location, "encryption", "")
		case m.Snapshots[i].ManifestList == "":
			return nil, unimplemented(location, "a snapshot without a manifest list", "commit to it once more")
		default:
			t.manifestList, snapshot.Name = m.Snapshots[i].ManifestList, fmt.Sprint("snapshot ", *m.SnapshotID)
			t.summary, snapshot.Sinks = m.Snapshots[i].Summary, sinksOf(m.Snapshots, *m.SnapshotID)
		}
	}
	list, err := t.statList(ctx)
	snapshot.ID = piece.Name(list, t.schema.Version) // with its version, so that a list which was damaged and is restored is read again
	return snapshot, err
}

func (t *icebergTable) statList(ctx context.Context) (origin.File, error) {
	if t.manifestList == "" {
		return origin.File{}, nil
	}
	name, err := nameOf(t.location, t.manifestList)
	if err != nil {
		return origin.File{}, err
	}
	return t.outside.Stat(ctx, name)
}

func (r decoder) findMetadata(ctx context.Context, location string) (*icebergMetadata, error) {
	if !origin.InCatalog(location) {
		return r.metadataIn(ctx, location)
	}
	data, err := r.outside.LoadTable(ctx, location)
	if err != nil {
		return nil, err
	}
	return parseMetadata(location, data)
}

const metadataSuffix, hintName = `(?:\.gz)?\.metadata\.json(?:\.gz)?$`, "version-hint.text"

var (
	// metadataName matches the two ways to number metadata files: v3, and 00003-UUID.
	metadataName = lazy.Regexp(`^(?:v(\d+)|(\d+)-[0-9a-f-]{36})` + metadataSuffix)
	// notCommitted matches a hidden file, and a writer's draft, which is named by a UUID alone.
	notCommitted = lazy.Regexp(`^[._]|^[0-9a-f-]{36}` + metadataSuffix)
	anyMetadata  = lazy.Regexp(metadataSuffix)
)

func metadataNumber(name string) int {
	found := metadataName.FindStringSubmatch(name)
	n, _ := strconv.Atoi(found[1] + found[2])
	return n
}

// numberedIn lists a folder's numbered metadata files. It fails if the table's present state may be in some other file.
func (r decoder) numberedIn(ctx context.Context, folder string) (numbered []origin.Entry, _ error) {
	entries, err := r.outside.Entries(ctx, folder, "")
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if metadataName.MatchString(e.Name) {
			numbered = append(numbered, e)
		} else if anyMetadata.MatchString(e.Name) && !notCommitted.MatchString(e.Name) {
			return nil, fmt.Errorf("%s %w: %s may be the table's present state, but is not named like v3.metadata.json or 00003-UUID.metadata.json; "+
				"rename it so or move it away, or %s", folder, origin.ErrRefused, e.Name, byCatalog)
		}
	}
	if len(numbered) == 0 {
		return nil, fmt.Errorf("%s has no metadata file; if it is on a share, check that that is mounted", folder)
	}
	if !slices.ContainsFunc(entries, func(e origin.Entry) bool { return e.Name == hintName }) {
		return numbered, nil
	}
	return numbered, r.checkHint(ctx, folder, numbered)
}

// checkHint finds a hint that points past the numbered files, or at a draft. It may well lag behind them, or be empty, since a writer
// sets it after its commit. The error is no refusal, since a commit that follows the listing gives it too, and the next try does not.
func (r decoder) checkHint(ctx context.Context, folder string, numbered []origin.Entry) error {
	data, err := r.fetch(ctx, folder+"/"+hintName, &allowance{of: "a table's metadata; remove that hint", limit: mostMetadata})
	if err != nil {
		return err
	}
	hint := anyMetadata.ReplaceAllString(strings.TrimSpace(string(data)), "")
	number, err := strconv.Atoi(cmp.Or(hint, "0"))
	if name := hint + ".metadata.json"; metadataName.MatchString(name) {
		number, err = metadataNumber(name), nil
	}
	if err != nil || !slices.ContainsFunc(numbered, func(e origin.Entry) bool { return metadataNumber(e.Name) >= number }) {
		return fmt.Errorf("%s/%s names the version %.80q, and no metadata file there has that number or a higher one; "+
			"restore or rename that file or, if the hint is wrong, remove it", folder, hintName, hint)
	}
	return nil
}

const byCatalog = "attach it through its REST catalog, as iceberg://CATALOG/NAMESPACE/TABLE"

// metadataIn reads the metadata file with the highest number.
//
// That is sure only for a table without a catalog. There a writer commits by giving its file the next name, vN, which only
// one can do. With a catalog, a writer first writes its file under a name of its own, and then asks the catalog to point to
// it. If that fails, the file may stay, and nothing in the folder shows that its rows were never committed.
func (r decoder) metadataIn(ctx context.Context, location string) (*icebergMetadata, error) {
	folder := location + "/metadata"
	entries, err := r.numberedIn(ctx, folder)
	if err != nil {
		return nil, err
	}
	if !r.trustNewest && slices.ContainsFunc(entries, func(e origin.Entry) bool { return e.Name[0] != 'v' }) {
		return nil, fmt.Errorf("%s %w without its catalog, which alone knows whether the newest metadata file is a commit or a failed try at one; "+
			"%s, or accept that risk with --trust-newest", location, origin.ErrRefused, byCatalog)
	}
	number := func(e origin.Entry) int { return metadataNumber(e.Name) }
	slices.SortFunc(entries, func(a, b origin.Entry) int { return cmp.Compare(number(b), number(a)) })
	highest := entries[0]
	// A store's times may be whole seconds, so a tie goes to another file than the highest.
	latest := slices.MaxFunc(slices.Concat(entries[1:], entries[:1]), func(a, b origin.Entry) int { return a.Written.Compare(b.Written) })
	rivalled := func(by origin.Entry) error {
		return fmt.Errorf("either of %s and %s in %s may be the table's present state; remove the one that is not, or %s", highest.Name, by.Name, folder, byCatalog)
	}
	if i := slices.IndexFunc(entries[1:], func(e origin.Entry) bool {
		return number(e) == number(highest) || (e.Name[0] == 'v') != (highest.Name[0] == 'v')
	}); i >= 0 {
		return nil, rivalled(entries[1+i])
	}
	m, err := r.readMetadata(ctx, folder+"/"+highest.Name)
	if err != nil {
		return nil, err
	}
	if latest != highest { // as when a table was dropped, and another made in its folder
		if other, err := r.readMetadata(ctx, folder+"/"+latest.Name); err != nil {
			return nil, err
		} else if other.UUID != m.UUID {
			return nil, fmt.Errorf("%s %w: %s and %s are of different tables; remove the files of the one that was dropped, or %s", folder, origin.ErrRefused, highest.Name, latest.Name, byCatalog)
		} else if other.Updated > m.Updated && highest.Name[0] != 'v' && !m.follows(latest.Name) { // as when a catalog was pointed back at an earlier file
			return nil, rivalled(latest)
		}
	}
	if home, err := nameOf(location, m.Location); err != nil || home != location {
		return nil, fmt.Errorf("%s %w: its metadata names the files of %s, since Iceberg's paths are absolute; attach that, or rewrite the copy's paths", location, origin.ErrRefused, m.Location)
	}
	return m, nil
}

func (r decoder) readMetadata(ctx context.Context, name string) (*icebergMetadata, error) {
	const of = "a table's metadata; expire its old snapshots"
	data, err := r.fetch(ctx, name, &allowance{of: of, limit: mostMetadata})
	if err != nil {
		return nil, err
	}
	if packed, err := gzip.NewReader(bytes.NewReader(data)); err == nil {
		var plain bytes.Buffer
		if _, err := io.Copy((&allowance{of: of, limit: mostMetadata}).writer(name, &plain), packed); err != nil {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
		data = plain.Bytes()
	}
	return parseMetadata(name, data)
}

func parseMetadata(name string, data []byte) (*icebergMetadata, error) {
	m := new(icebergMetadata)
	if err := json.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	if m.FormatVersion < 1 || m.FormatVersion > newestFormat {
		return nil, unimplemented(name, fmt.Sprint("Iceberg's format version ", m.FormatVersion), "")
	}
	return m, nil
}

// schema is the table's present one, which may be newer than its snapshot. Older ones may have types that are unknown here.
func (m *icebergMetadata) schema(location string) (*piece.Schema, error) {
	present, err := parseSchema(location, m.presentSchema())
	if err != nil {
		return nil, err
	}
	fields, err := m.mapped(location, present.Fields())
	if err != nil {
		return nil, err
	}
	return newSchema(location, true, fields)
}

func (m *icebergMetadata) presentSchema() json.RawMessage {
	text := m.Schema
	for _, each := range m.Schemas {
		if m.SchemaID != nil && schemaID(each) == *m.SchemaID {
			text = each
		}
	}
	return text
}

// schemaID is -1 for text that is no schema.
func schemaID(text json.RawMessage) int {
	var head struct {
		ID int `json:"schema-id"`
	}
	if json.Unmarshal(text, &head) != nil {
		return -1
	}
	return head.ID
}

func parseSchema(location string, text json.RawMessage) (*iceberg.Schema, error) {
	if err := checkSchemaSize(location, text); err != nil {
		return nil, err
	}
	schema := new(iceberg.Schema)
	if err := json.Unmarshal(text, schema); err != nil {
		return nil, unimplemented(location, fmt.Sprintf("a kind of schema (%v)", err), "")
	}
	return schema, nil
}

// mapped converts columns, and gives them their names in the table's name mapping.
func (m *icebergMetadata) mapped(location string, columns []iceberg.NestedField) ([]piece.Field, error) {
	var mapping iceberg.NameMapping
	if err := json.Unmarshal([]byte(cmp.Or(m.Properties["schema.name-mapping.default"], "[]")), &mapping); err != nil {
		return nil, fmt.Errorf("read the name mapping of %s: %w", location, err)
	}
	return icebergFields(location, columns, mapping)
}

var icebergTypes = map[string]string{
	"boolean": "BOOLEAN", "int": "INTEGER", "long": "BIGINT", "float": "FLOAT", "double": "DOUBLE", "date": "DATE", "time": "TIME",
	"timestamp": "TIMESTAMP", "timestamptz": withZone, "timestamp_ns": "TIMESTAMP_NS", "string": "VARCHAR", "uuid": "UUID", "binary": "BLOB",
	"struct": piece.StructField, "list": piece.ListField, "map": piece.MapField,
}

func icebergFields(location string, all []iceberg.NestedField, mapping []iceberg.MappedField) (fields []piece.Field, err error) {
	for _, from := range all {
		f := piece.Field{Name: from.Name, ID: from.ID, Type: icebergTypes[from.Type.Type()]}
		var mapped iceberg.MappedField
		if i := slices.IndexFunc(mapping, func(m iceberg.MappedField) bool { return m.FieldID != nil && *m.FieldID == from.ID }); i >= 0 {
			mapped, f.Stored = mapping[i], mapping[i].Names
		}
		switch typ := from.Type.(type) {
		case iceberg.DecimalType:
			f.Type = fmt.Sprintf("DECIMAL(%d,%d)", typ.Precision(), typ.Scale())
		case iceberg.FixedType:
			f.Type = "BLOB"
		case iceberg.NestedType:
			f.Fields, err = icebergFields(location, typ.Fields(), mapped.Fields)
		}
		switch {
		case err != nil:
			return nil, err
		case f.Type == "":
			return nil, unimplemented(location, fmt.Sprintf("the type %s (in %q)", from.Type, from.Name), "")
		case from.InitialDefault != nil:
			return nil, unimplemented(location, fmt.Sprintf("an initial default (for %q)", from.Name), "")
		}
		fields = append(fields, f)
	}
	return fields, nil
}
