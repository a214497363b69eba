package crash

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
)

// A Bug is a way for code to go wrong on one input, every time and on every node.
// Tests plant them to show that the harm stays with the job that has that input.
type Bug string

// Go can recover only from the first of these.
const (
	Panic         Bug = "panic"
	StackOverflow Bug = "stack-overflow"
	EndlessLoop   Bug = "endless-loop"
	MemoryLeak    Bug = "memory-leak"
)

var bugs = []struct {
	Bug
	act func()
}{
	{Panic, func() { panic("a planted bug") }},
	{StackOverflow, func() {
		debug.SetMaxStack(16 << 20) // the default would take a gigabyte of a test's memory
		recurse(1)
	}},
	{EndlessLoop, func() {
		for n := uint64(1); n != 0; n++ {
		}
	}},
	{MemoryLeak, func() {
		for kept := [][]byte{nil}; len(kept) > 0; {
			kept = append(kept, bytes.Repeat([]byte{1}, 1<<20))
		}
	}},
}

func recurse(depth uint64) byte {
	var frame [4096]byte
	if depth != 0 {
		frame[depth%4096] = recurse(depth + 1)
	}
	return frame[depth%2]
}

// Plant puts the bug at a place, for every input that contains the trigger.
func (b Bug) Plant(dir, place, trigger string) error {
	return os.WriteFile(b.file(dir, place), []byte(trigger), 0o600)
}

// Remove takes the bug out again.
func (b Bug) Remove(dir, place string) error { return os.Remove(b.file(dir, place)) }

// Struck reports whether a process has met the bug.
func (b Bug) Struck(dir, place string, pid int) bool {
	return exists(fmt.Sprint(b.file(dir, place), ".", pid))
}

func (b Bug) file(dir, place string) string { return filepath.Join(dir, place+"."+string(b)) }

// Misbehave marks a place where a bug can be planted.
func Misbehave[T string | []byte](place string, input T) {
	if dir == "" {
		return
	}
	for _, bug := range bugs {
		if trigger, _ := os.ReadFile(bug.file(dir, place)); len(trigger) > 0 && bytes.Contains([]byte(input), trigger) {
			_ = os.WriteFile(fmt.Sprint(bug.file(dir, place), ".", os.Getpid()), nil, 0o600)
			bug.act()
		}
	}
}
