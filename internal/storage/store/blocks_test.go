package store

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"braid/internal/base/piece"
)

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func TestARangeIsCheckedToItsFirstAndLastByte(t *testing.T) {
	const size = leastSummed + 100
	s, rows := open(t, t.TempDir()), noise(1, size)
	read := []piece.ByteRange{{From: size - 8, Before: size}, {From: 3*blockSize - 1, Before: 9*blockSize + 1}, {From: 0, Before: 4}}
	for at, found := range map[int]bool{0: true, 3*blockSize - 1: true, 7 * blockSize: true, 9 * blockSize: true, size - 1: true, blockSize: false, 10 * blockSize: false} {
		h := put(t, s, "load", rows, true)
		loan, _ := s.Borrow(h.Hash)
		must(t, os.WriteFile(loan.Path, []byte(rows[:at]+string([]byte{^rows[at]})+rows[at+1:]), 0o600))
		checked, err := loan.CheckRanges(read, nil)
		if errors.Is(err, ErrCorrupt) != found || found == (len(holds(s)) == 1) || !found && checked != 9*blockSize+100 {
			t.Errorf("with byte %d spoilt, checked %d bytes, kept %d holds, and got %v", at, checked, len(holds(s)), err)
		}
		if err := s.Verify(h.Hash); err == nil {
			t.Errorf("with byte %d spoilt, the whole file is sound", at)
		}
	}
}

func TestACheckOfRangesFailsForACopyThatGrewOrWasReplaced(t *testing.T) {
	s, rows := open(t, t.TempDir()), noise(1, leastSummed)
	h, read := put(t, s, "load", rows, true), []piece.ByteRange{{Before: leastSummed}}
	loan, _ := s.Borrow(h.Hash)
	must(t, os.WriteFile(loan.Path, []byte(rows+"another footer"), 0o600))
	if _, err := loan.CheckRanges(read, nil); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a file that grew: %v", err)
	}
	put(t, s, "load", rows, true)
	if _, err := loan.CheckRanges(read, nil); !errors.Is(err, ErrMissing) {
		t.Errorf("what was read from the bad copy, now that there is a good one: %v", err)
	}
}

func TestAFileWhoseSumsAreGoneIsCheckedWholeOnce(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	s.sums.limit = leastSummed / blockSize
	first, second := put(t, s, "load", noise(1, leastSummed), true), put(t, s, "load", noise(2, leastSummed), true)
	expect := func(when string, h Hold, want ...int64) {
		t.Helper()
		for _, bytes := range want {
			loan, _ := s.Borrow(h.Hash)
			if checked, err := loan.CheckRanges([]piece.ByteRange{{Before: 1}}, nil); err != nil || checked != bytes {
				t.Errorf("%s: checked %d bytes, want %d: %v", when, checked, bytes, err)
			}
		}
	}
	expect("just stored", second, blockSize)
	expect("pushed out by another file", first, leastSummed, blockSize)
	s = open(t, dir)
	expect("after a restart", first, leastSummed, blockSize)
	spoil(t, s, second)
	loan, _ := s.Borrow(second.Hash)
	if _, err := loan.CheckRanges([]piece.ByteRange{{Before: 1}}, nil); !errors.Is(err, ErrCorrupt) {
		t.Errorf("sums were taken from a file that does not match its hash: %v", err)
	}
	if must(t, s.Release("load", nil)); s.sums.count != 0 {
		t.Errorf("%d sums outlive their files", s.sums.count)
	}
}
