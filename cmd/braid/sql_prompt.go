package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"charm.land/bubbles/v2/textarea"
	tea "charm.land/bubbletea/v2"

	"braid/internal/base/sqltext"
)

const (
	firstPrompt   = "braid> "
	laterPrompt   = "  ...> "
	historyLength = 1000
	mostRows      = 10_000
)

// prompt waits for one dot command, or one or more whole statements.
func prompt(h *history) ([]string, error) {
	for {
		e := newEditor(h.queries)
		if _, err := tea.NewProgram(e, tea.WithoutSignalHandler()).Run(); err != nil {
			return nil, err
		}
		// The editor clears itself away, since it may have shown only some of the lines.
		text := e.area.Value()
		fmt.Println(firstPrompt + strings.ReplaceAll(text, "\n", "\n"+laterPrompt))
		switch statements, _ := statementsOf(text); {
		case e.endedBy == "ctrl+d":
			return nil, io.EOF
		case e.endedBy != "ctrl+c" && len(statements) > 0:
			h.remember(text)
			return statements, nil
		}
	}
}

// statementsOf reads a dot command or some SQL, and says whether that is complete.
func statementsOf(text string) (statements []string, whole bool) {
	if command := strings.TrimSpace(text); strings.HasPrefix(command, ".") {
		return []string{strings.TrimSuffix(command, ";")}, true
	}
	statements, rest := sqltext.Split(text + "\n")
	return statements, rest == ""
}

// An editor has a whole query at once, over as many lines as that takes.
type editor struct {
	area    textarea.Model
	drafts  []string // the history, and last the new query
	at      int
	endedBy string // a key
}

func newEditor(earlier []string) *editor {
	area := textarea.New()
	area.ShowLineNumbers, area.DynamicHeight, area.MaxWidth, area.MaxContentHeight = false, true, 0, mostRows
	area.SetStyles(textarea.Styles{})
	area.SetVirtualCursor(false)
	area.SetPromptFunc(len(firstPrompt), func(row textarea.PromptInfo) string {
		if row.LineNumber == 0 {
			return firstPrompt
		}
		return laterPrompt
	})
	area.SetHeight(1)
	area.Focus()
	return &editor{area: area, drafts: append(slices.Clone(earlier), ""), at: len(earlier)}
}

func (e *editor) Init() tea.Cmd { return nil }

func (e *editor) Update(msg tea.Msg) (_ tea.Model, next tea.Cmd) {
	if e.endedBy != "" {
		return e, nil
	}
	switch m := msg.(type) {
	case tea.WindowSizeMsg:
		if m.Width > 0 {
			e.area.MaxHeight = max(1, m.Height-1)
			e.area.SetWidth(m.Width)
		}
	case tea.PasteMsg:
		msg = tea.PasteMsg{Content: strings.ReplaceAll(m.Content, "\r\n", "\n")}
	case tea.KeyPressMsg:
		if e.press(m.String()) {
			msg = nil // the area still has to scroll
		}
	}
	if e.area, next = e.area.Update(msg); e.endedBy != "" {
		return e, tea.Quit
	}
	return e, next
}

// press takes the keys that mean more here than in any text.
func (e *editor) press(key string) (taken bool) {
	text, row := e.area.Value(), e.area.LineInfo()
	switch {
	case key == "ctrl+c", key == "ctrl+d" && text == "":
		e.endedBy = key
	case key == "enter", key == "ctrl+j":
		if _, whole := statementsOf(text); !whole {
			e.area.InsertRune('\n')
		} else {
			e.endedBy = key
		}
	case key == "alt+enter":
		e.area.InsertRune('\n')
	case key == "tab":
		e.area.InsertRune('\t')
	case key == "up" && e.area.Line() == 0 && row.RowOffset == 0:
		e.recall(e.at - 1)
	case key == "down" && e.area.Line() == e.area.LineCount()-1 && row.RowOffset == row.Height-1:
		e.recall(e.at + 1)
	default:
		return false
	}
	return true
}

func (e *editor) recall(i int) {
	if i >= 0 && i < len(e.drafts) {
		e.drafts[e.at], e.at = e.area.Value(), i
		e.area.SetValue(e.drafts[i])
	}
}

func (e *editor) View() tea.View {
	if e.endedBy != "" {
		return tea.NewView("")
	}
	view := tea.NewView(e.area.View())
	view.Cursor = e.area.Cursor()
	return view
}

// A history has whole queries. Its file has each on one line, quoted.
type history struct {
	path    string
	queries []string
}

func readHistory() *history {
	h := new(history)
	if home, err := os.UserHomeDir(); err == nil {
		h.path = filepath.Join(home, ".braid_history")
	}
	text, _ := os.ReadFile(h.path) // the shell works without it
	for line := range strings.Lines(string(text)) {
		if query, err := strconv.Unquote(strings.TrimSpace(line)); err == nil {
			h.queries = append(h.queries, query)
		}
	}
	return h
}

func (h *history) remember(query string) {
	if query == ".quit" {
		return
	}
	h.queries = append(slices.DeleteFunc(h.queries, func(old string) bool { return old == query }), query)
	h.queries = h.queries[max(0, len(h.queries)-historyLength):]
	var text strings.Builder
	for _, query := range h.queries {
		fmt.Fprintf(&text, "%q\n", query)
	}
	_ = os.WriteFile(h.path, []byte(text.String()), 0o600)
}
