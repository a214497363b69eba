package lake

// This file reads the manifests of an Iceberg snapshot, with iceberg-go, and gives each data file its deletes.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/apache/iceberg-go"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
)

const (
	// pathField is the ID of file_path in a file of position deletes.
	pathField = 2147483546
	// firstPartitionField is the ID of a spec's first field, where version 1 gives none.
	firstPartitionField = 1000
)

type icebergTable struct {
	decoder
	location     string
	schema       *piece.Schema
	specs        []partitionSpec
	manifestList string         // empty if there is no snapshot
	summary      map[string]any // of the snapshot

	// Delete files are kept by the one data file that they are for, or else by their partition.
	byPath, byPartition map[string][]deleteFile
	deletesKept         *allowance
	keys                keyFinder
}

type deleteFile struct {
	piece.Deletes
	sequence int64
	ranges   []keyRange // for each of Keys
	// first and last bound the paths that it names, if last is set.
	first, last string
}

func (t *icebergTable) files(ctx context.Context, each func(File) error) error {
	if t.manifestList == "" {
		return nil
	}
	data, err := t.read(ctx, t.manifestList, listAllowance())
	if err != nil {
		return err
	}
	manifests, err := readManifestList(t.manifestList, data)
	if err != nil {
		return err
	}
	byContent := map[bool][]iceberg.ManifestFile{}
	for _, m := range manifests {
		ofData := m.ManifestContent() == iceberg.ManifestContentData
		byContent[ofData] = append(byContent[ofData], m)
	}
	t.byPath, t.byPartition = map[string][]deleteFile{}, map[string][]deleteFile{}
	t.deletesKept = listingAllowance()
	if err := t.entries(ctx, byContent[false], "total-delete-files", t.addDeletes); err != nil {
		return err
	}
	return t.entries(ctx, byContent[true], "total-data-files", func(spec partitionSpec, entry iceberg.ManifestEntry) error {
		file, err := t.file(spec, entry)
		if err != nil || file.Rows == 0 {
			return err
		}
		return each(file)
	})
}

func (t *icebergTable) read(ctx context.Context, uri string, a *allowance) ([]byte, error) {
	name, err := nameOf(t.location, uri)
	if err != nil {
		return nil, err
	}
	return t.fetch(ctx, name, a)
}

func listAllowance() *allowance {
	return &allowance{of: "a list of manifests; merge them, as Spark's rewrite_manifests does", limit: mostManifestList}
}

func readManifestList(name string, data []byte) (manifests []iceberg.ManifestFile, err error) {
	defer survive(name, &err)
	if err = weighAvro(name, data, listAllowance()); err == nil {
		manifests, err = iceberg.ReadManifestList(bytes.NewReader(data))
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return manifests, nil
}

// entries gives those of some manifests that are not marked as removed, in order. They must be at least as many as a total
// in the snapshot's summary says, since nothing else shows that the list of manifests was cut between two blocks.
func (t *icebergTable) entries(ctx context.Context, manifests []iceberg.ManifestFile, total string, each func(partitionSpec, iceberg.ManifestEntry) error) error {
	found := 0
	for some := range slices.Chunk(manifests, logFilesAtOnce) {
		fetched, held := make([][]byte, len(some)), &allowance{of: "manifests at a time; rewrite them as smaller ones", limit: mostFetched}
		all, fetching := errgroup.WithContext(ctx)
		for i, m := range some {
			all.Go(func() (err error) {
				fetched[i], err = t.fetchManifest(fetching, m, held)
				return err
			})
		}
		if err := all.Wait(); err != nil {
			return err
		}
		for i, m := range some {
			spec := slices.IndexFunc(t.specs, func(s partitionSpec) bool { return s.ID == m.PartitionSpecID() })
			if spec < 0 {
				return fmt.Errorf("the metadata of %s is damaged: it lacks the partition spec %d", t.location, m.PartitionSpecID())
			}
			if err := readManifest(ctx, m, fetched[i], func(entry iceberg.ManifestEntry) error {
				if found++; len(entry.DataFile().KeyMetadata()) > 0 {
					return unimplemented(t.location, "encryption", "")
				}
				return each(t.specs[spec], entry)
			}); err != nil {
				return err
			}
		}
	}
	if want, err := strconv.Atoi(fmt.Sprint(t.summary[total])); err == nil && found < want {
		return fmt.Errorf("%s is damaged: it leads to %d files, and its snapshot's %s is %d; restore it, or roll the table back", t.manifestList, found, total, want)
	}
	return nil
}

func (t *icebergTable) fetchManifest(ctx context.Context, m iceberg.ManifestFile, a *allowance) ([]byte, error) {
	if len(m.KeyMetadata()) > 0 {
		return nil, unimplemented(t.location, "encryption", "")
	}
	data, err := t.read(ctx, m.FilePath(), a)
	if err != nil {
		return nil, err
	}
	if int64(len(data)) < m.Length() { // an Avro file that is cut between two blocks reads as whole
		return nil, fmt.Errorf("%s is damaged: it has %d bytes of %d", m.FilePath(), len(data), m.Length())
	}
	return data, nil
}

// readManifest decodes one entry at a time, since a small file can unpack to any number of them.
func readManifest(ctx context.Context, m iceberg.ManifestFile, data []byte, each func(iceberg.ManifestEntry) error) (err error) {
	defer survive(m.FilePath(), &err)
	reader, err := iceberg.NewManifestReader(m, bytes.NewReader(withPlainNames(data)))
	if err != nil {
		return fmt.Errorf("read %s: %w", m.FilePath(), err)
	}
	defer reader.Close()
	for decoded := listingAllowance(); ; { // removed entries count too, or there could be no end to them
		entry, err := reader.ReadEntry()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", m.FilePath(), err)
		}
		if err = cmp.Or(ctx.Err(), decoded.spend(m.FilePath(), bytesPerEntry)); err == nil && entry.Status() != iceberg.EntryStatusDELETED {
			err = each(entry)
		}
		if err != nil {
			return err
		}
	}
}

