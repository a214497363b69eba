package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// Few, so that a job soon hears why it waits. Callers try again.
	requestTries = 3
	// successMarker is how Hadoop, Spark and their schedulers tell that a folder is whole.
	successMarker = "_SUCCESS"
)

// A Bucket is an open store.
type Bucket struct {
	client storeClient
	top    string
}

// A storeClient speaks one cloud's protocol. All answer in S3's terms: an object's version is its ETag, a
// folder in a listing ends in a slash, and a refusal is a minio.ErrorResponse with the code that S3 would give.
type storeClient interface {
	// list may end in silence if its context does.
	list(ctx context.Context, bucket string, options minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo]
	// get takes the version Latest too. Its body fails at its end if the bytes lack a checksum that the store keeps.
	get(ctx context.Context, bucket, key, version string) (io.ReadCloser, minio.ObjectInfo, error)
	head(ctx context.Context, bucket, key string) (minio.ObjectInfo, error)
	// put gives the new version. Given an output's id, it labels the object with that, and writes only if the key is free.
	put(ctx context.Context, bucket, key, output string, body *io.SectionReader) (string, error)
}

// refusalOf gives another cloud's refusal the code that S3 has for its status.
func refusalOf(status int, reason string) minio.ErrorResponse {
	codes := map[int]string{http.StatusNotFound: minio.NoSuchKey, http.StatusPreconditionFailed: minio.PreconditionFailed, http.StatusForbidden: minio.AccessDenied}
	return minio.ErrorResponse{StatusCode: status, Code: codes[status], Message: fmt.Sprintf("%d %s: %.300s", status, http.StatusText(status), reason)}
}

var errNoPage = errors.New("the answer is no page of a listing; look at the store, and at any proxy before it")

// paged joins the pages of a listing. Each is asked for by the token that the one before gave.
func paged(page func(token string) (objects []minio.ObjectInfo, next string, err error)) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		for token := ""; ; {
			objects, next, err := page(token)
			if err == nil && next != "" && next == token {
				err = errPageLoop
			}
			if err != nil {
				yield(minio.ObjectInfo{Err: err})
				return
			}
			for _, object := range objects {
				if !yield(object) {
					return
				}
			}
			if token = next; next == "" {
				return
			}
		}
	}
}

var errPageLoop = errors.New("a page of the listing leads to itself; look at the store, and at any cache before it")

func bucketAndKey(name string) (bucket, key string) {
	_, rest, _ := strings.Cut(name, "://")
	bucket, key, _ = strings.Cut(rest, "/")
	return bucket, key
}

// hasKey is false of a bucket's own name.
func hasKey(name string) bool {
	_, rest := cutScheme(name)
	return strings.Contains(rest, "/")
}

// objects ends with an error if a listing goes in circles under new tokens, which would fill the node's memory.
// A store may still give a key twice.
func (b *Bucket) objects(ctx context.Context, bucket string, options minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		keys, count := map[string]bool{}, 0
		for object := range b.client.list(ctx, bucket, options) {
			if keys[object.Key], count = true, count+1; count > 2*len(keys) {
				yield(minio.ObjectInfo{Err: fmt.Errorf("the listing gives %s again and again; look at the store, and at any proxy before it", object.Key)})
				return
			}
			if !yield(object) {
				return
			}
		}
	}
}

func (b *Bucket) list(ctx context.Context, location string, hidden func(string) bool, except exceptions) ([]File, error) {
	files, err := b.listBelow(ctx, location, hidden, except)
	if err != nil {
		return nil, err
	}
	// After the files, so that they cannot be those of a table that was made meanwhile.
	return files, b.refuseTableAbove(ctx, location)
}

func (b *Bucket) listBelow(ctx context.Context, location string, hidden func(string) bool, except exceptions) (files []File, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallLimit, func() { cancel(errStalled) })
	defer stall.Stop()
	_, prefix := bucketAndKey(location + "/")
	outputs := storedOutputs{map[string]bool{}, map[string]int64{}}
	for object := range b.objectsBelow(ctx, location, except) {
		stall.Reset(stallLimit)
		below := strings.TrimPrefix(object.Key, prefix)
		if err := cmp.Or(refuseTableKey(location, below, hidden), outputs.note(location, below, object.LastModified, hidden)); err != nil {
			return nil, err
		}
		switch name := location + "/" + below; {
		case object.Err != nil:
			return nil, cmp.Or(context.Cause(ctx), object.Err)
		case strings.HasSuffix(name, "/"), slices.ContainsFunc(strings.Split(below, "/"), hidden):
		case object.ETag == "":
			return nil, fmt.Errorf("%s %w: the store gives it no ETag, so a change could not be seen", name, ErrRefused)
		default:
			files = append(files, File{Name: name, Version: object.ETag, Size: object.Size, Changed: object.LastModified.UnixNano(),
				Cold: object.StorageClass == "GLACIER" || object.StorageClass == "DEEP_ARCHIVE"})
		}
	}
	return files, cmp.Or(context.Cause(ctx), outputs.check(files)) // a listing that was cut short ends in silence
}

func (b *Bucket) read(ctx context.Context, name, version string, to io.Writer) error {
	bucket, key := bucketAndKey(name)
	body, object, err := b.client.get(ctx, bucket, key, version)
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.PreconditionFailed {
		return ErrChanged
	} else if code == "InvalidObjectState" {
		return ErrArchived
	} else if err != nil {
		return err
	}
	defer body.Close()
	if object.ETag != version && version != Latest { // not every store heeds the condition
		return ErrChanged
	}
	n, err := io.Copy(to, body)
	if err != nil && n == object.Size { // all the bytes came, and do not have the checksum that the store kept
		return ErrChanged
	} else if err == nil && object.Size < 0 {
		return b.checkLength(ctx, name, object.ETag, n)
	}
	return err
}

// checkLength is for an answer that did not say its length, as from a proxy that streams. If that is cut, it just ends.
func (b *Bucket) checkLength(ctx context.Context, name, version string, came int64) error {
	switch object, err := b.lookUp(ctx, name); {
	case err != nil:
		return err
	case object.ETag != version:
		return ErrChanged
	case object.Size != came:
		return fmt.Errorf("%d of its %d bytes came; look at the store, and at any proxy before it", came, object.Size)
	}
	return nil
}

// lookUp gives what a listing says of an object, which is nothing if there is none.
func (b *Bucket) lookUp(ctx context.Context, name string) (minio.ObjectInfo, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, stallLimit, errStalled)
	defer cancel()
	bucket, key := bucketAndKey(name)
	under := func(prefix string) (minio.ObjectInfo, error) {
		for object := range b.objects(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Err != nil || object.Key == key {
				return object, object.Err
			}
		}
		return minio.ObjectInfo{}, context.Cause(ctx)
	}
	object, err := under(key)
	if minio.ToErrorResponse(err).StatusCode == http.StatusBadRequest { // S3's directory buckets list only whole folders
		return under(key[:strings.LastIndex(key, "/")+1])
	}
	return object, err
}
