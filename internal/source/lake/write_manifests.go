package lake

// This file writes the manifests of a new snapshot, with iceberg-go.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/iceberg-go"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
)

// A newSnapshot is one try at a commit.
type newSnapshot struct {
	*Write
	table *target
	id    int64
	added []iceberg.DataFile
}

func (s newSnapshot) parentID() *int64 {
	if s.table.parent == nil {
		return nil
	}
	return &s.table.parent.ID
}

// putManifests gives the URI of their list.
func (s newSnapshot) putManifests(ctx context.Context) (string, error) {
	manifests, err := s.inherited(ctx)
	if err != nil {
		return "", err
	}
	if len(s.added) > 0 {
		own, err := s.putManifest(ctx, s.table.spec, s.table.present, iceberg.ManifestContentData, func(m *iceberg.ManifestWriter) (err error) {
			for i := 0; i < len(s.added) && err == nil; i++ {
				err = m.Add(iceberg.NewManifestEntry(iceberg.EntryStatusADDED, &s.id, nil, nil, s.added[i]))
			}
			return err
		})
		if err != nil {
			return "", err
		}
		manifests = slices.Insert(manifests, 0, own)
	}
	var list bytes.Buffer
	if err := iceberg.WriteManifestList(writtenFormat, &list, s.id, s.parentID(), new(s.table.lastSequence+1), 0, manifests); err != nil {
		return "", err
	}
	uri := s.table.pathFor("metadata", fmt.Sprintf("snap-%d-1-%s.avro", s.id, uuid.NewString()))
	return uri, s.putBytes(ctx, uri, list.Bytes())
}

// inherited gives the parent's manifests. For a replacement it marks all their files as deleted, which
// is how the expiry of snapshots knows that it may remove them.
func (s newSnapshot) inherited(ctx context.Context) ([]iceberg.ManifestFile, error) {
	parent := s.table.parent
	if parent == nil {
		return nil, nil
	}
	data, err := s.read(ctx, parent.ManifestList)
	if err != nil {
		return nil, err
	}
	manifests, err := readManifestList(parent.ManifestList, data)
	if err != nil {
		return nil, err
	}
	manifests = slices.DeleteFunc(manifests, func(m iceberg.ManifestFile) bool { return m.AddedDataFiles() == 0 && m.ExistingDataFiles() == 0 })
	if !s.Replace {
		return manifests, checkTotals(parent, manifests)
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(logFilesAtOnce)
	for i, m := range manifests {
		all.Go(func() (err error) {
			manifests[i], err = s.putDeleted(ctx, m)
			return err
		})
	}
	return manifests, all.Wait()
}

// checkTotals finds a list that was cut between two blocks. A snapshot on top of that would drop rows for good.
func checkTotals(parent *icebergSnapshot, manifests []iceberg.ManifestFile) error {
	found := map[iceberg.ManifestContent]int64{}
	for _, m := range manifests {
		found[m.ManifestContent()] += int64(m.AddedDataFiles()) + int64(m.ExistingDataFiles())
	}
	for content, name := range map[iceberg.ManifestContent]string{iceberg.ManifestContentData: "data-files", iceberg.ManifestContentDeletes: "delete-files"} {
		if want, known := parent.total(name); known && found[content] < want {
			return fmt.Errorf("%s is damaged: it leads to %d %s of %d; restore it, or roll the table back", parent.ManifestList, found[content], name, want)
		}
	}
	return nil
}

// total is one of the totals in a snapshot's summary. Those of no snapshot are zero.
func (s *icebergSnapshot) total(name string) (_ int64, known bool) {
	if s == nil {
		return 0, true
	}
	n, err := strconv.ParseInt(fmt.Sprint(s.Summary["total-"+name]), 10, 64)
	return n, err == nil
}

func (s newSnapshot) putDeleted(ctx context.Context, m iceberg.ManifestFile) (_ iceberg.ManifestFile, err error) {
	defer survive(m.FilePath(), &err)
	data, err := s.read(ctx, m.FilePath())
	if err != nil {
		return nil, err
	}
	// Its own schema, since the table may have dropped a column of its spec. The library gives that only with an ID, which pyiceberg omits.
	var text []byte
	(&avroFile{data: data}).header(func(key string, value []byte, _ int) {
		if key == "schema" {
			text = value
		}
	})
	schema, err := parseSchema(m.FilePath(), text)
	if err != nil {
		return nil, err
	}
	spec, err := s.table.specOf(m.PartitionSpecID())
	if err != nil {
		return nil, err
	}
	return s.putManifest(ctx, spec, schema, m.ManifestContent(), func(to *iceberg.ManifestWriter) error { return readManifest(ctx, m, data, to.Delete) })
}

func (s newSnapshot) putManifest(ctx context.Context, spec iceberg.PartitionSpec, schema *iceberg.Schema, content iceberg.ManifestContent,
	fill func(*iceberg.ManifestWriter) error) (iceberg.ManifestFile, error) {
	var data bytes.Buffer
	writer, err := iceberg.NewManifestWriter(writtenFormat, &data, spec, schema, s.id, iceberg.WithManifestWriterContent(content))
	if err == nil {
		err = fill(writer)
	}
	if err == nil {
		err = writer.Close()
	}
	if err != nil {
		return nil, fmt.Errorf("make a manifest: %w", err)
	}
	uri := s.table.pathFor("metadata", uuid.NewString()+"-m0.avro")
	if err := s.putBytes(ctx, uri, data.Bytes()); err != nil {
		return nil, err
	}
	return writer.ToManifestFile(uri, int64(data.Len()), iceberg.WithManifestFileContent(content))
}

func (s newSnapshot) putBytes(ctx context.Context, uri string, data []byte) error {
	local := filepath.Join(s.dir, uuid.NewString())
	defer os.Remove(local)
	if err := os.WriteFile(local, data, 0o600); err != nil {
		return err
	}
	return s.put(ctx, uri, local)
}

func (s newSnapshot) read(ctx context.Context, uri string) ([]byte, error) {
	name, err := nameOf(s.Location, uri)
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	err = s.files.Read(ctx, name, (&allowance{of: "one manifest", limit: mostFetched}).writer(name, &data))
	return data.Bytes(), err
}

// summary leaves out a total that the parent lacks, as Iceberg's own writers do.
func (s newSnapshot) summary() map[string]string {
	added := map[string]int64{"data-files": int64(len(s.added)), "records": 0, "files-size": 0, "delete-files": 0, "position-deletes": 0, "equality-deletes": 0}
	for _, file := range s.added {
		added["records"] += file.Count()
		added["files-size"] += file.FileSizeBytes()
	}
	summary := map[string]string{"operation": s.operation(), "engine-name": "braid", "braid.job": s.Job}
	if s.Partial != "" {
		summary[partialMark] = s.Partial
	}
	if len(s.Warnings) > 0 {
		summary["braid.warnings"] = strings.Join(s.Warnings, "\n")
	}
	for name, n := range added {
		if n > 0 {
			summary["added-"+name] = fmt.Sprint(n)
		}
		if s.Replace {
			summary["total-"+name] = fmt.Sprint(n)
		} else if before, known := s.table.parent.total(name); known {
			summary["total-"+name] = fmt.Sprint(before + n)
		}
	}
	return summary
}
