package duck

/*
extern void braidLog(void *, void *, char *, char *, char *);
extern void braidRelease(void *);
*/
import "C"

import (
	"encoding/json"
	"errors"
	"unsafe"

	c "github.com/duckdb/duckdb-go-bindings"
)

// A FileEvent is something that DuckDB did to a file.
type FileEvent struct {
	// Op is such as OPEN, READ or CLOSE. It is empty if DuckDB's account of the event could not be understood.
	Op, Path string
	// Pos and Bytes are set for a read or a write.
	Pos   *int64 `json:",string"`
	Bytes *int64 `json:",string"`
}

// WatchFiles has DuckDB tell of every use of a file from now on, before the statement that made it
// returns. It goes by DuckDB's FileSystem log, and must be called before the settings are locked.
func (db *DB) WatchFiles(tell func(FileEvent)) error {
	storage := c.CreateLogStorage()
	defer c.DestroyLogStorage(&storage)
	c.LogStorageSetName(storage, "braid")
	c.LogStorageSetExtraData(storage, hold(tell), C.braidRelease)
	c.LogStorageSetWriteLogEntry(storage, C.braidLog)
	if c.RegisterLogStorage(db.db, storage) == c.StateError {
		return errors.New("watch DuckDB's files: it refused the log's storage")
	}
	return db.Exec("CALL enable_logging('FileSystem', storage = 'braid')")
}

//export braidLog
func braidLog(cell, when unsafe.Pointer, level, kind, message *C.char) {
	var event FileEvent
	if json.Unmarshal([]byte(C.GoString(message)), &event) != nil {
		event = FileEvent{}
	}
	held[func(FileEvent)](cell)(event)
}