// partitionKey is the same for files of one partition of one spec. It is empty if the spec has no partitions.
func partitionKey(spec partitionSpec, file iceberg.DataFile) string {
	if !slices.ContainsFunc(spec.Fields, func(f partitionField) bool { return f.Transform != "void" }) {
		return ""
	}
	key, values := fmt.Sprint(spec.ID), file.Partition()
	for _, id := range slices.Sorted(maps.Keys(values)) {
		value := values[id]
		if value == nil { // without quotes, so that it is no string's
			key += "NULL"
			continue
		}
		if narrow, ok := value.(float32); ok { // its column may have been promoted between two manifests
			value = float64(narrow)
		}
		key += strconv.Quote(fmt.Sprint(value))
	}
	return key
}

func (t *icebergTable) addDeletes(spec partitionSpec, entry iceberg.ManifestEntry) (err error) {
	from := entry.DataFile()
	d := deleteFile{sequence: entry.SequenceNum()}
	if d.Name, err = nameOf(t.location, from.FilePath()); err != nil {
		return err
	}
	d.first, d.last = string(from.LowerBoundValues()[pathField]), string(from.UpperBoundValues()[pathField])
	if only := from.ReferencedDataFile(); only != nil {
		d.first, d.last = *only, *only
	}
	switch format, equality := from.FileFormat(), from.ContentType() == iceberg.EntryContentEqDeletes; {
	case !equality && format == iceberg.PuffinFile && from.ContentOffset() != nil && from.ReferencedDataFile() != nil:
		d.Offset, d.Rows = *from.ContentOffset(), from.Count()
	case !strings.EqualFold(string(format), string(iceberg.ParquetFile)):
		return unimplemented(t.location, "delete files in "+string(format), "rewrite them as Parquet")
	case equality:
		if d.Keys, err = t.keys.of(d.Name, from.EqualityFieldIDs()); err != nil {
			return err
		}
		d.first, d.last, d.ranges = "", "", rangesOf(from).of(d.Keys)
	}
	key := ""
	if d.last != "" && d.first == d.last {
		t.byPath[d.last] = append(t.byPath[d.last], d)
	} else {
		key = partitionKey(spec, from)
		t.byPartition[key] = append(t.byPartition[key], d)
	}
	return t.deletesKept.spend(t.location, bytesPerEntry+len(d.Name)+len(d.first)+len(d.last)+len(key)+weightOfRanges(d.ranges))
}

