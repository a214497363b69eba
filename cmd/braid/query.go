package main

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/lazy"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// jobFlags are how a job is to be run.
type jobFlags struct {
	name, requestID, placement string
	timeZone                   string
	searchPath                 []string
	priority                   int32
	deadline                   time.Duration
	retry                      bool
	limits                     piece.Limits
	allowPartial, anyDates     bool
	params
	// date is the one of a backfill that these flags are for.
	date string
	// badValue is why a flag's value could not be read. Every job is refused for it.
	badValue error
}

func addJobFlags(cmd *cobra.Command) *jobFlags {
	f, flags := new(jobFlags), cmd.Flags()
	flags.StringVar(&f.name, "name", "", "the name of the job and of its output")
	flags.Int32Var(&f.priority, "priority", 0, "higher goes first, and pauses lower jobs' tasks; users of one priority share equally")
	flags.DurationVar(&f.deadline, "deadline", 0, "when the job is due, such as 6h; it goes before later ones, and stops waiting for late sites then, in place of after 6h")
	flags.StringVar(&f.placement, "placement", "", "how reducers are chosen: priced (the default, and fastest), cheapest (in egress, within the deadline), matching, single or hash")
	flags.StringVar(&f.requestID, "request-id", "", "the same submission with the same id gives the first one's job")
	flags.StringVar(&f.timeZone, "time-zone", "", "the zone in which the SQL computes, such as Europe/Berlin (default UTC)")
	flags.StringSliceVar(&f.searchPath, "search-path", nil, "the schemas in which to look for names, before public")
	addLimitFlags(flags, &f.limits)
	addPartialFlag(flags, &f.allowPartial)
	f.params.addFlag(cmd)
	cmd.SetFlagErrorFunc(f.refuseForBadValue)
	return f
}

// refuseForBadValue runs the verb all the same, so that the names of its jobs do not go on giving last night's rows.
// It does not if a flag is unknown, for that may be a mistyped --profile or --name, and another's output would be lost.
func (f *jobFlags) refuseForBadValue(cmd *cobra.Command, why error) error {
	_, line, _ := cmd.Root().Find(os.Args[1:]) // it has been found once
	unparsed := cmd.Flags().ParseAll(line, func(flag *pflag.Flag, value string) error {
		// After an unset variable, --deadline --profile=x takes one flag for another's value.
		if err := cmd.Flags().Set(flag.Name, value); flag.Name == "help" || err != nil && strings.HasPrefix(value, "--") {
			return why
		}
		return nil
	})
	if args := cmd.Flags().Args(); unparsed == nil && cmd.ValidateArgs(args) == nil && (len(args) > 0 || f.name != "" && !isTerminal(os.Stdin)) {
		f.badValue = why
		_ = cmd.RunE(cmd, args) // it can only repeat the error
	}
	return why
}

// bind gives the SQL its parameters' values. No query is submitted or explained without it.
func (f *jobFlags) bind(sql string) (string, error) {
	if f.badValue != nil {
		return "", f.badValue
	}
	return f.params.bind(sql)
}

// request is the job for a query, whose name is used unless a flag gave one.
func (f *jobFlags) request(sql, name string) *api.SubmitRequest {
	req := &api.SubmitRequest{Sql: sql, Name: cmp.Or(f.name, name), RequestId: f.requestID, Priority: f.priority, Placement: f.placement}
	req.Limits = api.LimitsOf(f.limits)
	req.AllowPartial, req.TimeZone, req.SearchPath = f.allowPartial, f.timeZone, f.searchPath
	req.Params, req.AnyDates = f.params.asText(), f.anyDates
	if f.deadline != 0 {
		req.Deadline = durationpb.New(f.deadline)
	}
	return req
}

// setting is a line such as "-- priority: 10" in a job's SQL.
var setting = lazy.Regexp(`(?m)^--\s*(priority|deadline|max-(?:scratch|spill|output|time)):\s*(\S+)\s*$`)

