package origin

// This file speaks to Google Cloud Storage, with Google's client for the JSON API. An object's version is its generation.

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"iter"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"
	"google.golang.org/api/googleapi"
	"google.golang.org/api/option"
	"google.golang.org/api/storage/v1"
)

type gcsClient struct{ objects *storage.ObjectsService }

// openGCS hands the library a finished HTTP client, or it would look for ambient credentials by itself.
func (s Store) openGCS(transport http.RoundTripper) (storeClient, error) {
	if transport = (repeating{transport, true}); s.Ambient || s.KeyFile != "" {
		transport = &oauth2.Transport{Base: transport, Source: oauth2.ReuseTokenSource(nil, googleTokens{s.KeyFile})}
	}
	endpoint := strings.TrimSuffix(cmp.Or(s.Endpoint, "https://storage.googleapis.com"), "/") + "/storage/v1/"
	client := &http.Client{Transport: asStored{transport}, CheckRedirect: noRedirect}
	service, err := storage.NewService(context.Background(), option.WithHTTPClient(client), option.WithEndpoint(endpoint))
	if err != nil {
		return nil, err
	}
	return gcsClient{service.Objects}, nil
}

// asStored asks for an object's own bytes. The store would otherwise unpack one that has Content-Encoding: gzip.
type asStored struct{ http.RoundTripper }

func (a asStored) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Query().Get("alt") == "media" {
		req = req.Clone(req.Context())
		req.Header.Set("Accept-Encoding", "gzip")
	}
	return a.RoundTripper.RoundTrip(req)
}

// googleTokens are those of a service account's key or, without one, of Application Default Credentials.
type googleTokens struct{ keyFile string }

func (g googleTokens) Token() (*oauth2.Token, error) {
	ctx := context.WithValue(context.Background(), oauth2.HTTPClient, &http.Client{Timeout: identityLimit})
	if g.keyFile == "" {
		tokens, err := google.DefaultTokenSource(ctx, storage.DevstorageReadWriteScope)
		if err != nil {
			return nil, err
		}
		return tokens.Token()
	}
	key, err := os.ReadFile(g.keyFile)
	if err != nil {
		return nil, err
	}
	// Other kinds of file may name a metadata service, or a program to run.
	account, err := google.JWTConfigFromJSON(key, storage.DevstorageReadWriteScope)
	if err != nil {
		return nil, fmt.Errorf("%s is no service account's key (%w); other kinds need ambient credentials", g.keyFile, err)
	}
	return account.TokenSource(ctx).Token()
}

func fromGCS(err error) error {
	if answer, ok := errors.AsType[*googleapi.Error](err); ok {
		return refusalOf(answer.Code, cmp.Or(answer.Message, answer.Body))
	}
	return err
}

func gcsObject(o *storage.Object) minio.ObjectInfo {
	// Not Updated, which a new storage class or label changes too.
	written, err := time.Parse(time.RFC3339, o.TimeCreated)
	object := minio.ObjectInfo{Key: o.Name, Size: int64(o.Size), LastModified: written, Err: err}
	if o.Generation != 0 {
		object.ETag = fmt.Sprint(o.Generation)
	}
	return object
}

func (c gcsClient) list(ctx context.Context, bucket string, options minio.ListObjectsOptions) iter.Seq[minio.ObjectInfo] {
	return paged(func(token string) (objects []minio.ObjectInfo, next string, _ error) {
		call := c.objects.List(bucket).Context(ctx).Prefix(options.Prefix).PageToken(token)
		if options.StartAfter != "" {
			call.StartOffset(options.StartAfter)
		}
		if !options.Recursive {
			call.Delimiter("/")
		}
		page, err := call.Fields("kind,nextPageToken,prefixes,items(name,size,generation,timeCreated)").Do()
		if err != nil {
			return nil, "", fromGCS(err)
		} else if page.Kind != "storage#objects" {
			return nil, "", errNoPage
		}
		for _, object := range page.Items {
			objects = append(objects, gcsObject(object))
		}
		for _, folder := range page.Prefixes {
			objects = append(objects, minio.ObjectInfo{Key: folder})
		}
		return objects, page.NextPageToken, nil
	})
}

func (c gcsClient) get(ctx context.Context, bucket, key, version string) (io.ReadCloser, minio.ObjectInfo, error) {
	call := c.objects.Get(bucket, key).Context(ctx)
	if generation, err := strconv.ParseInt(version, 10, 64); err == nil {
		call.IfGenerationMatch(generation)
	}
	answer, err := call.Download()
	if err != nil {
		return nil, minio.ObjectInfo{}, fromGCS(err)
	}
	object := minio.ObjectInfo{ETag: answer.Header.Get("X-Goog-Generation"), Size: answer.ContentLength}
	for sum := range strings.SplitSeq(strings.Join(answer.Header.Values("X-Goog-Hash"), ","), ",") {
		if want, ok := strings.CutPrefix(strings.TrimSpace(sum), "crc32c="); ok {
			return &checkedBody{answer.Body, newCRC(), want}, object, nil
		}
	}
	return answer.Body, object, nil
}

func newCRC() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }

// A checkedBody fails at its end unless its bytes have a checksum, which is in base 64.
type checkedBody struct {
	io.ReadCloser
	sum  hash.Hash
	want string
}

func (b *checkedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.sum.Write(p[:n]); err == io.EOF && base64.StdEncoding.EncodeToString(b.sum.Sum(nil)) != b.want {
		err = errors.New("the bytes that came do not have the object's checksum")
	}
	return n, err
}

func (c gcsClient) head(ctx context.Context, bucket, key string) (minio.ObjectInfo, error) {
	found, err := c.objects.Get(bucket, key).Context(ctx).Do()
	if err != nil {
		return minio.ObjectInfo{}, fromGCS(err)
	}
	object := gcsObject(found)
	object.Metadata = http.Header{outputHeader: {found.Metadata[outputLabel]}}
	return object, object.Err
}

func (c gcsClient) put(ctx context.Context, bucket, key, output string, body *io.SectionReader) (string, error) {
	sum := newCRC()
	if _, err := io.Copy(sum, io.NewSectionReader(body, 0, body.Size())); err != nil {
		return "", err
	}
	object := &storage.Object{Name: key, Crc32c: base64.StdEncoding.EncodeToString(sum.Sum(nil))}
	// The library buffers one chunk, and sends an object that is smaller than that in one request.
	chunk := googleapi.ChunkSize(int(min(body.Size()+1, googleapi.DefaultUploadChunkSize)))
	call := c.objects.Insert(bucket, object).Context(ctx).Media(io.NewSectionReader(body, 0, body.Size()), chunk)
	if output != "" {
		object.Metadata = map[string]string{outputLabel: output}
		call.IfGenerationMatch(0)
	}
	written, err := call.Do()
	if err != nil {
		return "", fromGCS(err)
	}
	return gcsObject(written).ETag, nil
}
