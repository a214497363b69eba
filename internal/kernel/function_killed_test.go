package kernel

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

var killedOnce = Define("killedOnce", func(_ *Database, mark string) (string, error) {
	if os.Mkdir(mark, 0o700) == nil {
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
		time.Sleep(time.Hour)
	}
	return "done", nil
})

func TestACallOutlivesOneKilledChild(t *testing.T) {
	t.Parallel()
	p := NewPool(Config{Dir: t.TempDir()})
	defer p.Close()
	if got, err := killedOnce.Call(t.Context(), p, filepath.Join(t.TempDir(), "killed")); got != "done" || !p.LostChild() {
		t.Errorf("got %q and %v", got, err)
	}
}
