package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"braid/client"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
	"braid/internal/source/origin"
)

const loadHelp = `Add Parquet, Avro, CSV or JSON files (text also compressed) to a table, at the
profile's site. The rows stay at that site, on three of its nodes. Folders named
column=value are partitions. CSV files have a header line. Names that begin with
. or _ are passed over, and so are those that --exclude matches. If a name does
not say its file's format, as app.log does not, give it with --format.

A load is all or nothing, except that a bad file keeps only its own partition out
of a table that exists. Repeating a load adds only the files that are new. A
file that may be one that the table has (moved, copied, corrected, grown, or read
with other options) is refused, until --skip-loaded, --append or --replace says
what it is. Equal files within one load all count.

If no third node is up with free space, a load makes two copies, and the site
adds the third later.

--follow keeps running, and loads each new file of the folders and each new line of
their text files once, through restarts and log rotation. See docs/loading.md.

If a load is interrupted, run the same command again, on the same machine: it
converts only what was not stored yet. Files in a folder that the site's nodes
share, and that the operator has allowed, are converted by those nodes.

A job that needs a date waits while a load into it has failed. Load those files
again, or say with "braid forgo" that they will not come. A file that was mended
where it lies counts only if the same loader loads it, without --append. Each user
of a machine is a loader. Containers and pools of workers that see the same files
should share a name, by --loader or $BRAID_LOADER.

--through TIME says, once the files are in, that this site has delivered every row
from before that time. It needs no files. Jobs that wait for those rows then start.

If the site has lost the splits of an earlier load, loading the same files with
the same options heals it, from any folder.

--replace swaps this site's rows of the files' partitions, or all its rows of a
table without partitions, for the files' rows in one step. Give it every file of
those partitions. "braid revert" brings the old rows back for a day.

The table gains columns that it lacks, and a number's type widens as needed. A
row that does not fit its header, or a value that would be rounded, fails the
load with its file and line. So does a file that shares no column with the table,
or that belongs to a Delta, Iceberg or Hudi table (braid attach reads the first
two). --on-error quarantine sets bad lines aside instead. See docs/files.md.`

// loadVerb has four switches that let a load go on which would be refused. Their gain was not measured.
//
// Three are for files that resemble loaded ones. They are off because braid cannot tell which is meant, and the wrong
// one doubles, omits or deletes rows. Turn on --append if the files hold new rows, --skip-loaded if they were only
// moved or copied, and --replace if they are corrections. See journal/reloading.md.
//
// --drop-unmatched lets a replacement take out files that it has no new version of. It is off because a forgotten file's rows would
// be deleted, so turn it on only when the files given are the whole of their partitions. See journal/matching-replacements.md.
func loadVerb() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load TABLE FILE|FOLDER... [--through TIME] | TABLE --through TIME",
		Short: "Add files to a table, at this site",
		Long:  loadHelp,
		Example: `  braid load scans /var/log/scans/day=2027-01-04
  braid load scans --replace corrected/day=2027-01-04
  braid load scans /var/log/scans/last-batch --through 2027-01-05T00:00
  braid load depots depots.csv --type zip=VARCHAR`,
	}
	through := addThroughFlag(cmd)
	readTypes, readText := typeFlag(cmd), textFlags(cmd)
	workers := cmd.Flags().Int("workers", min(runtime.GOMAXPROCS(0), 8), "how many files to convert at once on this machine; it leaves them to the site's nodes only if those offer as many slots")
	// The comment on loadVerb says why the next four are off.
	appending := cmd.Flags().Bool("append", false, "files that resemble loaded ones hold new rows: add them")
	skipping := cmd.Flags().Bool("skip-loaded", false, "files whose bytes the table has are those very files: pass over them")
	replacing := cmd.Flags().Bool("replace", false, "swap this site's rows of the files' partitions for the files' rows")
	dropping := cmd.Flags().Bool("drop-unmatched", false, "with --replace, let old files go although no new file stands for them")
	loader := cmd.Flags().String("loader", "", "the `name` of the commands that see the same files at the same paths (default: $BRAID_LOADER, or one for this user and machine)")
	follower := addFollowFlags(cmd)
	var badValue, unreadable error
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		unreadable = err
		return refuseUnreadableLoad(cmd, err)
	})
	withSession(cmd, func(ctx context.Context, s *session, args []string) error {
		types, badTypes := readTypes()
		text, badText := readText()
		spec := load.Spec{Table: args[0], Paths: args[1:], Types: types, Append: *appending, SkipLoaded: *skipping, Replace: *replacing, DropUnmatched: *dropping}
		var badLoader error
		spec.Loader, spec.Receipts, badLoader = identifyLoader(*loader)
		if follower.wanted {
			if misuse := cmp.Or(unreadable, badValue, badLoader, badTypes, badText, checkLoad(spec), follower.check()); misuse != nil {
				return exitError{exitUsage, misuse} // this holds no job, since no follower would ever make it good
			}
			spec.Text = text.Options()
			return follower.run(ctx, s, spec, *workers)
		}
		if unreadable != nil {
			return s.refuseGuessedLoad(ctx, spec, args, unreadable)
		}
		if misuse := cmp.Or(badValue, badLoader, badTypes, badText, checkLoad(spec), follower.check(), through.check()); misuse != nil {
			return s.refuseLoad(ctx, spec, misuse)
		}
		spec.Text = text.Options()
		return through.after(ctx, s, spec, func() error { return s.load(ctx, spec, *workers) })
	})
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if !strings.HasPrefix(flag.Value.Type(), "string") { // any text will do for those
			flag.Value = lenientValue{flag.Value, flag.Name, &badValue}
		}
	})
	return cmd
}