// deletesOf follows the spec's section on scan planning. Position deletes name their data file, so one too many does no harm.
func (t *icebergTable) deletesOf(spec partitionSpec, entry iceberg.ManifestEntry) (all []piece.Deletes, err error) {
	path := entry.DataFile().FilePath()
	candidates := slices.Concat(t.byPath[path], t.byPartition[""])
	if len(t.byPartition) > 0 {
		if key := partitionKey(spec, entry.DataFile()); key != "" {
			candidates = append(candidates, t.byPartition[key]...)
		}
	}
	var vectors, byKey []piece.Deletes
	ranges := sync.OnceValue(func() fileRanges { return rangesOf(entry.DataFile()) })
	for _, d := range candidates {
		switch {
		case len(d.Keys) > 0: // these spare the rows of their own commit, which is how an upsert works
			if d.sequence > entry.SequenceNum() && mayMatch(d.ranges, ranges().of(d.Keys)) {
				byKey = append(byKey, d.Deletes)
			}
		case d.sequence < entry.SequenceNum(), d.last != "" && (path < d.first || path > d.last):
		case d.Offset > 0: // a Puffin file begins with its magic number
			vectors = append(vectors, d.Deletes)
		default:
			d.Path = path
			all = append(all, d.Deletes)
		}
	}
	if len(vectors) > 1 {
		return nil, fmt.Errorf("the metadata of %s is damaged: %s has %d deletion vectors", t.location, path, len(vectors))
	} else if len(vectors) == 1 { // it includes all position deletes
		all = vectors
	}
	all = append(all, byKey...)
	slices.SortFunc(all, func(a, b piece.Deletes) int { return strings.Compare(a.Name, b.Name) })
	return all, nil
}

func (t *icebergTable) file(spec partitionSpec, entry iceberg.ManifestEntry) (file File, err error) {
	from := entry.DataFile()
	if format := string(from.FileFormat()); !strings.EqualFold(format, string(iceberg.ParquetFile)) {
		return file, unimplemented(t.location, "data files in "+format, "rewrite them as Parquet")
	}
	file = File{Size: from.FileSizeBytes(), Added: entry.SequenceNum(), Commit: entry.SnapshotID(), TableFile: piece.TableFile{Schema: t.schema, Rows: from.Count()}}
	if file.Name, err = nameOf(t.location, from.FilePath()); err != nil {
		return file, err
	}
	if file.Deletes, err = t.deletesOf(spec, entry); err != nil {
		return file, err
	}
	constant, err := t.partition(&file, spec, from.Partition())
	file.readStats = func(file *File) { t.readStats(file, from, constant) }
	return file, err
}

func (t *icebergTable) readStats(file *File, from iceberg.DataFile, constant map[int]bool) {
	nulls, lower, upper, sizes := from.NullValueCounts(), from.LowerBoundValues(), from.UpperBoundValues(), from.ColumnSizes()
	for _, f := range t.schema.Fields {
		low, hasLow := icebergBound(lower[f.ID], f.Type)
		high, hasHigh := icebergBound(uncut(upper[f.ID], f.Type), f.Type)
		switch count, counted := nulls[f.ID]; {
		case constant[f.ID]:
			file.boundByPartition(f)
		case counted && count == file.Rows:
			file.bound(f, "", "", count, sizes[f.ID])
		case counted && count < file.Rows && hasLow && hasHigh:
			file.bound(f, low, high, count, sizes[f.ID])
		}
	}
}

// partition names the file's partition, and gives it the values of the fields that it is partitioned by as they are.
// A partition of time is named as Iceberg does by default, like ts_day=2027-01-04. Other transforms only divide
// a partition further, and their statistics prune as well as they would.
func (t *icebergTable) partition(file *File, spec partitionSpec, values map[int]any) (constant map[int]bool, err error) {
	constant = map[int]bool{}
	for i, p := range spec.Fields {
		f, name, found := findField(t.schema.Fields, p.Source)
		if !found { // it has been dropped
			continue
		}
		value, given := values[cmp.Or(p.ID, firstPartitionField+i)]
		var text string
		var ok bool
		switch p.Transform {
		case "identity":
			if text, ok = icebergValue(value, f.Type); ok {
				file.set(f.ID, text)
			}
			constant[f.ID] = true
		case "year", "month", "day", "hour":
			text, ok = periodName(value, p.Transform)
			name = t.hiddenName(name, p.Transform)
		default:
			continue
		}
		if !given || value != nil && !ok {
			return nil, unimplemented(t.location, fmt.Sprintf("the partition value %v for %q, of type %s (in %s)", value, name, f.Type, file.Name), "")
		}
		file.partition(name, text, value == nil)
	}
	return constant, nil
}

// otherSuffixes mean the same to package period as the transforms' own names.
var otherSuffixes = map[string]string{"year": "yyyy", "month": "utcmonth", "day": "utcday", "hour": "utchour"}

