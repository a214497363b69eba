package origin

// Spark on Databricks writes straight into a folder, with a transaction's id in each file's name. It first makes _started_ID
// there, and ends with _committed_ID, which lists the files that it added and removed. Files that do not count stay until a
// VACUUM. That deletes old markers too, so a file that no marker speaks of does count.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const startedPrefix, committedPrefix = "_started_", "_committed_"

var (
	commitMarker  = regexp.MustCompile(`^` + committedPrefix + `(vacuum)?\d+$`)
	transactionOf = regexp.MustCompile(`-tid-(\d+)-`)
)

// commits is what the markers of one folder say.
type commits struct {
	folder string // with its final slash
	// read gives ErrChanged or fs.ErrNotExist if there is no such file.
	read           func(name string) ([]byte, error)
	added, removed map[string]bool     // by file
	addedBy        map[string][]string // by marker
	committed      map[string]bool     // by transaction
	unmarked       map[string]bool     // by transaction
	err            error
}

func readCommits(folder string, markers []string, read func(string) ([]byte, error)) *commits {
	c := &commits{folder: folder, read: read, added: map[string]bool{}, removed: map[string]bool{}, addedBy: map[string][]string{}, committed: map[string]bool{}, unmarked: map[string]bool{}}
	for _, marker := range markers {
		var changes struct{ Added, Removed []string }
		text, err := read(folder + marker)
		if err == nil && len(text) == 0 { // it has been made, and not yet written
			continue
		} else if err == nil {
			err = json.Unmarshal(text, &changes)
		}
		if err != nil {
			c.err = fmt.Errorf("%s%s says which files Databricks has committed, but cannot be read (%v); let the write end, or restore that file", folder, marker, err)
			break
		}
		c.committed[strings.TrimPrefix(marker, committedPrefix)], c.addedBy[marker] = true, changes.Added
		for _, name := range changes.Added {
			c.added[name] = true
		}
		for _, name := range changes.Removed {
			c.removed[name] = true
		}
	}
	return c
}

// check fails for a file that Databricks would not read. That is no ErrRefused, since a commit or a VACUUM ends it.
func (c *commits) check(name string) error {
	if c.err != nil {
		return c.err
	} else if c.removed[name] {
		return fmt.Errorf("%s%s was removed by a later Databricks write; run VACUUM on its folder, or delete the file", c.folder, name)
	}
	match := transactionOf.FindStringSubmatch(name)
	if match == nil || c.added[name] || c.unmarked[match[1]] {
		return nil
	}
	if id := match[1]; !c.committed[id] {
		// It is asked for by name, since a listing may have passed its place before the write began.
		if _, err := c.read(c.folder + startedPrefix + id); errors.Is(err, ErrChanged) || errors.Is(err, fs.ErrNotExist) {
			c.unmarked[id] = true
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("%s%s is not committed: Databricks is still writing it, or its task has crashed; let the write end, or run VACUUM on its folder, or delete the file", c.folder, name)
}

// checkWhole fails if the folder lacks a file that a marker has added, and none has removed. A VACUUM may have removed the marker itself.
// A name such as _metadata is hidden from listings, and has no rows.
func (c *commits) checkWhole(marker string, has map[string]bool) error {
	for _, name := range c.addedBy[marker] {
		if c.err == nil && !has[name] && !strings.HasPrefix(name, "_") && !c.removed[name] && !c.removed[marker] {
			return fmt.Errorf("%s%s is missing, though Databricks committed it; let the folder's copy end, or restore the file, or delete %s if its rows are not wanted", c.folder, name, marker)
		}
	}
	return c.err
}

// A CommitGuard refuses local files that are uncommitted or removed, and markers whose files are missing. It reads each folder's markers once.
type CommitGuard struct {
	byFolder map[string]*commits
	listings map[string]map[string]bool // of the folders that have markers
}

// Listed takes a folder's markers from the same listing as its files. A later one could show a write as committed of which
// the first had only some files.
func (g *CommitGuard) Listed(folder string, entries []fs.DirEntry) {
	var markers []string
	for _, entry := range entries {
		if commitMarker.MatchString(entry.Name()) && !entry.IsDir() {
			markers = append(markers, entry.Name())
		}
	}
	if g.byFolder == nil {
		g.byFolder, g.listings = map[string]*commits{}, map[string]map[string]bool{}
	}
	if len(markers) > 0 {
		g.listings[folder] = map[string]bool{}
		for _, entry := range entries {
			g.listings[folder][entry.Name()] = true
		}
	}
	g.byFolder[folder] = readCommits(strings.TrimSuffix(folder, "/")+"/", markers, os.ReadFile)
}

// Check is given a file's clean, absolute path.
func (g *CommitGuard) Check(file string) error {
	return g.commitsOf(path.Dir(file)).check(path.Base(file))
}

// CheckHidden is given that of a hidden file, which may be a marker.
func (g *CommitGuard) CheckHidden(file string) error {
	if !commitMarker.MatchString(path.Base(file)) {
		return nil
	}
	c := g.commitsOf(path.Dir(file))
	return c.checkWhole(path.Base(file), g.listings[path.Dir(file)])
}

func (g *CommitGuard) commitsOf(folder string) *commits {
	if g.byFolder[folder] == nil {
		entries, err := os.ReadDir(folder)
		// A file may be named in a folder that its user may not list. Check then asks for its write's marker by name.
		if g.Listed(folder, entries); err != nil && !errors.Is(err, fs.ErrPermission) {
			g.byFolder[folder].err = err
		}
	}
	return g.byFolder[folder]
}

// listCommitted is a place's list, which fails if a file is uncommitted, removed or missing.
func listCommitted(ctx context.Context, from place, location string, hidden func(string) bool, except exceptions) (files []File, err error) {
	const foldersAtOnce = 16 // each takes a request or more, and a table may have thousands
	all, err := from.list(ctx, location, func(name string) bool { return hidden(name) && !commitMarker.MatchString(name) }, except)
	if err != nil {
		return nil, err
	}
	markers, names := map[string][]string{}, map[string][]string{}
	for _, f := range all {
		if folder, name := path.Split(f.Name); commitMarker.MatchString(name) {
			markers[folder] = append(markers[folder], name)
			if names[folder] == nil { // a folder is checked even if it has no other file
				names[folder] = []string{}
			}
		} else if !slices.ContainsFunc(strings.Split(strings.TrimPrefix(folder, location), "/"), commitMarker.MatchString) { // such a folder stays hidden
			files, names[folder] = append(files, f), append(names[folder], name)
		}
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(foldersAtOnce)
	read := func(name string) ([]byte, error) {
		var text bytes.Buffer
		_, err := transfer(ctx, name, &text, func(ctx context.Context, w io.Writer) error { return from.read(ctx, name, Latest, w) })
		return text.Bytes(), err
	}
	for folder, names := range names {
		checks.Go(func() error {
			c, has := readCommits(folder, markers[folder], read), map[string]bool{}
			for _, name := range names {
				if err := c.check(name); err != nil {
					return err
				}
				has[name] = true
			}
			for _, marker := range markers[folder] {
				if err := c.checkWhole(marker, has); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return files, checks.Wait()
}
