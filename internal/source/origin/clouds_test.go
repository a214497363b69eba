package origin

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const azureLogs = "abfss://logs@freight.dfs.core.windows.net"

// inEachCloud gives a test a store on loopback.
func inEachCloud(t *testing.T, test func(*testing.T, *fakeCloud, Store)) {
	for name, store := range map[string]Store{"GCS": {Prefix: "gs://logs"}, "Azure": {Prefix: azureLogs, SASToken: "sv=1&sig=secret"}} {
		t.Run(name, func(t *testing.T) {
			fake := &fakeCloud{objects: map[string]fakeObject{"scans/day=1": {version: "0", isFolder: true}}}
			server := httptest.NewServer(fake)
			defer server.Close()
			store.Endpoint = server.URL
			test(t, fake, store)
		})
	}
}

func localFiles(t *testing.T, texts ...string) (paths []string) {
	dir := t.TempDir()
	for i, text := range texts {
		paths = append(paths, filepath.Join(dir, fmt.Sprint("part-", i)))
		must(t, os.WriteFile(paths[i], []byte(text), 0o600))
	}
	return paths
}

func openAt(t *testing.T, store Store, key string) *Bucket {
	store.Prefix += "/" + key
	bucket, err := store.Open()
	must(t, err)
	return bucket
}

func placesOf(t *testing.T, store Store) *Places {
	places, err := Open(Config{Stores: []Store{store}})
	must(t, err)
	return places
}

func isUnderscored(name string) bool { return strings.HasPrefix(name, "_") }

func TestEachCloudGivesOnlyTheVersionThatWasListed(t *testing.T) {
	inEachCloud(t, func(t *testing.T, _ *fakeCloud, store Store) { givesListedVersions(t, store) })
}

func givesListedVersions(t *testing.T, store Store) {
	keys := []string{"scans/a.csv", "scans/day=1/b c+%2Fö.csv", "scans/day=1/d.csv", "scans/day=2/e.csv"}
	for _, key := range append([]string{"scans/_staging/x.csv", "scans-old/y.csv"}, keys...) {
		must(t, openAt(t, store, key).PutFile(t.Context(), localFiles(t, key)[0]))
	}
	places := placesOf(t, store)
	files, err := places.List(t.Context(), store.Prefix+"/scans", isUnderscored)
	if err != nil || len(files) != len(keys) {
		t.Fatalf("the listing has %v and %v, want %v", files, err, keys)
	}
	for i, f := range files {
		var text strings.Builder
		must(t, places.ReadVersion(t.Context(), f.Name, f.Version, &text))
		now, err := places.Stat(t.Context(), f.Name)
		if text.String() != keys[i] || f.Size != int64(text.Len()) || f.Changed <= 0 || now.Version != f.Version || now.Size != f.Size {
			t.Errorf("%+v has %q, and is now %+v, %v", f, text.String(), now, err)
		}
	}
	if entries, err := places.Entries(t.Context(), store.Prefix+"/scans", ""); len(entries) != 1 || entries[0].Name != "a.csv" {
		t.Errorf("the folder's own files are %v, %v", entries, err)
	}
	for after, want := range map[string]int{"a": 1, "a.csv": 0} {
		if entries, err := places.Entries(t.Context(), store.Prefix+"/scans", after); len(entries) != want || err != nil {
			t.Errorf("the folder's files after %s are %v, %v", after, entries, err)
		}
	}
	must(t, openAt(t, store, keys[0]).PutFile(t.Context(), localFiles(t, "new")[0]))
	for _, name := range []string{files[0].Name, store.Prefix + "/scans/gone.csv"} {
		if err := places.ReadVersion(t.Context(), name, files[0].Version, io.Discard); !errors.Is(err, ErrChanged) {
			t.Errorf("reading %s gives %v, want ErrChanged", name, err)
		}
	}
	must(t, openAt(t, store, "scans/_delta_log/0.json").PutFile(t.Context(), localFiles(t, "")[0]))
	if _, err := places.List(t.Context(), store.Prefix+"/scans/day=2", isUnderscored); !errors.Is(err, ErrRefused) {
		t.Errorf("a folder inside a Delta table gives %v", err)
	}
}

func TestEachCloudKeepsTwoOutputsApart(t *testing.T) {
	inEachCloud(t, func(t *testing.T, fake *fakeCloud, store Store) {
		fake.intercept(func(w http.ResponseWriter, r *http.Request) bool { // every write lands, and is answered with an error
			isWrite := r.Method == http.MethodPut || r.Method == http.MethodPost
			if isWrite {
				fake.serve(httptest.NewRecorder(), r)
				w.WriteHeader(http.StatusNotImplemented)
			}
			return isWrite
		})
		keepsOutputsApart(t, store)
	})
}

