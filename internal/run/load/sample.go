package load

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"hash"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"braid/internal/base/fileformat"
	"braid/internal/base/textfile"
	"braid/internal/ledger/tabledb"
)

// A rowSampler is written a text file, and keeps the hash of its first row and the lowest hashes of
// all. It takes each line for a row, however lines end, and passes over those that are blank.
type rowSampler struct {
	csv      *textfile.Options // nil for another format
	skip     bool              // the next row, which is the header
	size     int64             // of the text
	first    uint64
	lowest   []uint64 // rising
	narrower []uint64 // of the first row
	line     []byte   // the start of one that the last write did not end
}

func newRowSampler(format fileformat.Format, text textfile.Options) *rowSampler {
	if format != fileformat.CSV {
		return new(rowSampler)
	}
	return &rowSampler{csv: &text, skip: !text.Headerless()}
}

// longestLine bounds the memory for a file without line ends. The rest of a longer line is not hashed.
const longestLine = 64 << 10

// sampleText reads a text file. It gives the hash of its text, which is that of the stored bytes unless those are compressed.
func (r *rowSampler) sampleText(path string, file io.Reader, stored hash.Hash) (content hash.Hash, err error) {
	plain, compressed, err := fileformat.Decompress(path, file)
	if content = stored; err != nil {
		return nil, err
	} else if compressed {
		content = sha256.New()
		plain = io.TeeReader(plain, content)
	}
	text, sink := bufio.NewReaderSize(plain, longestLine), io.Writer(r)
	if r.csv == nil && !hasObjectsOnLines(text) {
		sink = &objectSampler{rowSampler: r}
	}
	r.size, err = io.Copy(sink, text)
	return content, err
}

func (r *rowSampler) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		line, after, ended := bytes.Cut(rest, []byte{'\n'})
		for {
			part, more, returned := bytes.Cut(line, []byte{'\r'})
			if r.line, line = append(r.line, part[:min(len(part), longestLine-len(r.line))]...), more; !returned {
				break
			}
			r.endLine()
		}
		if rest = after; ended {
			r.endLine()
		}
	}
	return len(p), nil
}

func (r *rowSampler) endLine() {
	row := bytes.Trim(r.line, "\x00") // UTF-16 has one beside each line end
	if r.line = r.line[:0]; len(row) == 0 {
		return
	}
	if r.csv != nil && (r.csv.IsComment(row) || len(r.lowest) == 0 && r.csv.IsPreamble(asASCII(row))) {
		return
	}
	if r.skip {
		r.skip = false
		return
	}
	r.add(row)
}

// plainByte spells a row the same way whatever its quotes, spaces and delimiter. A zero is left out.
var plainByte = func() (table [256]byte) {
	for b := range table {
		table[b] = byte(b)
	}
	table['"'], table[' '], table[';'], table['\t'], table['|'] = 0, 0, ',', ',', ','
	return table
}()

// add overwrites the row.
func (r *rowSampler) add(row []byte) {
	n := 0
	for _, b := range row {
		plain := plainByte[b]
		row[n] = plain
		n += (int(plain) + 255) >> 8 // 1 unless it is zero, without a branch that JSON's quotes would make hard to predict
	}
	hash := xxh3.Hash(row[:n])
	if len(r.lowest) == 0 {
		r.first, r.narrower = hash, narrowerRows(row[:n])
	} else if len(r.lowest) == tabledb.SampleRows && hash > r.lowest[tabledb.SampleRows-1] {
		return
	}
	if i, found := slices.BinarySearch(r.lowest, hash); !found {
		r.lowest = slices.Insert(r.lowest, i, hash)
		r.lowest = r.lowest[:min(len(r.lowest), tabledb.SampleRows)]
	}
}

// columnsLeftOut bounds a file's narrowerRows to some 300 bytes of the request.
const columnsLeftOut = 32

// narrowerRows hashes what a row was before it was exported again with one more column, or with a few more at its end.
func narrowerRows(row []byte) (hashes []uint64) {
	const addedAtEnd = 8
	comma := []byte{','}
	fields := bytes.Split(row, comma)
	for kept := len(fields) - 1; kept >= max(1, len(fields)-addedAtEnd); kept-- {
		hashes = append(hashes, xxh3.Hash(bytes.Join(fields[:kept], comma)))
	}
	for i := range min(len(fields)-1, columnsLeftOut) {
		hashes = append(hashes, xxh3.Hash(bytes.Join(slices.Concat(fields[:i], fields[i+1:]), comma)))
	}
	return hashes
}
