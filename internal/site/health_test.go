package site

import (
	"context"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"braid/internal/mesh"
)

// A patient is a node whose disk does what a test says.
type patient struct {
	mu     sync.Mutex
	allAil bool
	aside  string
}

func (p *patient) SetAiling(bool)              {}
func (p *patient) AllAil(context.Context) bool { return p.allAil }

func (p *patient) StandAside(_ mesh.Trouble, why string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.aside = why
}

func (p *patient) after(d time.Duration) string {
	time.Sleep(d)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.aside
}

func TestANodeStandsAsideWhileItsDiskFailsOrHangsAndLaterIfAllDo(t *testing.T) {
	for _, c := range []struct {
		hangs, allAil bool
		stays, leaves time.Duration
		why           string
	}{
		{false, false, 5 * time.Second, 10 * time.Second, "read-only"},
		{true, false, 15 * time.Second, 25 * time.Second, "not finished a write"},
		{true, true, 55 * time.Second, 65 * time.Second, "not finished a write"},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, mended := &patient{allAil: c.allAil}, make(chan struct{})
			go DiskWatch{node: p, probe: func() error {
				if c.hangs {
					<-mended
				}
				select {
				case <-mended:
					return nil
				default:
					return syscall.EROFS
				}
			}}.Run(t.Context())
			early, late := p.after(c.stays), p.after(c.leaves-c.stays)
			close(mended)
			if well := p.after(3 * time.Second); early != "" || !strings.Contains(late, c.why) || well != "" {
				t.Errorf("%+v: it stood aside since %q, then %q, and once mended %q", c, early, late, well)
			}
		})
	}
}

func TestAFullDiskPassesTheProbeAndAMissingOneDoesNot(t *testing.T) {
	if err := probeDisk("/dev/full"); err != nil {
		t.Errorf("a full disk: %v", err)
	}
	if probeDisk(filepath.Join(t.TempDir(), "unmounted", probeFile)) == nil {
		t.Error("a missing folder passed")
	}
}
