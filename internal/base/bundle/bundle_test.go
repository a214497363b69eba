package bundle

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pack(t *testing.T, files fstest.MapFS) (chunks [][]byte) {
	dir := t.TempDir()
	w := NewWriter(func(chunk []byte) error { chunks = append(chunks, chunk); return nil })
	check(t, errors.Join(os.CopyFS(dir, files), w.Add(Packages, filepath.Join(dir, "p")), w.Add(Files+"/model", filepath.Join(dir, "model"))))
	return chunks
}

func unpack(dir string, chunks ...[]byte) error {
	return Unpack(dir, len(chunks), func(i int) ([]byte, error) { return chunks[i], nil })
}

func TestANewModelLeavesThePackagesChunksAsTheyWere(t *testing.T) {
	large := bytes.Repeat([]byte("library "), ChunkSize/8+1)
	files := fstest.MapFS{"p/a/b.so": {Data: large, Mode: 0o700}, "p/c.py": {Data: []byte("c")}, "model": {Data: []byte("old")}}
	before := pack(t, files)
	files["model"].Data = []byte("new")
	after := pack(t, files)
	if len(after) != 3 || !bytes.Equal(before[0], after[0]) || !bytes.Equal(before[1], after[1]) || bytes.Equal(before[2], after[2]) {
		t.Fatalf("got %d chunks and then %d, and not just a new last one", len(before), len(after))
	}
	dir := t.TempDir()
	check(t, unpack(dir, after...))
	for name, want := range map[string]*fstest.MapFile{"packages/a/b.so": {Data: large, Mode: 0o755}, "files/model": {Data: []byte("new"), Mode: 0o644}} {
		data, err := os.ReadFile(filepath.Join(dir, name))
		check(t, err)
		if info, _ := os.Stat(filepath.Join(dir, name)); !bytes.Equal(data, want.Data) || info.Mode() != want.Mode {
			t.Errorf("%s has %d bytes and the mode %v", name, len(data), info.Mode())
		}
	}
}

func TestAnArchiveThatNoWriterMakesIsRefused(t *testing.T) {
	encoder, _ := zstd.NewWriter(nil)
	archive := func(headers ...tar.Header) []byte {
		var b bytes.Buffer
		w := tar.NewWriter(&b)
		for _, header := range headers {
			check(t, w.WriteHeader(&header))
		}
		return encoder.EncodeAll(b.Bytes(), nil)
	}
	for name, chunk := range map[string][]byte{
		"a path that leads out": archive(tar.Header{Name: "files/../../out"}),
		"a link":                archive(tar.Header{Name: "files/link", Typeflag: tar.TypeSymlink, Linkname: ".."}),
		"a name twice":          archive(tar.Header{Name: "files/a"}, tar.Header{Name: "files/a"}),
		"a file that is cut":    archive(tar.Header{Name: "files/a", Size: 1}),
		"too large a chunk":     encoder.EncodeAll(make([]byte, ChunkSize+1), nil),
		"no archive":            []byte("PAR1"),
	} {
		if err := unpack(t.TempDir(), chunk); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
