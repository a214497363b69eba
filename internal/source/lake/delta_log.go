package lake

// This file replays a Delta table's log, as github.com/delta-io/delta/blob/master/PROTOCOL.md says: the newest
// checkpoint that is whole, and every commit after it. A file counts if the last action that names it adds it.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/source/origin"
)

// logFilesAtOnce is how many commits or manifests are fetched at a time. Each is a few megabytes at most.
const logFilesAtOnce = 8

// An action is one line of a commit, or one row of a checkpoint. Readers may ignore the other kinds.
type action struct {
	Add, Remove, Sidecar *fileAction
	CDC                  *struct{} // a file of the change feed, which is only counted
	MetaData             *deltaMetadata
	Protocol             *protocol
	CommitInfo           json.RawMessage // which may be any JSON
}

type fileAction struct {
	Path             string
	PartitionValues  map[string]*string
	Size             int64
	ModificationTime int64
	Stats            string
	StatsParsed      json.RawMessage `json:"stats_parsed"`
	DeletionVector   *vectorDescriptor
}

// overhead is about what an action takes in memory, beyond the bytes of its text.
func (a action) overhead() int {
	const perAction, perValue = 256, 48
	values := 0
	for _, file := range []*fileAction{a.Add, a.Remove, a.Sidecar} {
		if file != nil {
			values += len(file.PartitionValues)
		}
	}
	if a.MetaData != nil {
		values += len(a.MetaData.PartitionColumns) + len(a.MetaData.Configuration)
	}
	if a.Protocol != nil {
		values += len(a.Protocol.ReaderFeatures) + len(a.Protocol.WriterFeatures)
	}
	return perAction + perValue*values
}

type vectorDescriptor struct {
	StorageType, PathOrInlineDv      string
	Offset, SizeInBytes, Cardinality int64
}

// A deltaLog is the files that make up one version.
type deltaLog struct {
	decoder
	location   string
	entries    []origin.Entry // of the log's folder, by name
	after      string         // if it is set, those are only the ones whose names sort after it
	version    int64
	head       string   // the newest of its files
	whole      []string // the files of checkpoints that have been seen to be so
	checkpoint []string
	commits    [][]action // those after the checkpoint, the newest first
}