// hiddenName avoids the name of a real column, whose values the partition would be taken to give.
func (t *icebergTable) hiddenName(source, transform string) string {
	name := source + "_" + transform
	if slices.ContainsFunc(t.schema.Fields, func(f piece.Field) bool { return strings.EqualFold(f.Name, name) }) {
		return source + "_" + otherSuffixes[transform]
	}
	return name
}

// findField also gives the field's name, with those of the structs around it.
func findField(fields []piece.Field, id int) (piece.Field, string, bool) {
	for _, f := range fields {
		if f.ID == id {
			return f, f.Name, true
		}
		if inner, name, found := findField(f.Fields, id); found {
			return inner, f.Name + "." + name, true
		}
	}
	return piece.Field{}, "", false
}

// periodName spells so many years, months, days or hours after the start of 1970.
func periodName(value any, unit string) (string, bool) {
	n, err := strconv.Atoi(fmt.Sprintf("%d", value)) // the library has several types for it
	epoch := time.Unix(0, 0).UTC()
	switch unit {
	case "year":
		return epoch.AddDate(n, 0, 0).Format("2006"), err == nil
	case "month":
		return epoch.AddDate(0, n, 0).Format("2006-01"), err == nil
	case "day":
		return epoch.AddDate(0, 0, n).Format(time.DateOnly), err == nil
	}
	return time.Unix(3600*int64(n), 0).UTC().Format("2006-01-02-15"), err == nil
}

// icebergValue spells a value as iceberg-go gives it, for a column of the type.
func icebergValue(value any, typ string) (string, bool) {
	isTime := typ == "DATE" || strings.HasPrefix(typ, "TIME")
	switch v := value.(type) {
	case iceberg.Date:
		return instant(time.Unix(0, 0).UTC().AddDate(0, 0, int(v)), typ)
	case iceberg.Timestamp:
		return instant(time.UnixMicro(int64(v)), typ)
	case iceberg.TimestampNano:
		return instant(time.Unix(0, int64(v)), typ)
	case iceberg.Time:
		return time.UnixMicro(int64(v)).UTC().Format("15:04:05.999999"), true
	case float32:
		return fmt.Sprint(float64(v)), true
	case bool, int, int32, int64, float64, string, uuid.UUID, iceberg.DecimalLiteral:
		return fmt.Sprint(v), !isTime
	}
	return "", false
}

// uncut raises a timestamp's upper bound in whole milliseconds to the end of that millisecond. A log that is made from
// Delta's, as by UniForm, inherits bounds that were cut so.
func uncut(upper []byte, typ string) []byte {
	perMilli := int64(1e3)
	if typ == "TIMESTAMP_NS" {
		perMilli = 1e6
	}
	if len(upper) != 8 || !strings.HasPrefix(typ, "TIMESTAMP") {
		return upper
	}
	n := int64(binary.LittleEndian.Uint64(upper))
	if n%perMilli != 0 {
		return upper
	}
	return binary.LittleEndian.AppendUint64(nil, uint64(max(n, n+perMilli-1))) // the sum may overflow
}

// icebergBound reads a bound in the spec's binary form. Its length shows whether it is from before its column was promoted.
func icebergBound(data []byte, typ string) (string, bool) {
	var n int64
	switch digits := decimalType.FindStringSubmatch(typ); {
	case data == nil:
		return "", false
	case typ == "VARCHAR":
		return string(data), true
	case typ == "BOOLEAN" && len(data) == 1:
		return strconv.FormatBool(data[0] != 0), true
	case digits != nil:
		value := iceberg.DecimalLiteral{}
		value.Scale, _ = strconv.Atoi(digits[2])
		err := value.UnmarshalBinary(data)
		return value.String(), err == nil && len(data) > 0
	case len(data) == 4:
		n = int64(int32(binary.LittleEndian.Uint32(data)))
	case len(data) == 8:
		n = int64(binary.LittleEndian.Uint64(data))
	default:
		return "", false
	}
	switch {
	case typ == "INTEGER", typ == "BIGINT":
		return strconv.FormatInt(n, 10), true
	case len(data) == 4 && (typ == "DATE" || strings.HasPrefix(typ, "TIMESTAMP")):
		return icebergValue(iceberg.Date(n), typ)
	case typ == "TIME":
		return icebergValue(iceberg.Time(n), typ)
	case typ == "TIMESTAMP_NS":
		return icebergValue(iceberg.TimestampNano(n), typ)
	case strings.HasPrefix(typ, "TIMESTAMP"):
		return icebergValue(iceberg.Timestamp(n), typ)
	}
	return "", false
}
