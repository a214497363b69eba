// DuckDB's C interface takes no file system of a program's own. But DuckDB is linked statically, so the
// linker can send its calls of pread and read here (see got_linux.go). They are all that it reads files with.

#include <unistd.h>

#include "_cgo_export.h"

ssize_t __real_pread(int, void *, size_t, off_t);
ssize_t __real_read(int, void *, size_t);

// Libraries read files as the program starts, when Go cannot be called yet.
static _Atomic int noting;

void braidNoteReads(void) { noting = 1; }

ssize_t __wrap_pread(int fd, void *buffer, size_t size, off_t at) {
	ssize_t got = __real_pread(fd, buffer, size, at);
	if (noting && got >= 0) {
		braidGot(fd, at, buffer, got);
	}
	return got;
}

ssize_t __wrap_read(int fd, void *buffer, size_t size) {
	off_t at = noting ? lseek(fd, 0, SEEK_CUR) : -1; // a pipe has no offset
	ssize_t got = __real_read(fd, buffer, size);
	if (at >= 0 && got >= 0) {
		braidGot(fd, at, buffer, got);
	}
	return got;
}
