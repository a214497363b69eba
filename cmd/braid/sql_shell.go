package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
)

const shellHelp = `End a query with a semicolon. Ctrl-C cancels it.
The arrows move through its lines and on to earlier queries; Alt-Enter adds a line.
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
	earlier := readHistory()
	for {
		statements, err := prompt(earlier)
		if errors.Is(err, io.EOF) {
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
