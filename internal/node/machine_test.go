package node

import (
	"path/filepath"
	"testing"

	"braid/internal/base/host"
)

func TestDefaultsFitTheMemoryLimit(t *testing.T) {
	const MiB, GiB = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		cores      int
		limit      Bytes
		given      Config
		wantSlots  int
		wantMemory Bytes
	}{
		"the machine that the manual advises": {8, 24 * GiB, Config{}, 8, 16 * GiB},
		"a small pod on a large host":         {64, 16 * GiB, Config{}, 6, 12 * GiB},
		"the node keeps 3 GiB":                {8, 8 * GiB, Config{}, 2, 4 * GiB},
		"too small for a whole slot":          {2, 1 * GiB, Config{}, 1, 512 * MiB},
		"given slots share what there is":     {8, 16 * GiB, Config{Slots: 8}, 8, 12 * GiB},
		"given slots take no more than usual": {8, 64 * GiB, Config{Slots: 2}, 2, 4 * GiB},
		"given slots are too many":            {64, 16 * GiB, Config{Slots: 64}, 24, 12 * GiB},
		"given memory is shared by the cores": {8, 16 * GiB, Config{Memory: 8 * GiB}, 8, 8 * GiB},
		"given memory is too little for them": {64, 16 * GiB, Config{Memory: 4 * GiB}, 8, 4 * GiB},
		"both are given, and are obeyed":      {2, 1 * GiB, Config{Slots: 16, Memory: 2 * GiB}, 16, 2 * GiB},
	} {
		got := c.given
		if got.fit(c.cores, c.limit); got.Slots != c.wantSlots || got.Memory != c.wantMemory {
			t.Errorf("%s: got %d slots in %d MiB, want %d in %d", name, got.Slots, got.Memory/MiB, c.wantSlots, c.wantMemory/MiB)
		}
	}
}

// The file must keep no default, since a node may start under another limit than `braid init` ran under.
func TestDefaultMemoryIsWorkedOutAtEachStart(t *testing.T) {
	dir := t.TempDir()
	path, given := filepath.Join(dir, "node.yaml"), Config{Peer: Peer{Name: "a/0", Address: "127.0.0.1:1"}, Data: dir + "/data", Slots: 1 << 20}
	if _, err := Init(path, given, dir+"/admin.yaml"); err != nil {
		t.Fatal(err)
	}
	c, err := ReadConfig(path)
	if err != nil || c.Memory != 0 || c.Slots != given.Slots {
		t.Fatalf("the file has %d slots and %d bytes: %v", c.Slots, c.Memory, err)
	}
	limit, _ := host.Memory()
	if err := c.Check(); err != nil || c.Memory <= 0 || c.Memory > Bytes(limit) || c.Slots >= given.Slots {
		t.Fatalf("under a limit of %d it has %d slots and %d bytes: %v", limit, c.Slots, c.Memory, err)
	}
	if m := c.inspectMachine(given.Slots); m.Overcommitted() {
		t.Errorf("the doctor would name a node with the default: %+v", m)
	}
	c.Memory = Bytes(2 * limit)
	if m := c.inspectMachine(c.Slots); !m.Overcommitted() {
		t.Errorf("the doctor would not name a node with twice its limit: %+v", m)
	}
}
