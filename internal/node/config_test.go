package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
)

func TestConfigErrorsNameTheFieldAndTheFix(t *testing.T) {
	const good = "name: a/0\naddress: 10.0.0.1:7400\ndata: d\n"
	for text, want := range map[string]string{
		"name: a\n":                                 "name: \"a\" is not a node's name: write SITE/NAME",
		"name: ../x\n":                              "is not a node's name",
		"address: 10.0.0.1\n":                       "address: \"10.0.0.1\" is not an address: write HOST:PORT",
		"address: 0.0.0.0:7400\n":                   "address: others cannot dial",
		"name: a/0\n":                               "data: missing",
		good + "slot: 4\n":                          "unknown field \"slot\"",
		good + "memory: lots\n":                     "memory: \"lots\" is not a size: write it like 8GiB",
		good + "memory: 8\nslots: 2\n":              "memory: 8 B is too little for 2 slots",
		good + "peers: [{name: b/0}]\n":             "peers[0].address",
		good + "private: true\nwide_address: h:1\n": "wide_address: a private node has none",
	} {
		path := filepath.Join(t.TempDir(), "node.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		c, err := ReadConfig(path)
		if err == nil {
			err = c.Check()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestPreparedNodesCanStart(t *testing.T) {
	cluster, err := Prepare(t.TempDir(), []Member{
		{Node: "a/0", Addr: "127.0.0.1:1", Slots: 2, Memory: 1 << 30},
		{Node: "b/0", Addr: "127.0.0.1:2"},
	})
	if err != nil {
		t.Fatal(err)
	}
	c, err := ReadConfig(cluster.Config("a/0"))
	if err != nil || c.Check() != nil || c.Memory != 1<<30 || c.Data != cluster.Data("a/0") {
		t.Fatalf("got %+v, %v", c, err)
	}
	c.Listen = "127.0.0.1:0"
	m, err := c.startMesh(slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	if sites := m.Sites(); len(sites) != 2 {
		t.Fatalf("it knows the sites %v", sites)
	}
}

func TestADataFolderServesOneNodeInOneFormat(t *testing.T) {
	c := Config{Peer: Peer{Name: "a/0"}, Data: t.TempDir()}
	refused := func(c Config, want string) {
		t.Helper()
		if _, err := c.claimData(); err == nil || !strings.Contains(err.Error(), want) {
			t.Fatalf("got %v, want %q", err, want)
		}
	}
	lock, err := c.claimData()
	if err != nil {
		t.Fatal(err)
	}
	refused(c, "another node is using")
	lock.Close()
	refused(Config{Peer: Peer{Name: "a/1"}, Data: c.Data}, "belongs to a/0")
	if err := os.WriteFile(filepath.Join(c.Data, "label.yaml"), []byte("format: 17\nnode: a/0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	refused(c, "is in format 17, and this braid reads only up to 16")
}

func TestADataFoldersFormatIsNeverGuessed(t *testing.T) {
	c := Config{Peer: Peer{Name: "a/0"}, Data: t.TempDir()}
	if err := os.Mkdir(c.StoreDir(), 0o700); err != nil {
		t.Fatal(err)
	}
	const today, absent, damaged = "format: 16\nnode: a/0\n", "", "form\x00t: 4\nnode"
	for _, test := range []struct{ label, second, refusal string }{
		{absent, absent, "its format is unknown"},
		{damaged, damaged, "its format is unknown"},
		{"format: 2\nnode: a/0\n", absent, "is in format 2, and this braid opens none before 3"},
		{damaged, "format: 17\nnode: a/0\n", "is in format 17"},
		{"format: 4\nnode: a/0\n", absent, ""},
		{"format: 5\nnode: a/0\n", "format: 5\nnode: a/0\n", ""},
		{"format: 9\nnode: a/0\n", absent, ""},
		{"format: 11\nnode: a/0\n", absent, ""},
		{"format: 12\nnode: a/0\n", absent, ""},
		{"format: 13\nnode: a/0\n", absent, ""},
		{"format: 15\nnode: a/0\n", absent, ""},
		{"format: 14\nnode: a/0\n", absent, ""},
		{damaged, today, ""},
		{today, absent, ""},
	} {
		want := []string{test.label, test.second}
		for i, name := range labelFiles {
			if os.Remove(filepath.Join(c.Data, name)); want[i] != absent {
				if err := os.WriteFile(filepath.Join(c.Data, name), []byte(want[i]), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		if err := c.upgradeData(); (err == nil) != (test.refusal == "") || err != nil && !strings.Contains(err.Error(), test.refusal) {
			t.Errorf("%q gave %v", test, err)
		} else if err == nil {
			want = []string{today, today}
		}
		for i, name := range labelFiles {
			if got, _ := os.ReadFile(filepath.Join(c.Data, name)); string(got) != want[i] {
				t.Errorf("%q left %q in %s", test, got, name)
			}
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add("name: a/0\naddress: h:1\ndata: d\nmemory: 8GiB\npeers: [{name: b/0, address: h:2, private: true}]\n")
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "node.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if c, err := ReadConfig(path); err == nil && c.Check() == nil && (c.Slots < 1 || c.Memory < 0 || strings.Contains(string(c.Name), "..")) {
			t.Fatalf("accepted %+v", c)
		}
	})
}

func TestRootLeavesNoFilesInAnotherUsersFolders(t *testing.T) {
	dir := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(dir, 65534, 65534) != nil {
		t.Skip("only root could do the harm")
	}
	c := Config{Peer: Peer{Name: "a/0", Address: "10.0.0.1:7400"}, Identity: dir, Data: dir}
	_, err := Init(filepath.Join(dir, "node.yaml"), c, filepath.Join(dir, "admin.yaml"))
	for _, err := range []error{err, Restore(c, nil)} {
		if left, _ := os.ReadDir(dir); err == nil || !strings.Contains(err.Error(), "runuser -u") || len(left) > 0 {
			t.Errorf("got %v, and the files %v", err, left)
		}
	}
}

func TestAnInitThatFailedCanBeRunAgain(t *testing.T) {
	dir := t.TempDir()
	path, profile, gone := filepath.Join(dir, "node.yaml"), filepath.Join(dir, "admin.yaml"), filepath.Join(dir, "unmounted")
	if err := os.Symlink("nowhere", gone); err != nil {
		t.Fatal(err)
	}
	c := Config{Peer: Peer{Name: "a/0", Address: "10.0.0.1:7400"}, Data: gone}
	if _, err := Init(path, c, profile); err == nil {
		t.Fatal("a cluster was made without a data folder")
	}
	c.Data = filepath.Join(dir, "data")
	if _, err := Init(path, c, profile); err != nil {
		t.Fatal(err)
	}
}

func TestAnInitThatWasCutShortCanBeRunAgain(t *testing.T) {
	dir := t.TempDir()
	path, profile := filepath.Join(dir, "node.yaml"), filepath.Join(t.TempDir(), "admin.yaml")
	c := Config{Peer: Peer{Name: "a/0", Address: "10.0.0.1:7400"}, Data: dir}
	cutShort := func() {
		_, err := Init(path, c, profile)
		if err := errors.Join(err, os.Rename(path, unfinished(path)), os.WriteFile(filepath.Join(dir, pki.TempPrefix+"1"), nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	cutShort()
	cutShort()
	if err := os.Mkdir(c.StoreDir(), 0o700); err != nil {
		t.Fatal(err)
	}
	_, err := Init(path, c, profile)
	if _, lost := pki.LoadAuthority(dir); err == nil || lost != nil {
		t.Errorf("where a node has run, it gave %v, and reading the old key gave %v", err, lost)
	}
}

// Keys have fixed names, so every configuration in a folder has the same ones.
func TestAnInitThatWasCutShortIsNoReasonToDeleteALaterNodesKeys(t *testing.T) {
	dir := t.TempDir()
	first, second := filepath.Join(dir, "node.yaml"), filepath.Join(dir, "second.yaml")
	node := func() Config { return Config{Peer: Peer{Name: "a/0", Address: "127.0.0.1:1"}, Data: t.TempDir()} }
	err := node().Write(filepath.Join(dir, "node.yaml.unfinished")) // and it got no further
	_, also := Init(second, node(), filepath.Join(dir, "admin.yaml"))
	if err != nil || also != nil {
		t.Fatal(err, also)
	}
	_, err = Init(first, node(), filepath.Join(dir, "trial.yaml"))
	if err == nil || !strings.Contains(err.Error(), ownFolder) {
		t.Errorf("in a folder with another cluster's keys, it gave %v", err)
	}
}

func TestSettingUpANodeOverwritesNoKey(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	node := func(name piece.Node) Config {
		return Config{Peer: Peer{Name: name, Address: "127.0.0.1:1"}, Data: t.TempDir()}
	}
	own, err := Init(filepath.Join(dir, "node.yaml"), node("a/0"), filepath.Join(dir, "admin.yaml"))
	foreign, also := Init(filepath.Join(elsewhere, "node.yaml"), node("a/0"), filepath.Join(elsewhere, "admin.yaml"))
	if err != nil || also != nil {
		t.Fatal(err, also)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	second := filepath.Join(dir, "second.yaml")
	_, err = Init(second, node("t/0"), filepath.Join(dir, "trial.yaml"))
	for i, err := range []error{err, Join(ctx, second, node("a/1"), "127.0.0.1:1", own), Join(ctx, second, node("a/0"), "127.0.0.1:1", foreign)} {
		if err == nil || !strings.Contains(err.Error(), ownFolder) {
			t.Errorf("try %d gave %v", i, err)
		}
	}
	if identity, err := pki.LoadIdentity(dir); err != nil || identity.Node() != "a/0" {
		t.Errorf("the first node's keys are gone: %v", err)
	}
}

func TestAFolderWithOtherThingsInItIsNotTakenOver(t *testing.T) {
	dir := t.TempDir()
	c := Config{Peer: Peer{Name: "a/0", Address: "127.0.0.1:1"}, Data: t.TempDir()}
	if err := os.MkdirAll(filepath.Join(c.TempDir(), "thesis"), 0o700); err != nil {
		t.Fatal(err)
	}
	_, atInit := Init(filepath.Join(dir, "node.yaml"), c, filepath.Join(dir, "admin.yaml"))
	_, atStart := c.claimData()
	for _, err := range []error{atInit, atStart} {
		if err == nil || !strings.Contains(err.Error(), "name another folder") {
			t.Errorf("got %v", err)
		}
	}
}
