package origin

// This file lets package lake read a table's log, and look at the files that it names.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// Latest stands for whichever version a file has.
const Latest = ""

// An Entry is a file in a folder.
type Entry struct {
	// Name is without the folder's.
	Name    string
	Written time.Time
	Size    int64
}

// FormatAt tells what kind of table a clean location is. It is empty if that is none.
func (p *Places) FormatAt(ctx context.Context, location string) (Format, error) {
	if InCatalog(location) {
		return Iceberg, nil
	}
	place, err := p.find(location)
	if err != nil {
		return "", err
	}
	for _, format := range tableFormats {
		switch found, err := place.hasLog(ctx, location, format); {
		case err != nil:
			return "", fmt.Errorf("list %s: %w", location, err)
		case found && !format.isReadable():
			return "", tableError{location, format}
		case found:
			return format.kind, nil
		}
	}
	return "", nil
}

// RefuseOtherLog refuses a table's folder that has the logs of both Delta and Iceberg. One is left from
// a migration or is a copy that lags, and nothing says which. A table in a catalog is the one that was meant.
func (p *Places) RefuseOtherLog(ctx context.Context, location string, own Format) error {
	if InCatalog(location) {
		return nil
	}
	place, err := p.find(location)
	if err != nil {
		return err
	}
	for _, format := range tableFormats {
		if format.kind == own || !format.isReadable() {
			continue
		}
		if found, err := place.hasLog(ctx, location, format); err != nil {
			return fmt.Errorf("list %s: %w", location, err)
		} else if found {
			return fmt.Errorf("%s %w: it has the logs of both Delta (_delta_log/) and Iceberg (metadata/), and one may be outdated; "+
				"move the one that its writers do not use out of the folder, or attach the Iceberg table by its catalog, as iceberg://CATALOG/NAMESPACE/TABLE", location, ErrRefused)
		}
	}
	return nil
}

// Entries lists the files that lie directly in a folder, and whose names sort after some text.
func (p *Places) Entries(ctx context.Context, location, after string) ([]Entry, error) {
	place, err := p.find(location)
	if err != nil {
		return nil, err
	}
	entries, err := place.entries(ctx, location, after)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", location, err)
	}
	return entries, nil
}

// Stat gives a file's present version and size.
func (p *Places) Stat(ctx context.Context, name string) (File, error) {
	place, err := p.find(name)
	if err != nil {
		return File{}, err
	}
	file, err := place.stat(ctx, name)
	if errors.Is(err, ErrChanged) {
		return File{}, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	} else if err != nil {
		return File{}, fmt.Errorf("look at %s: %w", name, err)
	}
	file.Name = name
	return file, nil
}

// Read writes a file's bytes, until the writer gives an error.
func (p *Places) Read(ctx context.Context, name string, to io.Writer) error {
	return p.ReadVersion(ctx, name, Latest, to)
}

// ReadVersion is Read for one version. It gives ErrChanged if the file has another.
func (p *Places) ReadVersion(ctx context.Context, name, version string, to io.Writer) error {
	place, err := p.find(name)
	if err != nil {
		return err
	}
	_, err = transfer(ctx, name, to, func(ctx context.Context, w io.Writer) error { return place.read(ctx, name, version, w) })
	return err
}

func (f folder) hasLog(_ context.Context, root string, format tableFormat) (bool, error) {
	return format.isAt(root)
}

func (f folder) entries(_ context.Context, location, after string) (entries []Entry, err error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	all, err := fs.ReadDir(root.FS(), f.relative(location))
	for _, entry := range all {
		if entry.Name() <= after {
			continue
		} else if info, err := entry.Info(); err == nil && !entry.IsDir() {
			entries = append(entries, Entry{entry.Name(), info.ModTime(), info.Size()})
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // writers rename their drafts
			return nil, err
		}
	}
	return entries, err
}

func (f folder) stat(_ context.Context, name string) (File, error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return File{}, err
	}
	defer root.Close()
	opened, file, err := openFile(root, f.relative(name))
	if errors.Is(err, fs.ErrNotExist) {
		return File{}, ErrChanged
	} else if err != nil {
		return File{}, err
	}
	return file, opened.Close()
}

func (b *Bucket) entries(ctx context.Context, location, after string) (entries []Entry, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallLimit, func() { cancel(errStalled) })
	defer stall.Stop()
	bucket, prefix := bucketAndKey(location + "/")
	options := minio.ListObjectsOptions{Prefix: prefix}
	if after != "" {
		options.StartAfter = prefix + after
	}
	for object := range b.objects(ctx, bucket, options) {
		if stall.Reset(stallLimit); object.Err != nil {
			return nil, object.Err
		}
		if !strings.HasSuffix(object.Key, "/") && object.Key > options.StartAfter { // Azure cannot begin later
			entries = append(entries, Entry{path.Base(object.Key), object.LastModified, object.Size})
		}
	}
	return entries, context.Cause(ctx) // a listing that was cut short ends in silence
}

func (b *Bucket) stat(ctx context.Context, name string) (File, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallLimit, errStalled)
	defer cancel()
	bucket, key := bucketAndKey(name)
	object, err := b.client.head(ctx, bucket, key)
	switch {
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		return File{}, ErrChanged
	case err == nil && object.ETag == "":
		return File{}, fmt.Errorf("it %w: the store gives it no ETag, so a change could not be seen", ErrRefused)
	}
	return File{Version: object.ETag, Size: object.Size}, err
}
