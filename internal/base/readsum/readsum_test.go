package readsum

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// verdict shows a check the right bytes, in pieces of any length.
func verdict(random *rand.Rand, log *Log, path string, right []byte) error {
	check, at := log.Check(path, int64(len(right))), 0
	for some := range slices.Chunk(right, 1+random.IntN(3000)) {
		at += ok(check.WriteAt(some, int64(at)))
	}
	return check.Err()
}

func TestACheckFailsJustIfSomeReadHadTheWrongByte(t *testing.T) {
	path, failed := filepath.Join(t.TempDir(), "file"), 0
	for seed := range uint64(500) {
		random, right := rand.New(rand.NewPCG(seed, 0)), make([]byte, 20_000)
		for i := range right {
			right[i] = byte(random.Int())
		}
		wrong, bad := slices.Clone(right), random.IntN(len(right))
		wrong[bad] ^= 1
		ok(0, os.WriteFile(path, wrong, 0o600))
		log := NewLog(path)
		file, end, gotBad := ok(log.Open(path)), 0, false
		for range 6 { // they overlap, follow each other, and pass the end
			at := []int{end, random.IntN(len(right))}[random.IntN(2)]
			n, _ := file.ReadAt(make([]byte, random.IntN(6000)), int64(at))
			end, gotBad = at+n, gotBad || at <= bad && bad < at+n
		}
		file.Close()
		if err := verdict(random, log, path, right); errors.Is(err, ErrGarbled) != gotBad {
			t.Fatalf("seed %d: that a read had the wrong byte is %v, and the check gave %v", seed, gotBad, err)
		} else if gotBad {
			failed++
		}
	}
	if failed < 100 || failed > 400 {
		t.Errorf("%d of 500 checks failed, so one outcome was hardly tried", failed)
	}
}

func TestACheckFailsIfTheFileSeemedShorterOrSomeBytesWereNotShown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	ok(0, os.WriteFile(path, []byte("1\n2\n"), 0o600))
	log := NewLog(path)
	file := ok(log.Open(path))
	defer file.Close()
	ok(file.Read(make([]byte, 10)))
	if verdict(rand.New(rand.NewPCG(0, 0)), log, path, []byte("1\n2\n3\n")) == nil {
		t.Error("a reader that missed the last line passed")
	}
	check := log.Check(path, 4)
	if ok(check.WriteAt([]byte("1\n"), 0)); check.Err() == nil {
		t.Error("a read passed, though half of its bytes were never compared")
	}
}
