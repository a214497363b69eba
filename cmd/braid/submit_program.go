package main

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
)

// programFlags make a job of shell commands in place of SQL.
type programFlags struct {
	mapper, combiner, reducer string
	files                     []string
	patience                  time.Duration
}

func addProgramFlags(cmd *cobra.Command) *programFlags {
	f, flags := new(programFlags), cmd.Flags()
	flags.StringVar(&f.mapper, "mapper", "", "a command that reads the table's rows as lines, and writes KEY<tab>VALUE lines")
	flags.StringVar(&f.combiner, "combiner", "", "a command that shrinks sorted lines; it may run any number of times")
	flags.StringVar(&f.reducer, "reducer", "", "a command that reads lines sorted by key, and writes the output's")
	flags.StringArrayVar(&f.files, "file", nil, "a file to put, executable, in the folder where the commands run")
	flags.DurationVar(&f.patience, "hang-after", 10*time.Minute, "fail the job if a command neither reads nor writes for this long")
	cmd.MarkFlagsRequiredTogether("mapper", "reducer")
	return f
}

func (f *programFlags) given() bool {
	return f.mapper != "" || f.combiner != "" || f.reducer != "" || len(f.files) > 0
}

func (f *programFlags) request(job *jobFlags, table string) (*api.SubmitRequest, error) {
	if job.badValue != nil {
		return nil, job.badValue
	}
	if f.mapper == "" || f.reducer == "" {
		return nil, usageError("a program needs --mapper and --reducer; cat passes lines on")
	}
	if len(job.params) > 0 {
		return nil, usageError("--param is for SQL, and a program reads its whole table; submit a query for the rows that it should see, and name that job as the table")
	}
	req := job.request("", "")
	req.Program = &api.Program{Table: table, Mapper: f.mapper, Combiner: f.combiner, Reducer: f.reducer,
		Files: map[string][]byte{}, Patience: durationpb.New(f.patience)}
	for _, path := range f.files {
		if _, twice := req.Program.Files[filepath.Base(path)]; twice {
			return nil, usageError("two files are named %s", filepath.Base(path))
		}
		contents, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		req.Program.Files[filepath.Base(path)] = contents
	}
	return req, nil
}
