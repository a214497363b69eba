package origin

// This file writes an output to a store. Every object of a folder carries the output's id, and is written only if its key
// is free. An object that is there already counts as written if it has that id, and stops the writer otherwise. No part is
// ever deleted, since another writer of the same output may have counted on it. See journal/bugs/M1061.md.

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	uploadsAtOnce = 8
	abortLimit    = 30 * time.Second
	// outputHeader is the metadata in which an object has its output's id.
	outputHeader = "X-Amz-Meta-Braid-Output"
	// outputLabel is its name at Google and Azure. The latter allows no hyphen.
	outputLabel = "braid_output"
)

// PutFile makes a local file the object that the bucket was opened at. A store
// shows an object only once it is whole.
func (b *Bucket) PutFile(ctx context.Context, path string) error {
	return b.putFile(ctx, b.top, path)
}

func (b *Bucket) putFile(ctx context.Context, name, path string) error {
	bucket, key := bucketAndKey(name)
	return withBody(path, func(body *io.SectionReader) error {
		if _, err := b.client.put(ctx, bucket, key, "", body); err != nil {
			return fmt.Errorf("write %s: %w", name, err)
		}
		return nil
	})
}

func withBody(path string, use func(*io.SectionReader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return use(io.NewSectionReader(file, 0, info.Size()))
}

// PutFolder puts local files below the prefix that the bucket was opened at, and the marker last. The id must differ
// whenever the files do. The prefix may hold only what a call with the same id has left, which is not sent again.
func (b *Bucket) PutFolder(ctx context.Context, id string, paths []string) error {
	u := upload{store: b.client, top: b.top, id: id, names: map[string]int{}}
	for i, path := range paths {
		u.names[u.nameOf(path)] = i
	}
	u.list = func() ([]File, error) { return b.listBelow(ctx, b.top, func(string) bool { return false }, nil) }
	err := u.whileClaimed(ctx, func(there []File) error { return u.write(ctx, paths, there) })
	if err != nil && !errors.Is(err, errMixing) {
		return fmt.Errorf("write to %s: %w", b.top, err)
	}
	return err
}

// write adds the parts that are not there, and then the marker.
func (u upload) write(ctx context.Context, paths []string, there []File) error {
	versions, err := u.adopt(ctx, there)
	if err == nil {
		err = u.putParts(ctx, paths, versions)
	}
	if err == nil {
		if there, err = u.list(); err == nil {
			err = u.checkWhole(u.withoutClaims(there), versions)
		}
	}
	if err == nil {
		_, err = u.put(ctx, u.nameOf(successMarker), emptyBody())
	}
	return err
}

// An upload is one output on its way to a prefix.
type upload struct {
	store   storeClient
	top, id string
	list    func() ([]File, error)
	// names gives each part's place by its full name.
	names map[string]int
}

var errMixing = errors.New("remove what is there, or choose another prefix, so that two outputs cannot mix")

func (u upload) stranger(name string) error {
	return fmt.Errorf("%s is not empty, and %s is not of this output: %w", u.top, name, errMixing)
}

func (u upload) nameOf(path string) string { return u.top + "/" + filepath.Base(path) }

// adopt gives, by place, the version of each part that is there already. It fails if anything else is.
func (u upload) adopt(ctx context.Context, there []File) ([]string, error) {
	for _, f := range there {
		if _, isPart := u.names[f.Name]; !isPart && f.Name != u.nameOf(successMarker) {
			return nil, u.stranger(f.Name)
		}
	}
	versions := make([]string, len(u.names))
	looks, ctx := errgroup.WithContext(ctx)
	looks.SetLimit(uploadsAtOnce)
	for name := range versionsByName(there) {
		looks.Go(func() error {
			version, err := u.ownVersion(ctx, name)
			if i, isPart := u.names[name]; isPart {
				versions[i] = version
			}
			return err
		})
	}
	return versions, looks.Wait()
}

// versionsByName has each file once, though a store may list a key twice.
func versionsByName(files []File) map[string]string {
	versions := map[string]string{}
	for _, f := range files {
		versions[f.Name] = f.Version
	}
	return versions
}

// ownVersion fails unless the object is there and is of this output.
func (u upload) ownVersion(ctx context.Context, name string) (string, error) {
	bucket, key := bucketAndKey(name)
	object, err := u.store.head(ctx, bucket, key)
	if err != nil {
		return "", fmt.Errorf("see whose %s is: %w", name, err)
	} else if object.Metadata.Get(outputHeader) != u.id {
		return "", u.stranger(name)
	}
	return object.ETag, nil
}

// putParts fills in the versions that are missing. Every output's first part has the same name. It goes
// alone, so that of several writers that found the prefix empty, those of only one output go on.
func (u upload) putParts(ctx context.Context, paths, versions []string) error {
	put := func(ctx context.Context, i int) error {
		if versions[i] != "" {
			return nil
		}
		return withBody(paths[i], func(body *io.SectionReader) (err error) {
			versions[i], err = u.put(ctx, u.nameOf(paths[i]), body)
			return err
		})
	}
	uploads, each := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadsAtOnce)
	for i := range paths {
		if i > 0 {
			uploads.Go(func() error { return put(each, i) })
		} else if err := put(ctx, 0); err != nil {
			return err
		}
	}
	return uploads.Wait()
}

// checkWhole finds what a writer that keeps other rules has added, replaced or removed meanwhile.
func (u upload) checkWhole(there []File, versions []string) error {
	listed := versionsByName(there)
	for name, version := range listed {
		if i, isPart := u.names[name]; isPart && version != versions[i] || !isPart && name != u.nameOf(successMarker) {
			return u.stranger(name)
		}
	}
	for name := range u.names {
		if listed[name] == "" {
			return fmt.Errorf("%s has been removed since it was written", name)
		}
	}
	return nil
}

// put writes an object unless its key is taken, and gives its version.
func (u upload) put(ctx context.Context, name string, body *io.SectionReader) (string, error) {
	bucket, key := bucketAndKey(name)
	written, failure := u.store.put(ctx, bucket, key, u.id, body)
	if failure == nil && written == "" { // the store has not named the version, which checkWhole needs
		object, err := u.store.head(ctx, bucket, key)
		return object.ETag, err
	} else if failure == nil {
		return written, nil
	}
	// A write may have landed though it was answered with an error, or another writer of this output was sooner.
	version, err := u.ownVersion(ctx, name)
	if err != nil && !errors.Is(err, errMixing) {
		return "", failure
	}
	return version, err
}

func md5Of(chunk io.Reader) (sum []byte, length int64, err error) {
	hash := md5.New()
	length, err = io.Copy(hash, chunk)
	return hash.Sum(nil), length, err
}
