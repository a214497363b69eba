package lake

// This file turns an output's parts into a table's data files.

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/apache/iceberg-go"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"braid/internal/kernel"
)

const (
	// Parts are rewritten in batches, one to a core. These bound a batch's bytes, so that files are neither tiny nor huge.
	leastBatch, mostBatch = 16 << 20, 256 << 20
	// putsAtOnce is for the files of one batch, which has one for each partition.
	putsAtOnce = 8
	// mostBound keeps manifests small. A column with a longer least or greatest value gets no bounds.
	mostBound = 128
)

func (w *Write) putData(ctx context.Context, t *target, parts []string) ([]iceberg.DataFile, error) {
	export, err := w.exportTo(t)
	if err != nil {
		return nil, err
	}
	batches, err := batchesOf(parts, w.Pool.Slots())
	if err != nil {
		return nil, err
	}
	added := make([][]iceberg.DataFile, len(batches))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(2 * w.Pool.Slots()) // so that some are sent while the next are written
	for i, batch := range batches {
		x := export
		x.Parts, x.Dir = batch, filepath.Join(w.dir, uuid.NewString())
		all.Go(func() (err error) {
			added[i], err = w.putBatch(ctx, t, x)
			return err
		})
	}
	err = all.Wait()
	return slices.Concat(added...), err
}

func batchesOf(parts []string, cores int) (batches [][]string, _ error) {
	sizes, total := make([]int64, len(parts)), int64(0)
	for i, part := range parts {
		info, err := os.Stat(part)
		if err != nil {
			return nil, err
		}
		sizes[i], total = info.Size(), total+info.Size()
	}
	count := max(1, min(int64(cores), total/leastBatch), 1+total/mostBatch)
	batches, before := make([][]string, count), int64(0)
	for i, part := range parts {
		batch := (before + sizes[i]/2) * count / (total + 1)
		batches[batch], before = append(batches[batch], part), before+sizes[i]
	}
	return slices.DeleteFunc(batches, func(batch []string) bool { return batch == nil }), nil
}

func (w *Write) putBatch(ctx context.Context, t *target, x kernel.TableExport) ([]iceberg.DataFile, error) {
	defer os.RemoveAll(x.Dir)
	files, err := kernel.ExportTable(ctx, w.Pool, x)
	if err != nil {
		return nil, err
	}
	added := make([]iceberg.DataFile, len(files))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(putsAtOnce)
	for i, file := range files {
		all.Go(func() (err error) {
			if added[i], err = t.describe(file); err != nil {
				return err
			}
			return w.put(ctx, added[i].FilePath(), file.Path)
		})
	}
	return added, all.Wait()
}

// describe names a local file in the table, and gives what a manifest says of it.
func (t *target) describe(file kernel.DataFile) (iceberg.DataFile, error) {
	info, err := os.Stat(file.Path)
	if err != nil {
		return nil, err
	}
	partition := map[int]any{}
	for i, p := range t.spec.PartitionType(t.present).FieldList {
		if partition[p.ID] = nil; file.Partition[i] != nil {
			value, err := literalOf(*file.Partition[i], p.Type)
			if err != nil {
				return nil, fmt.Errorf("the partition field %q: %w", p.Name, err)
			}
			partition[p.ID] = value.Any()
		}
	}
	counts, lower, upper := map[int]int64{}, map[int][]byte{}, map[int][]byte{}
	for id := range file.Nulls {
		counts[id] = file.Rows
	}
	for id := range file.Min {
		if len(file.Min[id]) > mostBound || len(file.Max[id]) > mostBound {
			continue
		}
		if lower[id], err = t.bound(id, file.Min[id]); err != nil {
			return nil, err
		}
		if upper[id], err = t.bound(id, file.Max[id]); err != nil {
			return nil, err
		}
	}
	path := t.pathFor("data", uuid.NewString()+".parquet")
	described, err := iceberg.NewDataFileBuilder(t.spec, iceberg.EntryContentData, path, iceberg.ParquetFile, partition, nil, nil, file.Rows, info.Size())
	if err != nil {
		return nil, err
	}
	return described.ValueCounts(counts).NullValueCounts(file.Nulls).LowerBoundValues(lower).UpperBoundValues(upper).Build(), nil
}

func (t *target) bound(id int, text string) ([]byte, error) {
	field, _ := t.present.FindFieldByID(id)
	value, err := literalOf(text, field.Type)
	if err != nil {
		return nil, fmt.Errorf("the bounds of %q: %w", field.Name, err)
	}
	return value.MarshalBinary()
}

// literalOf reads a value of a kernel.DataFile.
func literalOf(text string, typ iceberg.Type) (iceberg.Literal, error) {
	switch typ.(type) {
	case iceberg.DateType:
		days, err := strconv.ParseInt(text, 10, 32)
		return iceberg.DateLiteral(days), err
	case iceberg.TimestampType, iceberg.TimestampTzType:
		micros, err := strconv.ParseInt(text, 10, 64)
		return iceberg.TimestampLiteral(micros), err
	}
	return iceberg.StringLiteral(text).To(typ)
}