// read makes the job for an argument. Its own settings come before the flags.
func (f *jobFlags) read(arg string) (*api.SubmitRequest, error) {
	sql, name, err := readQuery(arg)
	if err != nil {
		return nil, err
	}
	return f.withParams(sql, name)
}

// withParams is withSettings for SQL that may have parameters.
func (f *jobFlags) withParams(sql, name string) (*api.SubmitRequest, error) {
	sql, err := f.bind(sql)
	if err != nil {
		return nil, err
	}
	return f.withSettings(sql, name)
}

// refused stands for a job that could not be read.
func (f *jobFlags) refused(name string, why error) *api.SubmitRequest {
	req := f.request("", name)
	req.ClientRefusal = why.Error()
	return req
}

// withSettings is request for SQL that may have lines of settings.
func (f *jobFlags) withSettings(sql, name string) (*api.SubmitRequest, error) {
	own := *f
	settings := pflag.NewFlagSet(name, pflag.ContinueOnError)
	settings.Int32Var(&own.priority, "priority", f.priority, "")
	settings.DurationVar(&own.deadline, "deadline", f.deadline, "")
	addLimitFlags(settings, &own.limits)
	for _, line := range setting.FindAllStringSubmatch(sql, -1) {
		if settings.Set(line[1], line[2]) != nil {
			return nil, usageError("%q is not a %s; write it as in `braid submit --help`", line[2], line[1])
		}
	}
	return own.request(sql, name), nil
}

// params are the values of $name in SQL, as name=value.
type params []string

func (p *params) addFlag(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar((*[]string)(p), "param", nil, "give $NAME in the SQL a value, as NAME=VALUE: a number, or text if it is not one or is in single quotes")
}

// asText leaves out bytes that are not UTF-8, which no request can carry.
func (p params) asText() (pairs []string) {
	for _, pair := range p {
		pairs = append(pairs, strings.ToValidUTF8(pair, ""))
	}
	return pairs
}

func (p params) bind(sql string) (string, error) {
	values := map[string]string{}
	for _, pair := range p {
		name, value, ok := strings.Cut(pair, "=")
		if !ok {
			return "", usageError("--param %s lacks a value; write NAME=VALUE", pair)
		}
		if dateRange.MatchString(pair) {
			return "", usageError("only `braid submit` takes a range of dates; if %s is meant as text, put it in single quotes", value)
		}
		if was, twice := values[name]; twice && was != value {
			return "", usageError("--param %s is given twice, as %s and as %s; give it once", name, was, value)
		}
		values[name] = value
	}
	sql, err := sqltext.BindText(sql, values)
	if err != nil {
		return "", usageError("%v", err)
	}
	return sql, nil
}

// jobNameOf gives the name of the job in a .sql file, and false for any other file.
func jobNameOf(path string) (name string, ok bool) {
	extension := filepath.Ext(path)
	return strings.TrimSuffix(filepath.Base(path), extension), strings.EqualFold(extension, ".sql")
}

// readQuery reads an argument that is SQL, a file of it, or - for standard
// input. Only a file has a name.
func readQuery(arg string) (sql, name string, err error) {
	var text []byte
	name, isFile := jobNameOf(arg)
	switch {
	case arg == "-":
		text, err = io.ReadAll(os.Stdin)
	case isFile:
		text, err = os.ReadFile(arg)
		return string(text), name, err
	case !isQuery(arg):
		err = usageError("%s is neither a query nor a .sql file; only `braid submit` takes a folder, which must exist", arg)
	default:
		text = []byte(arg)
	}
	return string(text), "", err
}

// oneWord is a name or a path. SQL has spaces or brackets.
var oneWord = lazy.Regexp(`^[\pL\pN_.=+@/~-]+$`)

// isQuery reports whether an argument is one that readQuery takes.
func isQuery(arg string) bool {
	_, isFile := jobNameOf(arg)
	return arg == "-" || isFile || !oneWord.MatchString(arg)
}
