package origin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	scheme = "s3://"
	// Few, so that a job soon hears why it waits. Callers try again.
	requestTries  = 3
	uploadsAtOnce = 8
	cleanUpLimit  = 30 * time.Second
	// successMarker is how Hadoop, Spark and their schedulers tell that a folder is whole.
	successMarker = "_SUCCESS"
)

// InStore reports whether a location is in a store, and not a path.
func InStore(location string) bool { return strings.HasPrefix(location, scheme) }

// A Store is a bucket, or a part of one, and the way to reach it.
type Store struct {
	// Prefix is like s3://logs or s3://logs/depot.
	Prefix string `json:"prefix"`
	// Endpoint is like https://s3.example.net:9000.
	Endpoint string `json:"endpoint"`
	Region   string `json:"region,omitempty"`
	// Without keys, requests are anonymous.
	AccessKey string `json:"access_key,omitempty"`
	SecretKey string `json:"secret_key,omitempty"`
}

// A Bucket is an open store.
type Bucket struct {
	client *minio.Client
	top    string
}

// Open checks the store's fields, and sends no request.
func (s Store) Open() (*Bucket, error) {
	return s.open(credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""))
}

// OpenAsUser reaches a location with the variables and files of Amazon's own tools.
func OpenAsUser(location string) (*Bucket, error) {
	s := Store{
		Prefix:   location,
		Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"),
		Region:   cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	}
	return s.open(credentials.NewChainCredentials([]credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)}))
}

func (s Store) open(keys *credentials.Credentials) (*Bucket, error) {
	top, err := Clean(s.Prefix)
	if err != nil || !InStore(top) {
		return nil, fmt.Errorf("prefix: %q names no bucket: write s3://BUCKET or s3://BUCKET/PREFIX", s.Prefix)
	}
	endpoint, err := url.Parse(s.Endpoint)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("endpoint: write it like https://s3.example.net:9000")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, fmt.Errorf("endpoint: %w", err)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: keys, Secure: secure, Region: s.Region, MaxRetries: requestTries, Transport: pagesOnly{transport}})
	if err != nil {
		return nil, fmt.Errorf("endpoint: %w", err)
	}
	return &Bucket{client, top}, nil
}

// pagesOnly fails a request for a page of a listing that is answered with status 200 and some other document, as a
// gateway or a proxy may do. The client library would take that for an empty last page, and the listing for complete.
type pagesOnly struct{ http.RoundTripper }

func (p pagesOnly) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := p.RoundTripper.RoundTrip(req)
	if err != nil || res.StatusCode != http.StatusOK || !req.URL.Query().Has("list-type") {
		return res, err
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if err != nil {
		return nil, err
	}
	var page struct {
		IsTruncated           *bool // only a page that says that it is the last may end the listing
		NextContinuationToken string
	}
	if xml.Unmarshal(body, &page) != nil || page.IsTruncated == nil {
		return nil, fmt.Errorf("the answer is no page of a listing, but begins %q; look at the store, and at any proxy before it", body[:min(len(body), 100)])
	}
	if token := req.URL.Query().Get("continuation-token"); *page.IsTruncated && token != "" && page.NextContinuationToken == token {
		return nil, errors.New("a page of the listing leads to itself; look at the store, and at any cache before it")
	}
	res.Body = io.NopCloser(bytes.NewReader(body))
	return res, nil
}

func bucketAndKey(name string) (bucket, key string) {
	bucket, key, _ = strings.Cut(strings.TrimPrefix(name, scheme), "/")
	return bucket, key
}

