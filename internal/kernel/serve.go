package kernel

import (
	"encoding/gob"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/readsum"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/confine"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/kernel/proctree"
)

// childVariable holds a child's memory limit and its folder.
const childVariable = "BRAID_KERNEL_CHILD"

// A request has one field set, and perhaps EndSession or Watch too.
type request struct {
	Task         *Task
	Hidden       []string // goes with Task
	Statement    *statement
	Call         *call
	Inspect      *inspection
	Infer        *inference
	Convert      *Conversion
	Survey       *Conversion
	FirstRows    *typedFile
	Census       *census
	Transcribe   *transcription
	Export, Read *export
	Spool, Arrow *export
	ExportTable  *TableExport
	EndSession   bool
	Watch        []string // the files whose reads the reply gives
}

type reply struct {
	Err         *Error
	More        bool // another reply follows
	Rows        [][]string
	Splits      []Converted
	Block       *lane.Block
	Returned    []byte // by a Function
	Spooled     []spooled
	Batches     []spooled
	Transcribed piece.Hash
	Result      Result
	Census      piece.Census
	Found       *Findings
	Inferred    *Inference
	Reads       map[string][]readsum.Read // also if the request failed, which a bad read may have caused
}

// RunChildIfAsked serves a pool and exits, if a pool started this process.
// Otherwise it does nothing.
func RunChildIfAsked() {
	confine.RunChildIfAsked()
	limit, dir, ok := strings.Cut(os.Getenv(childVariable), " ")
	if !ok {
		return
	}
	// A terminal signals the whole process group. The parent decides what follows.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	// When the machine runs out of memory, this process is the one to lose.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("500"), 0)
	memory, _ := strconv.ParseInt(limit, 10, 64)
	w := &worker{dir: dir, memory: memory, replies: gob.NewEncoder(inherit(4)), python: interpreters{memory: memory}}
	defer runtime.KeepAlive(tuneCollector(memory))
	duck.NoteReads()
	requests := make(chan request)
	go w.listen(gob.NewDecoder(inherit(3)), requests)
	for req := range requests {
		var rep reply
		before := cpuTime()
		readsum.Process.Store(readsum.NewLog(req.Watch...))
		rep.Err = classify(w.handle(req, &rep))
		if reads := readsum.Process.Swap(nil); len(req.Watch) > 0 {
			rep.Reads = reads.Reads()
		}
		rep.Result.CPU += cpuTime() - before
		if w.replies.Encode(rep) != nil {
			w.exit()
		}
		if req.EndSession {
			w.renewSession()
		}
	}
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for another first argument
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

func inherit(fd int) *os.File {
	syscall.CloseOnExec(fd)
	_ = syscall.SetNonblock(fd, true) // so that a waiting read holds no thread
	return os.NewFile(uintptr(fd), "pool")
}

// A worker is the child's end.
type worker struct {
	dir      string
	memory   int64
	replies  *gob.Encoder
	session  *duck.DB
	marked   bool // the session may have left something in it
	engine   *engine
	unlocked *duck.DB
	python   interpreters
}

// listen reads on during a task, to see the pipe close when the parent dies.
func (w *worker) listen(pipe *gob.Decoder, requests chan<- request) {
	for {
		var req request
		if pipe.Decode(&req) != nil {
			w.exit()
		}
		requests <- req
	}
}

func (w *worker) exit() {
	proctree.KillChildren(os.Getpid())
	_ = os.RemoveAll(w.dir)
	os.Exit(0)
}

func (w *worker) handle(req request, rep *reply) (err error) {
	defer guardMemory(w.memory)()
	switch {
	case req.Statement != nil:
		err = w.execute(req.Statement, rep)
	case req.Call != nil:
		err = w.call(req.Call, rep)
	case req.Task != nil:
		end := w.python.begin(req.Task, req.Hidden)
		defer func() { rep.Result.CPU = end() }()
		return w.withEngine(func(e *engine) error { rep.Result, err = e.run(req.Task, req.Hidden); return err })
	case req.Read != nil:
		return w.withEngine(func(e *engine) error { return e.read(req.Read, func(r reply) error { return w.replies.Encode(r) }) })
	case req.Census != nil:
		return w.withEngine(func(e *engine) error { rep.Census, err = takeCensus(e, req.Census); return err })
	case req.Spool != nil:
		return w.withEngine(func(e *engine) error { rep.Spooled, err = e.spool(req.Spool); return err })
	case req.Arrow != nil:
		return w.withEngine(func(e *engine) error { rep.Batches, err = spoolArrow(e, req.Arrow); return err })
	case req.Inspect != nil:
		return w.withClerk(func(c clerk) error { rep.Found, err = c.inspect(req.Inspect); return err })
	case req.Infer != nil:
		return w.withClerk(func(c clerk) error { rep.Inferred, err = c.infer(req.Infer); return err })
	case req.Convert != nil:
		return w.withClerk(func(c clerk) error { rep.Splits, err = c.withAvroAsParquet(*req.Convert, c.convert); return err })
	case req.Survey != nil:
		return w.withClerk(func(c clerk) error { rep.Splits, err = c.survey(req.Survey); return err })
	case req.FirstRows != nil:
		return w.withClerk(func(c clerk) error { rep.Rows, err = c.firstRows(req.FirstRows); return err })
	case req.Transcribe != nil:
		return w.withClerk(func(c clerk) error { rep.Transcribed, err = c.transcribe(req.Transcribe); return err })
	case req.ExportTable != nil:
		return w.withClerk(func(c clerk) error { rep.Rows, err = c.exportTable(req.ExportTable); return err })
	case req.Export != nil:
		return w.withClerk(func(c clerk) error { return c.export(req.Export) })
	}
	return err
}

// lockDown ends a set-up script. After it, SQL reaches only the allowed folders. The
// settings that stay open are for braid's own statements, since a user's SQL is a SELECT.
const lockDown = "SET allowed_configs = ['disabled_optimizers', 'TimeZone']; SET enable_external_access = false; SET lock_configuration = true;"

// settings begins every set-up script.
func (w *worker) settings(spill string) string {
	return fmt.Sprintf(`SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'; SET enable_external_file_cache = false;
		SET memory_limit = '%dB'; SET temp_directory = %s;`, duckMemory(w.memory), sqltext.Quote(spill))
}
