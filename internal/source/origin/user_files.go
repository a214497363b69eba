package origin

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"braid/internal/base/durable"
)

// UserFiles reaches any store or path with the user's own credentials. Its zero value is ready, and is safe for concurrent use.
type UserFiles struct {
	buckets sync.Map // of functions that open one once
}

func (u *UserFiles) bucketOf(name string) (*Bucket, error) {
	_, key := bucketAndKey(name)
	top := strings.TrimSuffix(name, "/"+key)
	open, _ := u.buckets.LoadOrStore(top, sync.OnceValues(func() (*Bucket, error) { return OpenAsUser(top) }))
	return open.(func() (*Bucket, error))()
}

// Read writes a file's bytes.
func (u *UserFiles) Read(ctx context.Context, name string, to io.Writer) error {
	if !InStore(name) {
		return copyFile(to, name)
	}
	bucket, err := u.bucketOf(name)
	if err == nil {
		_, err = transfer(ctx, name, to, func(ctx context.Context, w io.Writer) error { return bucket.read(ctx, name, Latest, w) })
	}
	return err
}

// Put copies a local file to a name. The copy is durable when it returns.
func (u *UserFiles) Put(ctx context.Context, name, local string) error {
	if InStore(name) {
		bucket, err := u.bucketOf(name)
		if err != nil {
			return err
		}
		return bucket.putFile(ctx, name, local)
	}
	if err := durable.MakeFolder(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	draft, err := os.Create(name + ".draft")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(copyFile(draft, local), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	return durable.Rename(draft.Name(), name)
}

func copyFile(to io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, file)
	return err
}
