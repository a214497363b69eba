package origin

// A walk through a folder is not an instant: it misses a file that moves from where it has yet to go to where it has been.
// So it is repeated, without opening any file twice, until one finds no directory changed. The names are then those of one instant.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// calmWalks is how many in a row must find only new files, if those never stop coming. To stay unseen, a file would have to move during each.
	calmWalks = 10
	// mostWalks ends the wait for a folder that is being rearranged. A job then asks again, and says why it waits.
	mostWalks = 3 * calmWalks
)

// A directory is what the last walk found in one, without the hidden names.
type directory struct {
	changedAt int64
	entries   map[string]walked
}

// What was walked is a directory, or else a file in the version that was first seen.
type walked struct {
	below *directory
	file  File
}

type walker struct {
	folder
	root   *os.Root
	hidden func(string) bool
	except exceptions
	tables TableGuard
	// These tell of the current walk: whether any directory had changed, and a name that had gone.
	changed bool
	gone    string
}

func (f folder) list(ctx context.Context, location string, hidden func(string) bool, except exceptions) ([]File, error) {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	w, at, top := &walker{folder: f, root: root, hidden: hidden, except: except}, f.relative(location), &directory{}
	if info, err := root.Stat(at); errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNoFolder
	} else if err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s %w: name its folder", location, ErrRefused)
	}
	if err := w.tables.checkWithLinks(location); err != nil {
		return nil, err
	}
	changing, calm := location, 0
	for range mostWalks {
		w.changed, w.gone = false, ""
		if err := w.walk(ctx, at, top); err != nil {
			return nil, err
		}
		if calm++; w.gone != "" {
			changing, calm = w.gone, 0
		} else if !w.changed || calm == calmWalks {
			return top.appendFiles(nil), nil
		}
	}
	return nil, KeepsChanging(changing)
}

// KeepsChanging is why a location cannot be listed yet.
func KeepsChanging(name string) error {
	return fmt.Errorf("%s keeps changing while it is listed; write each file under a name that begins with . or _, and rename it when it is complete", name)
}

// walk brings a directory up to date, and all below it. It compares names as well as times, since some file systems keep none for directories.
func (w *walker) walk(ctx context.Context, at string, d *directory) error {
	changedAt, names, err := readNames(w.root, at)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	before := d.entries
	w.changed = w.changed || before == nil || changedAt != d.changedAt
	d.changedAt, d.entries = changedAt, make(map[string]walked, len(names))
	for _, name := range names {
		if w.hidden(name) {
			if err := CheckFinished(path.Join(string(w.folder), at, name)); err != nil {
				return err
			}
			continue
		}
		if len(w.except) > 0 && w.except[path.Join(string(w.folder), at, name)] {
			continue
		}
		entry, known := before[name]
		if !known {
			w.changed = true
			entry, err = w.meet(path.Join(at, name))
		}
		if err == nil && entry.below != nil {
			err = w.walk(ctx, path.Join(at, name), entry.below)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		d.entries[name] = entry
	}
	for name := range before {
		if _, stays := d.entries[name]; !stays {
			w.gone = path.Join(string(w.folder), at, name)
		}
	}
	return nil
}

// meet looks at a name for the first time.
func (w *walker) meet(at string) (walked, error) {
	name := path.Join(string(w.folder), at)
	switch info, err := w.root.Lstat(at); {
	case err != nil:
		return walked{}, err
	case info.IsDir():
		return walked{below: &directory{}}, w.tables.Check(name)
	case !info.Mode().IsRegular():
		return walked{}, fmt.Errorf("%s %w: it is a link or a device; move it away", name, ErrRefused)
	}
	file, listed, err := openFile(w.root, at)
	if err != nil {
		return walked{}, err
	}
	inode, err := inodeOf(file)
	listed.Name, listed.Version = name, listed.Version+inode
	return walked{file: listed}, cmp.Or(err, file.Close())
}

// readNames gives a directory's sorted names, and the time of its last change before they were read.
func readNames(root *os.Root, at string) (changedAt int64, names []string, err error) {
	dir, err := root.OpenFile(at, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return 0, nil, err
	}
	defer dir.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(dir.Fd()), &stat); err != nil {
		return 0, nil, err
	}
	// Before Linux 6.13, a second change within one tick of the kernel's clock leaves the time as it is.
	var tick unix.Timespec
	for unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &tick) == nil && tick == stat.Ctim {
		time.Sleep(time.Millisecond)
	}
	names, err = dir.Readdirnames(-1)
	slices.Sort(names)
	return stat.Ctim.Nano(), slices.Compact(names), err
}

func (d *directory) appendFiles(files []File) []File {
	for _, name := range slices.Sorted(maps.Keys(d.entries)) {
		if entry := d.entries[name]; entry.below != nil {
			files = entry.below.appendFiles(files)
		} else {
			files = append(files, entry.file)
		}
	}
	return files
}
