package mesh

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
)

func TestPeersThatCannotBeReadAreNotForgotten(t *testing.T) {
	m := &Mesh{log: slog.Default(), config: Config{PeersFile: t.TempDir()}}
	if _, err := m.recallPeers(); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("got %v", err)
	}
}

// The limit is the whole process's, so this test is not parallel.
func TestStrangersCannotTakeAllOfANodesDescriptors(t *testing.T) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	lowered := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 4096, Max: usual.Max})
	capacity := withinOpenFiles(maxHandshakes)
	if err := errors.Join(lowered, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)); err != nil || capacity != 1024 {
		t.Errorf("handshakes may take %d of 4096 descriptors (%v)", capacity, err)
	}
}