func (r decoder) openDelta(ctx context.Context, location string) (*Snapshot, error) {
	l := &deltaLog{decoder: r, location: location}
	var last action
	err := l.listAfter(ctx, l.hint(ctx))
	if err == nil {
		err = l.replay(ctx)
	}
	if err == nil {
		err = l.withWholeCheckpoint(ctx, func() (err error) {
			last, err = l.lastMetadata(ctx)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if last.MetaData == nil || last.Protocol == nil {
		return nil, fmt.Errorf("version %d of %s has no schema or no protocol, so its log is damaged", l.version, location)
	}
	table, err := newDeltaTable(location, *last.Protocol, *last.MetaData)
	if err != nil {
		return nil, err
	}
	table.writerZone = r.writerZone
	// A table may be removed, and made again up to the same version.
	head, err := r.outside.Stat(ctx, l.head)
	id := piece.Name(head, table.schema.Version)
	if slices.ContainsFunc(table.partitionedBy, func(i int) bool { return table.schema.Fields[i].Type == withZone }) {
		id = piece.Name(id, r.writerZone) // its rows depend on that too
	}
	return &Snapshot{
		Table: last.MetaData.ID, Name: fmt.Sprint("version ", l.version), ID: id, Schema: table.schema,
		WritesIceberg: strings.Contains(last.MetaData.Configuration["delta.universalFormat.enabledFormats"], "iceberg"),
		Files:         func(ctx context.Context, each func(File) error) error { return l.files(ctx, table, each) },
	}, err
}

func (l *deltaLog) folder() string { return l.location + "/_delta_log" }

// replay chooses the checkpoint, and reads the commits after it.
func (l *deltaLog) replay(ctx context.Context) error {
	commits, err := l.list()
	if err != nil && l.after != "" { // the hint's checkpoint is not whole, or is gone
		if err = l.listAfter(ctx, ""); err == nil {
			commits, err = l.list()
		}
	}
	if err != nil {
		return err
	}
	l.head = slices.Concat(commits, l.checkpoint)[0]
	return l.readCommits(ctx, commits)
}

// A cutShort names a checkpoint's file that has no end, since its writer is still at it, or died.
type cutShort string

func (c cutShort) Error() string { return string(c) + " is cut short" }

// withWholeCheckpoint calls read, and goes back to an earlier checkpoint and more commits for as long as that finds one cut short.
func (l *deltaLog) withWholeCheckpoint(ctx context.Context, read func() error) error {
	for {
		err := read()
		name, isCut := errors.AsType[cutShort](err)
		if !isCut {
			return err
		}
		for i, entry := range l.entries {
			if entry.Name == path.Base(string(name)) {
				l.entries[i].Size = 0 // so list passes it over
			}
		}
		if err := l.replay(ctx); err != nil {
			return fmt.Errorf("%v, and %w", name, err)
		}
	}
}

// lastMetadata gives the version's metadata and protocol.
func (l *deltaLog) lastMetadata(ctx context.Context) (last action, err error) {
	note := func(a action) error {
		last.MetaData, last.Protocol = cmp.Or(last.MetaData, a.MetaData), cmp.Or(last.Protocol, a.Protocol)
		return nil
	}
	for _, a := range slices.Concat(l.commits...) {
		_ = note(a)
	}
	for i := 0; err == nil && i < len(l.checkpoint) && (last.MetaData == nil || last.Protocol == nil); i++ {
		err = l.readCheckpoint(ctx, l.checkpoint[i], []string{"metaData", "protocol"}, note)
	}
	return last, err
}

var (
	commitName = lazy.Regexp(`^(\d{20})\.json$`)
	// A checkpoint is one file, or so many parts, or a file with a UUID.
	checkpointName = lazy.Regexp(`^(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10})\.parquet|\.parquet|\.[0-9a-fA-F-]{36}\.(?:parquet|json))$`)
)

// list finds the checkpoint, and returns the commits after it, the newest first.
func (l *deltaLog) list() (newer []string, err error) {
	folder := l.folder()
	commits, parts, whole := map[int64]string{}, map[string][]string{}, int64(-1)
	l.version, l.checkpoint = -1, nil
	for _, entry := range l.entries {
		name := folder + "/" + entry.Name
		if found := commitName.FindStringSubmatch(entry.Name); found != nil {
			l.version, _ = strconv.ParseInt(found[1], 10, 64)
			commits[l.version] = name
		} else if found := checkpointName.FindStringSubmatch(entry.Name); found != nil {
			l.version, _ = strconv.ParseInt(found[1], 10, 64)
			if entry.Size == 0 { // its writer has only begun it, or died then
				continue
			}
			if count, _ := strconv.Atoi(found[2]); count == 0 {
				whole, l.checkpoint = l.version, []string{name}
			} else if key := found[1] + found[2]; len(parts[key])+1 == count {
				whole, l.checkpoint = l.version, append(parts[key], name)
			} else {
				parts[key] = append(parts[key], name)
			}
		}
	}
	if l.version < 0 {
		return nil, fmt.Errorf("%s has no commit; if it is on a share, check that that is mounted", folder)
	}
	for version := l.version; version > whole; version-- {
		if commits[version] == "" {
			return nil, fmt.Errorf("%s lacks version %d, and has no later checkpoint", folder, version)
		}
		newer = append(newer, commits[version])
	}
	return newer, nil
}

func (l *deltaLog) readCommits(ctx context.Context, names []string) error {
	l.commits = make([][]action, len(names))
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(logFilesAtOnce)
	held := &allowance{of: "the commits since a checkpoint; make a checkpoint", limit: mostFetched}
	for i, name := range names {
		all.Go(func() (err error) {
			defer survive(name, &err)
			data, err := l.fetch(ctx, name, held)
			if err != nil {
				return err
			}
			err = readActions(name, bytes.NewReader(data), func(a action) error {
				l.commits[i] = append(l.commits[i], a)
				return held.spend(name, a.overhead())
			})
			if err == nil && len(l.commits[i]) == 0 {
				err = fmt.Errorf("%s is empty, so it is damaged or is still being written", name)
			}
			return cmp.Or(err, checkWhole(name, l.commits[i]))
		})
	}
	return all.Wait()
}

func readActions(name string, lines io.Reader, each func(action) error) error {
	line := &allowance{of: "one action; rewrite the table", limit: mostAction}
	for actions := json.NewDecoder(io.TeeReader(lines, line.writer(name, io.Discard))); ; line.spent.Store(0) {
		var a action
		if err := actions.Decode(&a); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
		if err := each(a); err != nil {
			return err
		}
	}
}

// fetchCheckpoint gives the path and the hash of a copy of one of a checkpoint's files.
func (l *deltaLog) fetchCheckpoint(ctx context.Context, name string) (string, piece.File, error) {
	local := filepath.Join(l.dir, "checkpoint")
	copied, err := l.outside.Copy(ctx, name, local, mostFetched+1)
	if err == nil {
		err = (&allowance{of: "one file of a checkpoint; write it in parts", limit: mostFetched}).spend(name, int(copied.Size))
	}
	if err != nil {
		return "", copied, err
	}
	file, err := os.Open(local)
	if err != nil {
		return "", copied, err
	}
	defer file.Close()
	end := make([]byte, 4)
	if size, _ := file.Seek(0, io.SeekEnd); size > int64(len(end)) { // if either call fails, the end is not seen
		_, _ = file.ReadAt(end, size-int64(len(end)))
	}
	if path.Ext(name) != ".json" && !bytes.HasPrefix(end, []byte("PAR")) { // Parquet ends with PAR1, or PARE if it is encrypted
		return "", copied, cutShort(name)
	}
	l.whole = append(l.whole, name)
	return local, copied, nil
}

// checkCheckpoint fetches the checkpoint's files that have not been seen yet, to find any that is cut short.
func (l *deltaLog) checkCheckpoint(ctx context.Context) (err error) {
	for _, name := range l.checkpoint {
		if err == nil && !slices.Contains(l.whole, name) {
			_, _, err = l.fetchCheckpoint(ctx, name)
		}
	}
	return err
}

// readCheckpoint gives at least the actions of the named kinds that one file has.
func (l *deltaLog) readCheckpoint(ctx context.Context, name string, kinds []string, each func(action) error) error {
	local, copied, err := l.fetchCheckpoint(ctx, name)
	if err != nil {
		return err
	}
	want := copied.Hash
	if path.Ext(name) != ".json" {
		if want, err = l.outside.Transcribe(ctx, local, copied, local+".json", kinds); err != nil {
			return fmt.Errorf("read %s: %v", name, err) // without its class, since it may be half written
		}
		local += ".json"
	}
	lines, err := os.Open(local)
	if err != nil {
		return err
	}
	defer lines.Close()
	got := sha256.New()
	if err = readActions(name, bufio.NewReader(io.TeeReader(lines, got)), each); err == nil && piece.Hash(got.Sum(nil)) != want {
		return fmt.Errorf("this node's disk has changed its copy of %s; have the disk checked", name)
	}
	return err
}

// files goes from the newest action to the oldest, so that it remembers only those of the commits.
func (l *deltaLog) files(ctx context.Context, table *deltaTable, each func(File) error) error {
	if err := l.withWholeCheckpoint(ctx, func() error { return l.checkCheckpoint(ctx) }); err != nil { // while no file has been given yet
		return err
	}
	type key struct {
		name, vector string
		offset       int64
	}
	keyOf := func(a *fileAction) (key, error) {
		name, err := resolve(l.location, l.location, a.Path)
		vector := cmp.Or(a.DeletionVector, new(vectorDescriptor))
		return key{name, vector.StorageType + vector.PathOrInlineDv, vector.Offset}, err
	}
	settled, found, bySpark := map[key]bool{}, totals{}, false
	var commitNumber int64
	add := func(a action) error {
		if a.Add == nil {
			return nil
		}
		k, err := keyOf(a.Add)
		if err != nil || settled[k] {
			return err
		}
		found.Files, found.Bytes = found.Files+1, found.Bytes+a.Add.Size
		file, err := table.file(k.name, a.Add, bySpark)
		if err != nil || file.Rows == 0 {
			return err
		}
		file.Commit = commitNumber
		return each(file)
	}
	for i, commit := range l.commits {
		bySpark, commitNumber = isBySpark(commit), int64(len(l.commits)-i)
		named := map[key]bool{} // the actions of one commit have no order
		for _, a := range commit {
			if file := cmp.Or(a.Add, a.Remove); file != nil {
				k, err := keyOf(file)
				if named[k] = true; err != nil {
					return err
				}
			}
			if err := add(a); err != nil {
				return err
			}
		}
		maps.Copy(settled, named)
	}
	bySpark, commitNumber = false, 0
	if err := l.addCheckpoint(ctx, add); err != nil {
		return err
	}
	return l.checkTotals(ctx, found)
}

// addCheckpoint gives the actions of the checkpoint's own files, and then those of the sidecars that they name.
func (l *deltaLog) addCheckpoint(ctx context.Context, add func(action) error) error {
	parts, named, kept := slices.Clone(l.checkpoint), map[string]bool{}, listingAllowance()
	for i := 0; i < len(parts); i++ {
		if err := l.readCheckpoint(ctx, parts[i], []string{"add", "sidecar"}, func(a action) error {
			if a.Sidecar == nil {
				return add(a)
			}
			name, err := resolve(l.location, l.location+"/_delta_log/_sidecars", a.Sidecar.Path)
			if err == nil && (i >= len(l.checkpoint) || named[name]) { // which could go on for ever
				return fmt.Errorf("%s %w: it names the sidecar %s, which only a checkpoint may do, and only once", parts[i], ErrDamaged, name)
			}
			parts, named[name] = append(parts, name), true
			return cmp.Or(err, kept.spend(parts[i], bytesPerEntry+len(name)))
		}); err != nil {
			return err
		}
	}
	return nil
}

var absolute = lazy.Regexp(`^(/|[A-Za-z][A-Za-z0-9+.-]*:/)`)

// resolve reads a URI of the log, which may be relative to a folder.
func resolve(location, folder, uri string) (string, error) {
	plain, err := url.PathUnescape(uri)
	if err != nil {
		return "", fmt.Errorf("the log of %s is damaged: %w", location, err)
	}
	if !absolute.MatchString(uri) {
		plain = folder + "/" + plain
	}
	return nameOf(location, plain)
}
