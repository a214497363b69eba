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

	"braid/internal/base/ctxtime"
	"braid/internal/mesh"
)

// A patient is a node whose disk does what a test says.
type patient struct {
	mu     sync.Mutex
	allAil bool
	needed func() bool // nil if it never is
	aside  string
}

func (p *patient) SetAiling(bool)              {}
func (p *patient) AllAil(context.Context) bool { return p.allAil }

func (p *patient) CanBeSpared(context.Context) bool {
	return !p.allAil && (p.needed == nil || !p.needed())
}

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

func TestANodeStandsAsideForASlowDiskUnlessItIsOnlyBusyOrAllAreSlow(t *testing.T) {
	for name, c := range map[string]struct {
		allAil, busy bool
		// It must stand aside for between least and most of an hour's seconds, and serve without a break for the longest.
		least, most, longest int
	}{
		"a slow disk":            {least: 3550, most: 3575},
		"every disk is slow":     {allAil: true},
		"its own tasks are slow": {busy: true, least: 1, most: 60, longest: 1500},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &patient{allAil: c.allAil}
			go DiskWatch{node: p, probe: func() error {
				if !c.busy || p.after(0) == "" {
					ctxtime.Sleep(t.Context(), 4500*time.Millisecond)
				}
				return nil
			}}.Run(t.Context())
			aside, served, longest := 0, 0, 0
			time.Sleep(time.Second / 2) // so as to look between its beats
			for range 3600 {
				if served++; p.after(time.Second) != "" {
					aside, served = aside+1, 0
				}
				longest = max(longest, served)
			}
			if aside < c.least || aside > c.most || longest < c.longest {
				t.Errorf("%s: it stood aside for %d s, and served for %d s on end", name, aside, longest)
			}
		})
	}
}

// Each time that the node leaves, it ends its tasks and breaks its connections.
func TestASlowNodeThatIsNeededOffAndOnDoesNotFlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(patient)
		p.needed = func() bool { return p.after(0) != "" } // as when a job reads a last copy, which is missed only while it is away
		go DiskWatch{node: p, probe: func() error { ctxtime.Sleep(t.Context(), 4500*time.Millisecond); return nil }}.Run(t.Context())
		time.Sleep(time.Second / 2)
		left, aside, was := 0, 0, false
		for range 3600 {
			is := p.after(time.Second) != ""
			if is {
				aside++
			}
			if is && !was {
				left++
			}
			was = is
		}
		if left == 0 || left > 4 || aside > 60 {
			t.Errorf("in an hour it left %d times, for %d s in all", left, aside)
		}
	})
}
