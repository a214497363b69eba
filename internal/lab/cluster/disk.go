package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"braid/internal/base/piece"
)

// memoryDiskBytes is an upper limit; memory is taken only as files are written.
const memoryDiskBytes = 8 << 30

// Wipe kills the node and empties its disk. Restart brings it back.
func (n *Node) Wipe() error {
	if err := n.Kill(); err != nil {
		return err
	}
	entries, err := os.ReadDir(n.Data)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.Data, entry.Name())))
	}
	return err
}

func (n *Node) snapshot() string { return n.Data + ".then" }

// Snapshot notes the disk as it is at one instant, for Rewind.
func (n *Node) Snapshot() error {
	return errors.Join(n.Pause(), os.RemoveAll(n.snapshot()), copyTree(n.Data, n.snapshot(), true), n.Resume())
}

// Rewind kills the node and puts its disk back as Snapshot saw it. Restart brings it back.
func (n *Node) Rewind() error {
	if _, err := os.Stat(n.snapshot()); err != nil {
		return fmt.Errorf("there is no snapshot to go back to: %w", err)
	}
	if err := n.Wipe(); err != nil {
		return err
	}
	return copyTree(n.snapshot(), n.Data, true)
}

// copyTree copies a folder. With share, stored files are linked instead: they never change.
func copyTree(from, to string, share bool) error {
	return walk(from, func(path string, info fs.FileInfo) error {
		target := filepath.Join(to, path[len(from):])
		switch {
		case info.IsDir():
			return os.MkdirAll(target, 0o700)
		case !info.Mode().IsRegular(), share && isStored(info) && os.Link(path, target) == nil:
			return nil
		}
		return copyFile(path, target)
	})
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}

// walk visits what is in a folder, and passes over what vanishes meanwhile.
func walk(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func isStored(info fs.FileInfo) bool {
	_, err := piece.ParseHash(info.Name())
	return err == nil && info.Mode().IsRegular()
}

// Stored lists the node's stored data files: one path for each, however many names it has.
func (n *Node) Stored() ([]string, error) {
	var paths []string
	seen := map[uint64]bool{}
	err := walk(filepath.Join(n.Data, "store"), func(path string, info fs.FileInfo) error {
		if inode := info.Sys().(*syscall.Stat_t).Ino; isStored(info) && !seen[inode] {
			seen[inode], paths = true, append(paths, path)
		}
		return nil
	})
	return paths, err
}

// IsParquet tells a load's splits from the files that list them.
func IsParquet(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	magic := make([]byte, len("PAR1"))
	_, err = io.ReadFull(file, magic)
	return err == nil && string(magic) == "PAR1"
}

// Corrupt flips one byte in each stored data file, and says how many there
// were. Like a failing disk, it leaves their sizes and times alone.
func (n *Node) Corrupt() (files int, err error) {
	return n.CorruptOnly(func(string) bool { return true })
}

// CorruptOnly is Corrupt for the files whose paths are chosen.
func (n *Node) CorruptOnly(chosen func(path string) bool) (files int, err error) {
	// The snapshot must stop sharing the files first.
	shared := n.snapshot() + ".shared"
	if os.Rename(n.snapshot(), shared) == nil {
		if err := errors.Join(copyTree(shared, n.snapshot(), false), os.RemoveAll(shared)); err != nil {
			return 0, err
		}
	}
	paths, err := n.Stored()
	for _, path := range paths {
		if !chosen(path) {
			continue
		}
		switch flipped := flipByte(path); {
		case flipped == nil:
			files++
		case !errors.Is(flipped, fs.ErrNotExist) && flipped != io.EOF:
			err = errors.Join(err, flipped)
		}
	}
	return files, err
}

// LoseScratch makes a killed node forget its running jobs' unsynced files, as the worst power cut would.
func (n *Node) LoseScratch() error { return os.RemoveAll(filepath.Join(n.Data, "store", "notes")) }

// Tear does to a killed node's scratch and notes what a power cut might, since they are never synced. It
// deletes, shortens or blanks about half of those files, and says how many.
func (n *Node) Tear(dice *rand.Rand) (files int, err error) {
	for _, folder := range []string{"scratch", "notes"} {
		err = errors.Join(err, walk(filepath.Join(n.Data, "store", folder), func(path string, info fs.FileInfo) error {
			// A file with a second name has been synced, or is the snapshot's too.
			if !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Nlink > 1 || dice.IntN(2) == 0 {
				return nil
			}
			files++
			switch written := dice.Int64N(info.Size() + 1); dice.IntN(4) {
			case 0:
				return os.Remove(path)
			case 1:
				return os.Truncate(path, written)
			default:
				return errors.Join(os.Truncate(path, written), os.Truncate(path, info.Size()))
			}
		}))
	}
	return files, err
}

func flipByte(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	os.Chmod(path, info.Mode()|0o200)
	defer os.Chmod(path, info.Mode())
	defer os.Chtimes(path, time.Time{}, info.ModTime())
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	at, b := rand.N(max(info.Size(), 1)), []byte{0}
	if _, err := file.ReadAt(b, at); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{^b[0]}, at)
	return err
}

// diskBytes is the size of the node's own file system, or 0 if it has none.
func (n *Node) diskBytes() int64 {
	for _, site := range n.cluster.Sites {
		if site.Name == n.Name.Site() && site.DiskMB > 0 {
			return site.DiskMB << 20
		}
	}
	if n.cluster.MemoryDisks {
		return memoryDiskBytes
	}
	return 0
}

// mountDisk puts the node's folder, with what it holds, on a file system of its own.
func (n *Node) mountDisk() error {
	if err := copyTree(n.Data, n.snapshot(), true); err != nil {
		return err
	}
	if err := n.sizeDisk(n.diskBytes(), 0); err != nil {
		return err
	}
	return errors.Join(copyTree(n.snapshot(), n.Data, false), os.RemoveAll(n.snapshot()))
}

func (n *Node) sizeDisk(bytes int64, flags uintptr) error {
	return os.NewSyscallError("mount", syscall.Mount("tmpfs", n.Data, "tmpfs", flags, fmt.Sprint("size=", bytes)))
}

// Fill shrinks the node's disk to what it holds now, until Unfill.
func (n *Node) Fill() error {
	if n.diskBytes() == 0 {
		return errors.New("only a cluster with MemoryDisks can fill a disk")
	}
	var disk syscall.Statfs_t
	var err error
	// A disk cannot shrink below its files, and these may grow between the two calls.
	for range 100 {
		if err = syscall.Statfs(n.Data, &disk); err == nil {
			err = n.sizeDisk(int64(max(1, disk.Blocks-disk.Bfree))*disk.Bsize, syscall.MS_REMOUNT)
		}
		if !errors.Is(err, syscall.EINVAL) {
			break
		}
	}
	return err
}

// Unfill gives the disk its room back.
func (n *Node) Unfill() error { return n.sizeDisk(n.diskBytes(), syscall.MS_REMOUNT) }
