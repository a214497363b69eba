package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/term"

	"braid/internal/sqltext"
)

const shellHelp = `End a query with a semicolon. Ctrl-C cancels it; the up arrow brings it back.
.tables [TABLE]  list the tables, or describe one
.quit            leave, as Ctrl-D does
`

// shell reads queries from a terminal until it is told to stop.
func (q *querier) shell(ctx context.Context) error {
	if q.requestID != "" {
		return usageError("--request-id names one query, so it cannot be used at the prompt")
	}
	signal.Reset(syscall.SIGTERM)
	fmt.Printf("braid at %s. %s", q.Site(), shellHelp)
	p := newPrompt()
	for {
		statements, err := p.read()
		if errors.Is(err, io.EOF) {
			fmt.Println()
			return nil
		} else if err != nil {
			return err
		}
		if statements[0] == ".quit" {
			return nil
		}
		if err := q.obey(ctx, statements); errors.Is(err, context.Canceled) {
			fmt.Fprintln(os.Stderr, "cancelled")
		} else if err != nil {
			fmt.Fprintln(os.Stderr, message(err))
		}
	}
}

func (q *querier) obey(ctx context.Context, statements []string) (err error) {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	for i := 0; i < len(statements) && err == nil; i++ {
		switch words := strings.Fields(statements[i]); {
		case words[0] == ".tables":
			err = q.showTables(ctx, words[1:])
		case words[0][0] == '.':
			_, err = fmt.Print(shellHelp)
		default:
			err = q.query(ctx, statements[i])
		}
	}
	return err
}

// A prompt gathers lines into statements.
type prompt struct {
	*term.Terminal
	history     *history
	interrupted bool
}

func newPrompt() *prompt {
	p := &prompt{history: readHistory()}
	p.Terminal = term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{keys{p}, os.Stdout}, "")
	p.History = p.history
	return p
}

// keys turns Ctrl-C into Enter, and notes it. The terminal would take it for the end of input.
type keys struct{ *prompt }

func (k keys) Read(p []byte) (int, error) {
	const ctrlC = 3
	n, err := os.Stdin.Read(p[:1]) // no further, so that the note is about this line
	if k.interrupted = bytes.Equal(p[:n], []byte{ctrlC}); k.interrupted {
		p[0] = '\r'
	}
	return n, err
}

// read returns one dot command, or one or more whole statements.
func (p *prompt) read() ([]string, error) {
	fd := int(os.Stdin.Fd())
	cooked, err := term.MakeRaw(fd)
	if err != nil {
		return nil, err
	}
	defer term.Restore(fd, cooked)
	for text := ""; ; {
		if width, height, err := term.GetSize(fd); err == nil && width > 0 {
			_ = p.SetSize(width, height) // it only redraws
		}
		if p.SetPrompt("braid> "); text != "" {
			p.SetPrompt("  ...> ")
		}
		line, err := p.ReadLine()
		if err != nil {
			return nil, err
		}
		text += line + "\n"
		statements, rest := sqltext.Split(text)
		switch command := strings.TrimSpace(text); {
		case p.interrupted, len(statements) == 0 && rest == "":
			text = ""
		case strings.HasPrefix(command, "."):
			return []string{strings.TrimSuffix(command, ";")}, nil
		case rest == "":
			p.history.remember(sqltext.OneLine(text))
			return statements, nil
		}
	}
}

// A history has whole queries, each on one line so that it can be edited as one.
type history struct {
	path  string
	lines []string
}

const historyLength = 1000

func readHistory() *history {
	h := new(history)
	if home, err := os.UserHomeDir(); err == nil {
		h.path = filepath.Join(home, ".braid_history")
	}
	text, _ := os.ReadFile(h.path) // the shell works without it
	h.lines = strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
	return h
}

// Add ignores the single lines that the terminal offers.
func (h *history) Add(string)      {}
func (h *history) Len() int        { return len(h.lines) }
func (h *history) At(i int) string { return h.lines[len(h.lines)-1-i] }

func (h *history) remember(line string) {
	if strings.Contains(line, "\n") { // within a string
		return
	}
	h.lines = append(slices.DeleteFunc(h.lines, func(old string) bool { return old == line }), line)
	h.lines = h.lines[max(0, len(h.lines)-historyLength):]
	_ = os.WriteFile(h.path, []byte(strings.Join(h.lines, "\n")+"\n"), 0o600)
}