// identifyLoader gives the loader's name, and its folder for receipts if it has one. In place of a bad name it gives the
// default, so that the command's failure can still be recorded.
func identifyLoader(flag string) (name, receipts string, misuse error) {
	var folder string
	if cache, err := os.UserCacheDir(); err == nil {
		folder, receipts = filepath.Join(cache, "braid"), filepath.Join(cache, "braid", "loads")
	}
	name = cmp.Or(flag, os.Getenv("BRAID_LOADER"))
	if misuse = tabledb.CheckLoaderName(name); name == "" || misuse != nil {
		name = load.DefaultLoader(folder)
	}
	return name, receipts, misuse
}

// A lenientValue notes a flag's malformed value, so that the rest of the line is still read, and the load can say which files it fails to bring.
type lenientValue struct {
	pflag.Value
	name   string
	misuse *error
}

func (v lenientValue) Set(text string) error {
	before := v.String()
	if err := v.Value.Set(text); err != nil {
		*v.misuse = usageError("invalid value %q for --%s: %v", text, v.name, err)
		return v.Value.Set(before) // the failure left zero, and that much patience is for ever
	}
	return nil
}

func checkLoad(spec load.Spec) error {
	if spec.Replace && spec.SkipLoaded {
		return usageError("--replace and --skip-loaded exclude each other; give one of them")
	}
	if spec.DropUnmatched && !spec.Replace {
		return usageError("--drop-unmatched is for use with --replace")
	}
	if slices.Contains(spec.Paths, "") { // as from a script's unset variable
		return usageError("a path is empty; write . for the current folder")
	}
	if i := slices.IndexFunc(spec.Paths, origin.InStore); i >= 0 {
		return usageError("only local files can be loaded; `braid attach %s %s` reads these where they lie", spec.Table, spec.Paths[i])
	}
	for _, path := range spec.Paths {
		if err := checkScheme("braid load", path); err != nil {
			return usageError("%v", err)
		}
	}
	return nil
}

// refuseLoad fails a command that is wrongly written. Its files are as missing as those of any other that fails.
func (s *session) refuseLoad(ctx context.Context, spec load.Spec, misuse error) error {
	if spec.Paths = slices.DeleteFunc(spec.Paths, func(path string) bool { return path == "" || client.CheckLocal(path) != nil }); len(spec.Paths) == 0 {
		return usageError("%v\nthis command names no local file, so its failure holds no job", misuse)
	}
	return exitError{exitUsage, load.GiveUp(ctx, s.Client, spec, misuse)}
}

// typeFlag adds --type to a verb, and returns what reads it.
func typeFlag(cmd *cobra.Command) func() (map[string]string, error) {
	pairs := cmd.Flags().StringArray("type", nil, "give a column a type, as COLUMN=TYPE, in place of the one inferred")
	return func() (map[string]string, error) {
		types := map[string]string{}
		for _, pair := range *pairs {
			column, spelled, ok := strings.Cut(pair, "=")
			if !ok {
				return nil, usageError("write --type %s as COLUMN=TYPE", pair)
			}
			types[column] = spelled
		}
		return types, nil
	}
}

