package store

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"braid/internal/base/piece"
)

// BenchmarkOpen restarts one of Hamburg's 400 nodes after ninety nights of 256 MB splits. Most of its owners have one file here.
func BenchmarkOpen(b *testing.B) {
	const files, owners = 21_000, 18_000
	dir := b.TempDir()
	for i := range files {
		content := fmt.Append(nil, i)
		folder := filepath.Join(dir, keptDir, fmt.Sprint("load-", i%owners))
		if os.MkdirAll(folder, 0o700) != nil || os.WriteFile(filepath.Join(folder, piece.Hash(sha256.Sum256(content)).String()), content, 0o600) != nil {
			b.Fatal("cannot write", folder)
		}
	}
	for b.Loop() {
		if s, err := Open(dir); err != nil || len(s.files) != files {
			b.Fatal(err)
		}
	}
}
