package pgwire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"braid/api"
	"braid/internal/piece"
	"braid/internal/sqltext"
)

// A result is the rows of a query, or for any other statement only its tag.
type result struct {
	tag     string
	columns []piece.Column
	each    func(context.Context, func(row []*string) error) error
	close   func()
}

// listed is a result whose rows are at hand.
func listed(tag string, columns []piece.Column, rows ...[]string) *result {
	return &result{tag: tag, columns: columns, close: func() {}, each: func(_ context.Context, send func([]*string) error) error {
		for _, row := range rows {
			values := make([]*string, len(row))
			for i := range row {
				if row[i] != "" {
					values[i] = &row[i]
				}
			}
			if err := send(values); err != nil {
				return err
			}
		}
		return nil
	}}
}

var (
	beginning  = regexp.MustCompile(`(?i)^(BEGIN|START TRANSACTION)\b`)
	ending     = regexp.MustCompile(`(?i)^(COMMIT|END|ROLLBACK|ABORT)( WORK| TRANSACTION)?$`)
	harmless   = regexp.MustCompile(`(?i)^(SAVEPOINT|RELEASE|ROLLBACK TO)\b`)
	setting    = regexp.MustCompile(`(?i)^SET (?:SESSION |LOCAL )?(TIME ZONE|[\w.]+)(?: ?= ?| TO | )(.+)$`)
	forgetting = regexp.MustCompile(`(?i)^DEALLOCATE "?(\w+)"?$`)
)

func (s *session) query(ctx context.Context, sql string) (*result, error) {
	line := strings.TrimRight(sqltext.OneLine(sql), "; ")
	switch {
	case beginning.MatchString(line):
		s.inTransaction = true
	case ending.MatchString(line):
		s.inTransaction = false
	case strings.EqualFold(line, "DEALLOCATE ALL"):
		clear(s.statements)
	case forgetting.MatchString(line):
		delete(s.statements, forgetting.FindStringSubmatch(line)[1])
	case setting.MatchString(line):
		set := setting.FindStringSubmatch(line)
		if err := s.set(set[1], strings.Trim(set[2], `'"`)); err != nil {
			return nil, err
		}
	case line == "", harmless.MatchString(line):
	default:
		if r, err := s.aboutCatalog(ctx, line); r != nil || err != nil {
			return r, err
		}
		return s.runJob(ctx, sql)
	}
	verb, _, _ := strings.Cut(line, " ")
	return listed(strings.ToUpper(verb), nil), nil
}

// A failure is a job that was accepted and did not finish.
type failure struct{ *api.Job }

func (f failure) Error() string {
	return fmt.Sprintf("job %s is %s: %s", f.Id, f.State.Word(), f.Reason)
}

func (s *session) runJob(ctx context.Context, sql string) (*result, error) {
	job, err := s.client.Run(ctx, &api.SubmitRequest{Sql: sql, AllowPartial: s.allowPartial}, nil)
	if err != nil {
		return nil, err
	}
	if job.State != api.State_FINISHED {
		return nil, failure{job}
	}
	if len(job.Partial) > 0 {
		s.wire.Send(warning("this result is partial: "+job.Shortfalls(), ""))
	}
	for _, text := range job.Warnings {
		s.wire.Send(warning(text, ""))
	}
	out, err := s.client.Output(ctx, job.Id)
	if err != nil {
		return nil, err
	}
	r := &result{columns: api.Columns(out.Columns), close: func() { go s.client.Discard(job) }}
	r.each = func(ctx context.Context, send func([]*string) error) error { return s.readParts(ctx, out, send) }
	return r, nil
}

// readParts holds one part at a time, however large the output.
func (s *session) readParts(ctx context.Context, out *api.Output, send func([]*string) error) error {
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.Dir, "postgres-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	columns := api.Columns(out.Columns)
	for i, c := range columns {
		columns[i].Type = cmp.Or(typeOf(c.Type).readAs, c.Type)
	}
	for i, part := range out.Parts {
		if part.Rows == 0 {
			continue
		}
		path := filepath.Join(dir, fmt.Sprint(i, ".parquet"))
		if err := s.client.SavePart(ctx, out, i, path); err != nil {
			return err
		}
		if err := errors.Join(s.pool.Read(ctx, []string{path}, columns, send), os.Remove(path)); err != nil {
			return err
		}
	}
	return nil
}
