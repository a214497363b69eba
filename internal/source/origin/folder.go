package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// A folder is opened as a root each time, so that no link or rename leads out
// of it, and a new mount is seen.
type folder string

func (f folder) relative(name string) string {
	return path.Clean("./" + strings.TrimPrefix(name, string(f)))
}

// openFile does not hang on a pipe that has taken a file's place.
func openFile(root *os.Root, name string) (*os.File, File, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, File{}, err
	}
	now, err := stamp(file)
	if err != nil {
		file.Close()
	}
	return file, now, err
}

// stamp goes by the time of the last change of any kind, which, unlike the time
// of writing, a copy cannot keep.
func stamp(file *os.File) (File, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return File{Version: fmt.Sprintf("%d@%d", stat.Size, stat.Ctim.Nano()), Size: stat.Size, Changed: stat.Ctim.Nano()}, err
}

// inodeMark follows the stamp in the version of a listed file.
const inodeMark = "#"

// VersionWithoutInode is the version that a listing of disk format 3 gave the file. It can be read by that too.
func (f File) VersionWithoutInode() string {
	if InStore(f.Name) {
		return f.Version
	}
	version, _, _ := strings.Cut(f.Version, inodeMark)
	return version
}

// inodeOf tells apart two files that were written within one tick of the clock, and have changed places by the
// renaming of a folder. It is empty where each machine may make up its own numbers.
func inodeOf(file *os.File) (string, error) {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Fstat(int(file.Fd()), &stat), unix.Fstatfs(int(file.Fd()), &system)); err != nil {
		return "", err
	}
	switch uint32(system.Type) {
	case unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.V9FS_MAGIC:
		return "", nil
	}
	return fmt.Sprint(inodeMark, stat.Ino), nil
}

func (f folder) read(_ context.Context, name, version string, to io.Writer) error {
	root, err := os.OpenRoot(string(f))
	if err != nil {
		return err
	}
	defer root.Close()
	file, before, err := openFile(root, f.relative(name))
	if errors.Is(err, fs.ErrNotExist) {
		return ErrChanged
	} else if err != nil {
		return err
	}
	defer file.Close()
	if version == growing {
		return copyFirst(file, before.Size, to)
	}
	inode, err := inodeOf(file)
	if err != nil {
		return err
	} else if inode == "" && strings.Contains(version, inodeMark) {
		return errors.New("this node has it on a FUSE, SMB or 9p mount, and the one that listed it does not; mount it alike on all the site's nodes")
	}
	// Stat gives no inode. It is for the files of Iceberg and Delta tables, whose names are never used again.
	if version != Latest && version != before.Version && version != before.Version+inode {
		return ErrChanged
	}
	if _, err := io.Copy(to, file); err != nil {
		return err
	}
	after, err := stamp(file)
	if err == nil && after != before {
		return ErrChanged
	}
	return err
}
