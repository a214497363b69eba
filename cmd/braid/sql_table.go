package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unicode"

	"charm.land/lipgloss/v2"
	"charm.land/lipgloss/v2/table"
	"golang.org/x/term"

	"braid/internal/base/lazy"
)

var (
	numericType = lazy.Regexp(`^(U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|FLOAT|DOUBLE|DECIMAL\([\d,]+\))$`)
	errEnough   = errors.New("enough rows")
)

// printTable prints the first rows of an output in a box that fits the screen.
func printTable(ctx context.Context, d *download, maxRows int, rows int64, origin string) error {
	box := table.New().Wrap(false).StyleFunc(func(_, column int) lipgloss.Style {
		style := lipgloss.NewStyle().Padding(0, 1)
		if numericType.MatchString(d.columns[column].Type) {
			return style.Align(lipgloss.Right)
		}
		return style
	})
	var header []string
	for _, c := range d.columns {
		header = append(header, cell(&c.Name))
	}
	box.Headers(header...)
	shown := 0
	err := d.pool.Read(ctx, d.Parts, d.columns, func(row []*string) error {
		if shown == maxRows {
			return errEnough
		}
		var cells []string
		for _, value := range row {
			cells = append(cells, cell(value))
		}
		box.Row(cells...)
		shown++
		return nil
	})
	if err != nil && !errors.Is(err, errEnough) {
		return err
	}
	if width, _, err := term.GetSize(int(os.Stdout.Fd())); err == nil && width > 0 && lipgloss.Width(box.String()) > width {
		box.Width(width)
	}
	footer := count(rows, "row")
	if int64(shown) < rows {
		footer += fmt.Sprintf(" (the first %d shown; see --max-rows)", shown)
	}
	_, err = fmt.Printf("%s\n%s; %s\n", box, footer, origin)
	return err
}

// cell is a value that cannot break the box or drive the terminal.
func cell(value *string) string {
	switch {
	case value == nil:
		return "NULL"
	case strings.ContainsFunc(*value, unicode.IsControl):
		return strconv.QuoteToGraphic(*value)
	}
	return *value
}