func keepsOutputsApart(t *testing.T, store Store) {
	bucket := openAt(t, store, "out")
	for range 2 {
		must(t, bucket.PutFolder(t.Context(), "first", localFiles(t, "a", "b", "c")))
	}
	if err := bucket.PutFolder(t.Context(), "second", localFiles(t, "x", "y", "z")); !errors.Is(err, errMixing) {
		t.Errorf("another output gives %v", err)
	}
	racer := upload{store: bucket.client, top: bucket.top, id: "second"} // it saw the prefix empty
	if _, err := racer.put(t.Context(), bucket.top+"/part-0", io.NewSectionReader(strings.NewReader("x"), 0, 1)); !errors.Is(err, errMixing) {
		t.Errorf("a write to a key that is taken gives %v", err)
	}
	var text strings.Builder
	for _, name := range []string{"part-0", "part-1", "part-2", successMarker} {
		must(t, placesOf(t, store).Read(t.Context(), bucket.top+"/"+name, &text))
	}
	if text.String() != "abc" {
		t.Errorf("the prefix holds %q", text.String())
	}
}

func TestACloudsFaultIsAnErrorThatShowsNoSecret(t *testing.T) {
	inEachCloud(t, func(t *testing.T, fake *fakeCloud, store Store) {
		for name, c := range map[string]struct {
			status  int
			body    string
			mayPass bool
		}{
			"busy": {503, "", true}, "denied": {403, "", false}, "a proxy's page": {200, "<html></html>", true}, "empty JSON": {200, "{}", true}, "cut off": {0, "", true},
		} {
			fake.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
				if c.status == 0 {
					panic(http.ErrAbortHandler)
				}
				w.WriteHeader(c.status)
				fmt.Fprint(w, c.body)
				return true
			})
			files, err := placesOf(t, store).List(t.Context(), store.Prefix, isUnderscored)
			if err == nil || MayPass(err) != c.mayPass || strings.Contains(err.Error(), "secret") {
				t.Errorf("%s: the listing gives %v and %v", name, files, err)
			}
		}
	})
}

func TestGoogleChecksumsAndAzureArchivesAreHeeded(t *testing.T) {
	inEachCloud(t, func(t *testing.T, fake *fakeCloud, store Store) {
		must(t, openAt(t, store, "a").PutFile(t.Context(), localFiles(t, "123456789")[0]))
		read := func(header, value string, status int) error {
			fake.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
				if w.Header().Set(header, value); status != 0 {
					w.WriteHeader(status)
				}
				return status != 0
			})
			return placesOf(t, store).Read(t.Context(), store.Prefix+"/a", io.Discard)
		}
		must(t, read("X-Goog-Hash", "md5=x, crc32c=4waSgw==", 0))
		got, want := read("X-Goog-Hash", "md5=x, crc32c=AAAAAA==", 0), ErrChanged
		if store.Prefix == azureLogs {
			got, want = read("X-Ms-Error-Code", "BlobArchived", http.StatusConflict), ErrArchived
		}
		if !errors.Is(got, want) {
			t.Errorf("the read gives %v, want %v", got, want)
		}
	})
}

func TestAzuresChecksumIsHeeded(t *testing.T) {
	inEachCloud(t, func(t *testing.T, fake *fakeCloud, store Store) {
		if store.Prefix != azureLogs {
			return
		}
		must(t, openAt(t, store, "a").PutFile(t.Context(), localFiles(t, "123456789")[0]))
		for sum, want := range map[string]error{"JfnnlDI7RTiF9RgfG2JNCw==": nil, "AAAAAAAAAAAAAAAAAAAAAA==": ErrChanged} {
			fake.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
				w.Header().Set("Content-MD5", sum)
				return false
			})
			if got := placesOf(t, store).Read(t.Context(), store.Prefix+"/a", io.Discard); !errors.Is(got, want) {
				t.Errorf("with the checksum %s the read gives %v, want %v", sum, got, want)
			}
		}
	})
}

func TestAzuresSchemesNameTheSameBlobs(t *testing.T) {
	for _, location := range []string{"wasbs://logs@freight.blob.core.windows.net/a//b/", "ABFS://logs@freight.dfs.core.windows.net/a/b"} {
		if got, err := Clean(location); got != azureLogs+"/a/b" {
			t.Errorf("%s is %q, %v", location, got, err)
		}
	}
}