// objects ends with an error if a listing goes in circles under new tokens, which would fill the node's memory.
// A store may still give a key twice.
func (b *Bucket) objects(ctx context.Context, bucket string, options minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		keys, count := map[string]bool{}, 0
		for object := range b.client.ListObjectsIter(ctx, bucket, options) {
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

func (b *Bucket) list(ctx context.Context, location string, hidden func(string) bool) ([]File, error) {
	files, err := b.listBelow(ctx, location, hidden)
	if err != nil {
		return nil, err
	}
	// After the files, so that they cannot be those of a table that was made meanwhile.
	return files, b.refuseTableAbove(ctx, location)
}

func (b *Bucket) listBelow(ctx context.Context, location string, hidden func(string) bool) (files []File, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(stallLimit, func() { cancel(errStalled) })
	defer stall.Stop()
	bucket, prefix := bucketAndKey(location + "/")
	for object := range b.objects(ctx, bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		stall.Reset(stallLimit)
		below := strings.TrimPrefix(object.Key, prefix)
		if err := cmp.Or(refuseTableKey(location, below, hidden), checkFinishedKey(location, below, hidden)); err != nil {
			return nil, err
		}
		switch name := location + "/" + below; {
		case object.Err != nil:
			return nil, cmp.Or(context.Cause(ctx), object.Err)
		case strings.HasSuffix(name, "/"), slices.ContainsFunc(strings.Split(below, "/"), hidden):
		case object.ETag == "":
			return nil, fmt.Errorf("%s %w: the store gives it no ETag, so a change could not be seen", name, ErrRefused)
		default:
			files = append(files, File{Name: name, Version: object.ETag, Size: object.Size})
		}
	}
	return files, context.Cause(ctx) // a listing that was cut short ends in silence
}

func (b *Bucket) read(ctx context.Context, name, version string, to io.Writer) error {
	options := minio.GetObjectOptions{Checksum: true}
	if version != Latest {
		if err := options.SetMatchETag(version); err != nil {
			return err
		}
	}
	bucket, key := bucketAndKey(name)
	body, object, _, err := minio.Core{Client: b.client}.GetObject(ctx, bucket, key, options)
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.PreconditionFailed {
		return ErrChanged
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
	for object := range b.objects(ctx, bucket, minio.ListObjectsOptions{Prefix: key}) {
		if object.Err != nil || object.Key == key {
			return object, object.Err
		}
	}
	return minio.ObjectInfo{}, context.Cause(ctx)
}

// PutFile makes a local file the object that the bucket was opened at. A store
// shows an object only once it is whole.
func (b *Bucket) PutFile(ctx context.Context, path string) error {
	bucket, key := bucketAndKey(b.top)
	if _, err := b.client.FPutObject(ctx, bucket, key, path, minio.PutObjectOptions{SendContentMd5: true}); err != nil {
		return fmt.Errorf("write %s: %w", b.top, err)
	}
	return nil
}

// PutFolder puts local files below the empty prefix that the bucket was opened
// at, and the marker last. If it fails, it removes what it can of them.
func (b *Bucket) PutFolder(ctx context.Context, paths []string) error {
	bucket, prefix := bucketAndKey(b.top + "/")
	if there, err := b.listBelow(ctx, b.top, func(string) bool { return false }); err != nil {
		return fmt.Errorf("list %s: %w", b.top, err)
	} else if len(there) > 0 {
		return fmt.Errorf("%s is not empty: first remove what is there, even if an interrupted get left it, or choose another prefix, so that two outputs cannot mix", b.top)
	}
	written := make([]string, len(paths))
	put := func(ctx context.Context, i int) error {
		options := minio.PutObjectOptions{SendContentMd5: true}
		options.SetMatchETagExcept("*")
		object, err := b.client.FPutObject(ctx, bucket, prefix+filepath.Base(paths[i]), paths[i], options)
		written[i] = object.Key
		return err
	}
	uploads, each := errgroup.WithContext(ctx)
	uploads.SetLimit(uploadsAtOnce)
	for i := range paths {
		if i > 0 {
			uploads.Go(func() error { return put(each, i) })
		} else if err := put(ctx, 0); err != nil { // Another writer may have found the prefix empty too. Its first file has the same name, so only one goes on.
			return fmt.Errorf("write to %s: %w", b.top, err)
		}
	}
	err := uploads.Wait()
	if err == nil {
		err = b.refuseStrangers(ctx, paths)
	}
	if err != nil {
		b.remove(ctx, bucket, written)
		return fmt.Errorf("write to %s: %w", b.top, err)
	}
	// The parts stay if this fails, since the marker may have been written all the same.
	if _, err := b.client.PutObject(ctx, bucket, prefix+successMarker, strings.NewReader(""), 0, minio.PutObjectOptions{DisableContentSha256: true}); err != nil {
		return fmt.Errorf("write %s/%s: %w", b.top, successMarker, err)
	}
	return nil
}

// refuseStrangers finds what another writer has put below the prefix meanwhile, such as an upload that landed after it was given up.
func (b *Bucket) refuseStrangers(ctx context.Context, paths []string) error {
	own := map[string]bool{}
	for _, path := range paths {
		own[b.top+"/"+filepath.Base(path)] = true
	}
	there, err := b.listBelow(ctx, b.top, func(string) bool { return false })
	if i := slices.IndexFunc(there, func(f File) bool { return !own[f.Name] }); i >= 0 {
		return fmt.Errorf("another writer has put %s there: remove it, or choose another prefix, so that two outputs cannot mix", there[i].Name)
	}
	return err
}

// remove takes the first key last, since it keeps other writers out.
func (b *Bucket) remove(ctx context.Context, bucket string, keys []string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanUpLimit)
	defer cancel()
	for _, key := range slices.Backward(keys) {
		if key != "" {
			_ = b.client.RemoveObject(ctx, bucket, key, minio.RemoveObjectOptions{}) // what stays has no marker
		}
	}
}
