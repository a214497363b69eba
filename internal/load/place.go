package load

// This file says where a command's paths lead. Each machine of a site may run the same command on a disk of its own,
// and one's success says nothing of another's files. Yet a true repeat may come from a new container, or through a shared mount.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// networked has the types of the file systems that several machines mount. Their numbers for a device or an inode may differ on each.
var networked = []uint32{
	unix.NFS_SUPER_MAGIC, unix.SMB_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC,
	unix.FUSE_SUPER_MAGIC, unix.V9FS_MAGIC, unix.AFS_SUPER_MAGIC, unix.AFS_FS_MAGIC, unix.OCFS2_SUPER_MAGIC,
	0x0bd00bd0, // Lustre
	0x47504653, // GPFS
	0x19830326, // BeeGFS
	0x01161970, // GFS2
	0x18031977, // WekaFS
	0xaad7aaea, // PanFS
}

// A whereabouts says where a command's paths lead.
type whereabouts struct {
	// places, disks and likeness are those of its ledger.Run.
	places, disks []uint32
	likeness      uint32
	// wider has the places that a success claims as well, so as to make good a command that failed because a link, a folder or a volume was not there yet.
	wider []uint32
}

// placesOf adds the links on the way to what disksOf gives, since one such as "current" may lead to another night's files by the
// next command. It adds hidden folders too, which a search from above does not enter.
func placesOf(paths []string) whereabouts {
	disks := disksOf(rootsOf(paths))
	links := strings.Join(slices.Compact(slices.Sorted(slices.Values(append(linksOf(rootsOf(paths)), hiddenAbove(paths)...)))), "\x00")
	if links == "" {
		return disks
	}
	if len(disks.places) == 0 {
		return whereabouts{places: []uint32{uint32(xxh3.HashString(links))}}
	}
	linked := func(disk uint32) uint32 { return uint32(xxh3.HashStringSeed(links, uint64(disk))) }
	at := whereabouts{disks: disks.disks, likeness: linked(disks.likeness), wider: slices.Concat(disks.places, disks.wider)}
	for _, disk := range disks.places {
		at.places = append(at.places, linked(disk))
	}
	return at
}

// linksOf says where symbolic links lead those of some paths that exist. It is the same for a path and for the folders below it.
func linksOf(paths []string) (links []string) {
	for _, path := range paths {
		real, err := filepath.EvalSymlinks(path)
		if err != nil || real == path {
			continue
		}
		for filepath.Base(path) == filepath.Base(real) {
			path, real = filepath.Dir(path), filepath.Dir(real)
		}
		links = append(links, path+"\x00"+real)
	}
	return links
}

// hiddenAbove lists the hidden folders that some paths name or lie in.
func hiddenAbove(paths []string) (hidden []string) {
	for _, path := range paths {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			if IsHidden(filepath.Base(path)) && isLeftUnsearched(path) {
				hidden = append(hidden, path)
			}
		}
	}
	return hidden
}

// disksOf gives three places: hashes of the volumes, which may move between machines; of the folders, which containers
// on one machine may mount in different ways; and of the machine, whose disks may be mounted anew. It gives none if all the paths are on the network.
func disksOf(paths []string) whereabouts {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without any of these, the rest tell machines apart
	machine, _ := os.ReadFile("/etc/machine-id")
	host, _ := os.Hostname()
	var volumes, uses, folders, likenesses []string
	unmounted := true
	for _, path := range paths {
		folder := nearestFolder(path)
		var disk unix.Statfs_t
		if unix.Statfs(folder, &disk) == nil && slices.Contains(networked, uint32(disk.Type)) {
			continue
		}
		top := mountOf(folder)
		volume := identity(top)
		if top == "/" { // machines that were made from one image have the same
			volume += string(boot)
		}
		likeness, isScratch := volume, disk.Type == unix.OVERLAYFS_SUPER_MAGIC || disk.Type == unix.TMPFS_MAGIC
		if isScratch {
			likeness = "scratch"
		}
		uses = append(uses, useOf(volume, top, folder))
		_, err := os.Lstat(path)
		unmounted = unmounted && isScratch && os.IsNotExist(err)
		volumes, folders, likenesses = append(volumes, volume), append(folders, identity(folder)+string(boot)), append(likenesses, likeness)
	}
	if len(volumes) == 0 {
		return whereabouts{}
	}
	hash := func(kind string, all ...string) uint32 {
		return uint32(xxh3.HashString(fmt.Sprintf("%s %q", kind, slices.Compact(slices.Sorted(slices.Values(all))))))
	}
	at := whereabouts{likeness: hash("likeness", likenesses...), wider: []uint32{hash("volumes", volumes...)}}
	at.places = []uint32{hash("volumes", uses...), hash("folders", folders...), hash("machine", host+" "+string(machine))}
	at.disks = slices.Clone(at.places)
	// A container that lacks its volume sees only its own root, which no repeat will. So any container on its machine may be the repeat.
	if kernel := hash("kernel", string(boot)); unmounted {
		at.places = append(at.places, kernel)
	} else {
		at.wider = append(at.wider, kernel)
	}
	return at
}

// useOf adds to a volume's identity that of its highest folder on the way to some folder, if there is one.
// Disks that were copied from one image differ only in what has been made on them since.
func useOf(volume, top, folder string) string {
	if folder == top {
		return volume
	}
	for filepath.Dir(folder) != top {
		folder = filepath.Dir(folder)
	}
	return volume + " " + identity(folder)
}

// nearestFolder gives the real path of a folder or, for a file or something that is missing, of the nearest one above it.
func nearestFolder(path string) string {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		path = real
	}
	if info, err := os.Stat(path); err == nil && info.IsDir() || path == filepath.Dir(path) {
		return path
	}
	return nearestFolder(filepath.Dir(path))
}

// mountOf gives the point at which a folder's file system is mounted. Kernels before 5.8 show only a change of device.
func mountOf(folder string) string {
	for ; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		own, above := statx(folder), statx(filepath.Dir(folder))
		if own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 || own.Dev_major != above.Dev_major || own.Dev_minor != above.Dev_minor {
			break
		}
	}
	return folder
}

// identity goes by when a folder was made, if that is kept, since a volume's device, and the id that XFS makes of it, change when it is attached elsewhere.
func identity(folder string) string {
	info := statx(folder)
	if info.Mask&unix.STATX_BTIME != 0 && info.Btime.Sec != 0 {
		return fmt.Sprint(info.Ino, info.Btime)
	}
	var disk unix.Statfs_t
	_ = unix.Statfs(folder, &disk) // a folder that cannot be examined cannot be loaded either
	return fmt.Sprint(info.Ino, disk.Fsid)
}

// statx gives zeros for a folder that cannot be examined.
func statx(folder string) (info unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_INO|unix.STATX_BTIME, &info)
	return info
}