func (s *session) load(ctx context.Context, spec load.Spec, workers int) error {
	pool := kernel.NewPool(kernel.Config{Slots: workers})
	defer pool.Close()
	var live display
	live.show("looking for new files")
	watch := spec.Progress
	spec.Progress = func(p load.Progress) {
		if watch != nil {
			watch(p)
		}
		live.show(fmt.Sprintf("loading %s %s %s of %s, %s", spec.Table, bar(p.DoneBytes, p.InputBytes), size(p.DoneBytes), size(p.InputBytes), count(p.Rows, "row")))
	}
	done, err := load.Files(ctx, s.Client, pool, spec)
	live.show("")
	if done.HealedFiles > 0 && !s.json {
		fmt.Printf("healed %s of %s at %s, from %s; `braid retry` the jobs that failed for want of them\n", count(done.HealedRows, "lost row"), spec.Table, s.Site(), count(done.HealedFiles, "file"))
	}
	switch {
	case errors.As(err, new(load.Refusal)):
		return exitError{exitRefused, err}
	case err != nil:
		return err
	case s.json:
		return printJSON(done)
	case done.Files+done.HealedFiles == 0 && done.Expired > 0:
		fmt.Printf("nothing to load: %s would expire at once, and the others were loaded into %s before\n", count(done.Expired, "file"), spec.Table)
	case done.Files+done.HealedFiles == 0 && spec.SkipLoaded:
		fmt.Printf("nothing to load: these files were loaded into %s before\n", spec.Table)
	case done.Files+done.HealedFiles == 0 && spec.Replace:
		fmt.Printf("nothing to load: these partitions have just these files at %s already; `braid loads %s` shows what they replaced\n", s.Site(), spec.Table)
	case done.Files+done.HealedFiles == 0:
		fmt.Printf("nothing to load: %s has these files at %s already\n", spec.Table, s.Site())
	default:
		s.tellLoaded(ctx, spec, done)
	}
	if spec.Replace || done.Files == 0 {
		s.tellEmptied(ctx, spec.Table)
	}
	for _, note := range done.Notes {
		fmt.Println(note)
	}
	return nil
}

func (s *session) tellLoaded(ctx context.Context, spec load.Spec, done load.Progress) {
	if done.Files > 0 {
		fmt.Printf("loaded %s from %s into %s at %s (%s, %s)\n", count(done.Rows, "row"), count(done.Files, "file"),
			spec.Table, s.Site(), count(done.Splits, "split"), size(done.Bytes))
	}
	if done.Rejected > 0 {
		fmt.Printf("rejected %s; `braid sql 'FROM rejects.%s'` lists them\n", count(done.Rejected, "line"), spec.Table)
	}
	if done.ResumedFiles > 0 {
		fmt.Printf("resumed an interrupted load, which had stored %d of those files\n", done.ResumedFiles)
	}
	if done.NodeFiles > 0 {
		fmt.Printf("the site's nodes converted %s\n", count(done.NodeFiles, "file"))
	}
	if done.Skipped > 0 {
		fmt.Printf("passed over %s loaded before\n", count(done.Skipped, "file"))
	}
	if done.Appended > 0 && spec.Originals == nil { // a follower has seen its rows come
		fmt.Printf("by --append, took as new %s that the table may have had (`braid drop --table %s --load %s` takes this load out)\n", count(done.Appended, "file"), spec.Table, done.Load)
	}
	if done.ReplacedFiles+done.ReplacedRows > 0 {
		fmt.Printf("replaced %s from %s; for a day, `braid revert %s %s` brings them back\n", count(done.ReplacedRows, "row"), count(done.ReplacedFiles, "file"), spec.Table, done.Load)
		if done.UnmatchedFiles > 0 {
			fmt.Printf("no new file resembles %d of those: if their rows were meant to stay, revert, and replace with all of the partition's files\n", done.UnmatchedFiles)
		}
		s.tellReaders(ctx, spec.Table, done.Load)
	} else if spec.Replace && done.Files > 0 {
		fmt.Printf("replaced nothing: %s had no rows in these partitions\n", s.Site())
	}
}
