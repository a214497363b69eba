// Package python runs users' functions in an interpreter that package confine has boxed in.
//
// The interpreter stays from call to call, so a function's code, and the model that it loads, are read once.
// Nothing that it answers is trusted: DuckDB reads those arrays outside the box.
package python

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
	"braid/internal/kernel/proctree"
)

//go:embed runner.py
var runner []byte

const (
	defaultPatience = 10 * time.Minute // as for a program
	// maxAnswer bounds the values of one chunk of at most 2,048 rows.
	maxAnswer = 256 << 20
	// maxTraceback leaves room in a task's error for what the function has printed.
	maxTraceback = 8 << 10
	headerSize   = 8
	// A slot is one processor, and libraries would start a thread for each of the machine's. Arrow's own allocator reserves a gigabyte at a time.
	settings = "OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 MKL_NUM_THREADS=1 LOKY_MAX_CPU_COUNT=1 ARROW_DEFAULT_MEMORY_POOL=system"
)

// An Environment is one that has been unpacked on this node. The zero Environment has the node's own packages.
type Environment struct {
	// Dir has the folders packages and files.
	Dir string
	// Python is the version that its packages are for, such as 3.11.
	Python string
}

// An Interpreter is one process. It is for one goroutine. After an error it can only be closed.
type Interpreter struct {
	server    *confine.Server
	functions map[piece.PythonFunction]*Function
	message   bytes.Buffer
}

// Start gives the interpreter so much memory, and hides folders from it as confine.Box does.
func Start(env Environment, memory int64, hidden []string) (*Interpreter, error) {
	box := confine.Box{Files: map[string][]byte{"runner.py": runner}, Hidden: hidden, Memory: memory, Output: 2 * maxAnswer}
	program := "python3"
	if env.Dir != "" { // -S leaves out the node's own packages
		program, box.Shown = "python"+env.Python+" -S", map[string]string{"/environment": env.Dir}
	}
	// A function may start other programs, and their exit statuses are its own business.
	box.Command = fmt.Sprintf("%s unchecked %s runner.py", settings, program)
	server, err := box.Serve()
	return &Interpreter{server: server, functions: map[piece.PythonFunction]*Function{}}, err
}

// Close ends the process.
func (p *Interpreter) Close() { p.server.Close() }

// CPU is the processor time that it has used so far.
func (p *Interpreter) CPU() time.Duration { return proctree.CPU(p.server.PID()) }

// Memory is what it holds now, in bytes.
func (p *Interpreter) Memory() int64 { return proctree.Memory(p.server.PID()) }

// A Function has been loaded by an interpreter.
type Function struct {
	in       *Interpreter
	number   uint32
	patience time.Duration
	// schemas are the IPC messages of the arguments' schema and of the result's.
	schemas []byte
	// results reads each answer as the next batch of one stream, whose schema is the kernel's own.
	results *ipc.Reader
	unread  bytes.Buffer
}

// Load runs a function's code, unless this interpreter has. The error is a *confine.Failure if the function is at fault.
func (p *Interpreter) Load(spec piece.PythonFunction, arguments, result *arrow.Schema) (*Function, error) {
	var schemas, resultSchema bytes.Buffer
	if err := cmp.Or(write(&schemas, ipc.GetSchemaPayload(arguments, memory.DefaultAllocator)), write(&resultSchema, ipc.GetSchemaPayload(result, memory.DefaultAllocator))); err != nil {
		return nil, err
	}
	schemas.Write(resultSchema.Bytes())
	if f := p.functions[spec]; f != nil && bytes.Equal(f.schemas, schemas.Bytes()) {
		return f, nil
	}
	f := &Function{in: p, patience: cmp.Or(spec.Patience, defaultPatience), schemas: schemas.Bytes(), unread: resultSchema}
	for _, other := range p.functions {
		f.number = max(f.number, other.number+1)
	}
	var err error
	if f.results, err = ipc.NewReader(&f.unread, ipc.WithAllocator(bounded{memory.DefaultAllocator})); err != nil {
		return nil, err
	}
	p.functions[spec] = f
	return f, f.ask(func(request *bytes.Buffer) error {
		request.Write(f.schemas)
		return json.NewEncoder(request).Encode(spec)
	})
}

func write(to io.Writer, payload ipc.Payload) error {
	defer payload.Release()
	_, err := payload.WritePayload(to)
	return err
}

// Call gives a valid batch with a value for each row. That lasts until the next call.
func (f *Function) Call(arguments arrow.RecordBatch) (arrow.RecordBatch, error) {
	err := f.ask(func(request *bytes.Buffer) error {
		payload, err := ipc.GetRecordBatchPayload(arguments)
		if err != nil {
			return err
		}
		return write(request, payload)
	})
	if err != nil {
		return nil, err
	}
	values, err := f.results.Read()
	if err == nil {
		err = array.ValidateRecordFull(values)
	}
	if err != nil || values.NumRows() != arguments.NumRows() || f.unread.Len() > 0 {
		return nil, &confine.Failure{Reason: fmt.Sprintf("returned an array that is not valid (%v)", err)}
	}
	return values, nil
}

// ask leaves the answer in f.unread.
func (f *Function) ask(fill func(request *bytes.Buffer) error) error {
	request, header := &f.in.message, [headerSize]byte{}
	request.Reset()
	request.Write(header[:])
	if err := fill(request); err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(request.Bytes(), f.number)
	binary.LittleEndian.PutUint32(request.Bytes()[4:], uint32(request.Len()-headerSize))
	return f.in.server.Ask(request.Bytes(), f.patience, func(answer io.Reader) error {
		if _, err := io.ReadFull(answer, header[:]); err != nil {
			return err
		}
		failed, size := binary.LittleEndian.Uint32(header[:]) != 0, binary.LittleEndian.Uint32(header[4:])
		if size > maxAnswer {
			return &confine.Failure{Reason: fmt.Sprintf("returned more than %d MiB for one batch of rows", maxAnswer>>20)}
		}
		if _, err := io.CopyN(&f.unread, answer, int64(size)); err != nil || !failed {
			return err
		}
		return &confine.Failure{Reason: shortened(f.unread.String())}
	})
}

// shortened keeps both ends of a long traceback, since the exception comes last.
func shortened(text string) string {
	if len(text) > maxTraceback {
		text = text[:maxTraceback/2] + "\n...\n" + text[len(text)-maxTraceback/2:]
	}
	return strings.ToValidUTF8(text, "?")
}

// bounded keeps a message that lies about its size from taking the kernel's memory. The reader turns the panic into an error.
type bounded struct{ memory.Allocator }

func (b bounded) Allocate(size int) []byte { return b.Reallocate(size, nil) }

func (b bounded) Reallocate(size int, old []byte) []byte {
	if size > maxAnswer {
		panic(fmt.Errorf("it claims to have %d bytes", size))
	}
	return b.Allocator.Reallocate(size, old)
}
