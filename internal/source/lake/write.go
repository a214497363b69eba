package lake

// This file and the others named write add a job's output to an Iceberg table, for `braid get`. They run in the user's
// process, with the user's credentials. Data files and manifests are written under new names, where no reader looks, and
// one request to the table's REST catalog then commits them. See journal/iceberg-writes.md.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/apache/iceberg-go"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

const writtenFormat = 2

// A Catalog is one table in a REST catalog. Metadata is in JSON.
type Catalog interface {
	// Load gives origin.ErrNoTable if there is no such table.
	Load(ctx context.Context) ([]byte, error)
	// Create succeeds too if the table exists.
	Create(ctx context.Context, schema any, properties map[string]string) error
	// Commit gives origin.ErrUnsettled if it lost a race, or may or may not have been applied.
	Commit(ctx context.Context, requirements, updates []map[string]any) error
}

// A Write is one job's output on its way to one table.
type Write struct {
	// Location names the table in errors.
	Location string
	Catalog  Catalog
	// Job and Submitted together tell the job from any other, also from those of other clusters.
	Job       string
	Submitted time.Time
	// Version rises whenever the rows of a SQL table change, since its Job stays the one that created it.
	Version int64
	Columns []piece.Column
	// Partial says what the output lacks, if anything, and Warnings what it may lack. Readers of the table are told.
	Partial  string
	Warnings []string
	// Replace removes all the table's rows in the same commit.
	Replace bool
	Pool    *kernel.Pool
	// Fetch gives the output's parts, and a folder for other files. It is not called if the table has the output or cannot take it.
	Fetch func(ctx context.Context) (parts []string, dir string, err error)

	files origin.UserFiles
	dir   string
}

// Written tells which snapshot added the output, and whether an earlier run had made it.
type Written struct {
	Snapshot int64
	Before   bool
}

// Run creates the table if there is none. It may be repeated, killed, or run twice at once, and the table gets the output once.
func (w *Write) Run(ctx context.Context) (Written, error) {
	if slices.ContainsFunc(w.Columns, func(c piece.Column) bool { return c.Name == piece.MarkerColumn }) {
		return Written{}, fmt.Errorf("the output has the column %s, so it records a statement's changes to a SQL table and not that table's rows; "+
			"give the table's name instead of the job's id", piece.MarkerColumn)
	}
	var fresh *iceberg.Schema
	table, err := w.load(ctx)
	if errors.Is(err, origin.ErrNoTable) {
		fresh, err = schemaFor(w.Columns)
	} else if err == nil {
		if snapshot, err := w.recorded(table); snapshot != 0 || err != nil {
			return Written{Snapshot: snapshot, Before: true}, err
		}
		_, err = w.exportTo(table)
	}
	if err != nil {
		return Written{}, err
	}
	var parts []string
	if parts, w.dir, err = w.Fetch(ctx); err != nil {
		return Written{}, err
	}
	if fresh != nil {
		if err := w.Catalog.Create(ctx, fresh, map[string]string{"format-version": fmt.Sprint(writtenFormat)}); err != nil {
			return Written{}, err
		}
		if table, err = w.load(ctx); err != nil {
			return Written{}, err
		}
	}
	added, err := w.putData(ctx, table, parts)
	if err != nil {
		return Written{}, err
	}
	return w.commit(ctx, table, added)
}

// A target is a table's metadata, with what only a writer needs.
type target struct {
	*icebergMetadata
	present      *iceberg.Schema
	spec         iceberg.PartitionSpec
	specs        []json.RawMessage
	lastSequence int64
	main         map[string]json.RawMessage // the branch
	// parent is nil if the table has no snapshot.
	parent *icebergSnapshot
}

func (w *Write) load(ctx context.Context) (_ *target, err error) {
	defer survive("the metadata of "+w.Location, &err)
	data, err := w.Catalog.Load(ctx)
	if err != nil {
		return nil, err
	}
	var more struct {
		icebergMetadata
		RawSpecs     []json.RawMessage `json:"partition-specs"`
		SpecID       int32             `json:"default-spec-id"`
		Refs         map[string]map[string]json.RawMessage
		LastSequence int64 `json:"last-sequence-number"`
	}
	if err := json.Unmarshal(data, &more); err != nil {
		return nil, fmt.Errorf("read its metadata: %w", err)
	}
	t := &target{icebergMetadata: &more.icebergMetadata, specs: more.RawSpecs, lastSequence: more.LastSequence, main: more.Refs["main"]}
	if t.FormatVersion != writtenFormat {
		return nil, fmt.Errorf("the table has Iceberg's format version %d, and braid writes only version %d", t.FormatVersion, writtenFormat)
	} else if t.Properties["encryption.key-id"] != "" {
		return nil, errors.New("the table is encrypted, and braid writes no encrypted files")
	}
	if t.SnapshotID != nil && *t.SnapshotID != -1 {
		i := slices.IndexFunc(t.Snapshots, func(s icebergSnapshot) bool { return s.ID == *t.SnapshotID })
		if i < 0 {
			return nil, fmt.Errorf("its metadata is damaged: it lacks its present snapshot, %d", *t.SnapshotID)
		}
		t.parent = &t.Snapshots[i]
	}
	if t.spec, err = t.specOf(more.SpecID); err != nil {
		return nil, err
	}
	t.present, err = parseSchema(w.Location, t.presentSchema())
	return t, err
}

func (t *target) specOf(id int32) (spec iceberg.PartitionSpec, _ error) {
	i := slices.IndexFunc(t.specs, func(text json.RawMessage) bool {
		var head partitionSpec
		return json.Unmarshal(text, &head) == nil && head.ID == id
	})
	if i < 0 {
		return spec, fmt.Errorf("its metadata is damaged: it lacks the partition spec %d", id)
	} else if err := json.Unmarshal(t.specs[i], &spec); err != nil {
		return spec, fmt.Errorf("read its partition spec %d: %w", id, err)
	}
	// The names become those of a manifest's Avro fields, which allow few characters. Readers go by the IDs.
	var fields []iceberg.PartitionField
	for _, field := range spec.Fields() {
		safe, err := iceberg.SanitizeColumnNames(iceberg.NewSchema(0, iceberg.NestedField{ID: 1, Name: field.Name, Type: iceberg.PrimitiveTypes.String}))
		if err != nil {
			return spec, fmt.Errorf("read its partition spec %d: %w", id, err)
		}
		field.Name = safe.Field(0).Name
		fields = append(fields, field)
	}
	return iceberg.NewPartitionSpecID(spec.ID(), fields...), nil
}

// pathFor gives the URI of a new file, whose kind is data or metadata.
func (t *target) pathFor(kind, name string) string {
	folder := cmp.Or(t.Properties["write."+kind+".path"], strings.TrimSuffix(t.Location, "/")+"/"+kind)
	return strings.TrimSuffix(folder, "/") + "/" + name
}

// put copies a local file to the table.
func (w *Write) put(ctx context.Context, uri, local string) error {
	name, err := nameOf(w.Location, uri)
	if err != nil {
		return err
	}
	return w.files.Put(ctx, name, local)
}
