package origin

import (
	"context"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/minio/minio-go/v7"
)

// A stalledStore begins each answer, and never sends its body.
type stalledStore struct{}

func (stalledStore) RoundTrip(r *http.Request) (*http.Response, error) {
	body, rest := io.Pipe()
	context.AfterFunc(r.Context(), func() { rest.CloseWithError(r.Context().Err()) })
	header := http.Header{"Etag": {`"v1"`}, "Last-Modified": {"Mon, 04 Jan 2027 00:00:00 GMT"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: body, Request: r}, nil
}

// Every later job on the table would queue behind a listing that never ended.
func TestAStoreThatStopsInMidAnswerIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.New("store.invalid", &minio.Options{Region: "here", Transport: stalledStore{}})
		must(t, err)
		places := &Places{byTop: map[string]place{"s3://logs": &Bucket{s3Client{minio.Core{Client: client}}, "s3://logs"}}}
		if _, err := places.List(t.Context(), "s3://logs", func(string) bool { return false }); !errors.Is(err, errStalled) {
			t.Errorf("a listing gives %v", err)
		}
		if _, err := places.Fetch(t.Context(), "s3://logs/a.csv", "v1", filepath.Join(t.TempDir(), "copy")); !errors.Is(err, errStalled) {
			t.Errorf("a read gives %v", err)
		}
	})
}
