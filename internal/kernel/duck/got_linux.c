// DuckDB's C interface takes no file system of a program's own. But DuckDB is linked statically, so the
// linker can send its calls of pread, read and pwrite here (see got_linux.go). The first two are all that it reads files
// with, and the third is what it spills with.

#include <errno.h>
#include <unistd.h>

#include "_cgo_export.h"

ssize_t __real_pread(int, void *, size_t, off_t);
ssize_t __real_read(int, void *, size_t);
ssize_t __real_pwrite(int, const void *, size_t, off_t);

// Libraries read files as the program starts, when Go cannot be called yet.
static _Atomic int noting, spilled;

void braidNoteReads(void) { noting = 1; }

ssize_t __wrap_pread(int fd, void *buffer, size_t size, off_t at) {
	ssize_t got = __real_pread(fd, buffer, size, at);
	if (noting && got >= 0) {
		braidGot(fd, at, buffer, got);
	}
	if (spilled && got > 0 && !braidIsAsSpilled(fd, at, buffer, got)) {
		errno = EBADMSG; // as a file system says of a bad checksum
		return -1;
	}
	return got;
}

ssize_t __wrap_pwrite(int fd, const void *buffer, size_t size, off_t at) {
	ssize_t put = __real_pwrite(fd, buffer, size, at);
	spilled = 1;
	if (put > 0 && !braidSpilled(fd, at, (void *)buffer, put)) {
		errno = EIO;
		return -1;
	}
	return put;
}

ssize_t __wrap_read(int fd, void *buffer, size_t size) {
	off_t at = noting ? lseek(fd, 0, SEEK_CUR) : -1; // a pipe has no offset
	ssize_t got = __real_read(fd, buffer, size);
	if (at >= 0 && got >= 0) {
		braidGot(fd, at, buffer, got);
	}
	return got;
}
