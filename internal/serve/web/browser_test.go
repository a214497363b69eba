package web_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"braid/internal/lab/labtest"
)

// A browser is a real Chromium. Any script error or breach of the page's policy fails the test.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, address string) browser {
	path := labtest.Tool(t, "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.IgnoreCertErrors,
		chromedp.WindowSize(1440, 1000), chromedp.WSURLReadTimeout(labtest.Patience), chromedp.Flag("no-proxy-server", true))
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	console, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range console {
			if err != nil {
				return
			}
			if m.IsException() || m.Source == "security" {
				t.Errorf("the page: %v", m)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		quit()
		<-read
	})
	b := browser{t, ctx}
	b.do(chromedp.Navigate(address))
	return b
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// gives waits until a script's value matches a pattern.
func (b browser) gives(script, pattern string) {
	b.t.Helper()
	labtest.Eventually(b.t, func() error {
		got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
		if err == nil && !regexp.MustCompile(pattern).MatchString(got) {
			err = fmt.Errorf("%s gives %q, want %q", script, got, pattern)
		}
		return err
	})
}

func (b browser) shows(selector, pattern string) {
	b.t.Helper()
	b.gives(fmt.Sprintf("document.querySelector(%q)?.textContent", selector), pattern)
}

func (b browser) has(count int, selector string) {
	b.t.Helper()
	b.gives(fmt.Sprintf("document.querySelectorAll(%q).length", selector), fmt.Sprintf("^%d$", count))
}

// photograph leaves a picture for `go test -artifacts`.
func (b browser) photograph(name string) {
	b.t.Helper()
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), picture, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}
