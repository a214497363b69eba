package origin

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

// racedStore heeds If-None-Match. Another writer's object appears in it just after the first listing.
type racedStore struct {
	mu    sync.Mutex
	rival string
	keys  map[string]bool
	puts  int
}

func (s *racedStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch key := strings.TrimPrefix(r.URL.Path, "/reports/"); r.Method {
	case http.MethodGet:
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for key := range s.keys {
			fmt.Fprintf(w, `<Contents><Key>%s</Key><ETag>"1"</ETag></Contents>`, key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
		s.keys[s.rival] = true
	case http.MethodPut:
		if s.puts++; s.keys[key] && r.Header.Get("If-None-Match") != "" {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		s.keys[key] = true
	case http.MethodDelete:
		delete(s.keys, key)
		w.WriteHeader(http.StatusNoContent)
	}
}

func TestAFolderIsNotMixedWithAnotherWritersParts(t *testing.T) {
	var paths []string
	for i := range 3 {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint("part-", i)))
		if err := os.WriteFile(paths[i], []byte("rows"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for rival, puts := range map[string]int{"out/part-0": 1, "out/part-7": 3} {
		store := &racedStore{rival: rival, keys: map[string]bool{}}
		server := httptest.NewServer(store)
		bucket, err := Store{Prefix: "s3://reports/out", Endpoint: server.URL, Region: "us-east-1"}.Open()
		if err != nil {
			t.Fatal(err)
		}
		err = bucket.PutFolder(t.Context(), paths)
		server.Close()
		if left := slices.Sorted(maps.Keys(store.keys)); err == nil || store.puts != puts || !slices.Equal(left, []string{rival}) {
			t.Errorf("beside %s: got %v after %d writes, and the store has %v", rival, err, store.puts, left)
		}
	}
}
