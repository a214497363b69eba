package residency

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"braid/internal/kernel/lane"
	"braid/internal/lab/oracle"
	"braid/internal/ledger/kv"
)

// Every marked text begins with textMark, so a bound or a key that is cut short still has it. Every
// marked number is less than 65,536 above numberMark, so they share their first six bytes and thirteen digits.
const (
	textMark   = "qxjzvwkq"
	numberMark = 0x1a2b3c4d5e6f0000
)

// forms lists the marks as they are in rows and in sort keys, and each of those in hexadecimal and in base 64.
var forms = sync.OnceValue(func() (all [][]byte) {
	change := func(b []byte, by func(byte) byte) []byte {
		b = slices.Clone(b)
		for i := range b {
			b[i] = by(b[i])
		}
		return b
	}
	high := binary.BigEndian.AppendUint64(nil, numberMark)[:6]
	plain := [][]byte{
		[]byte(textMark), change([]byte(textMark), func(b byte) byte { return b + 1 }),
		high, slices.Concat([]byte{high[0] ^ 0x80}, high[1:]),
	}
	for _, ascending := range slices.Clone(plain) {
		plain = append(plain, change(ascending, func(b byte) byte { return ^b }))
	}
	plain = append(plain, []byte(strings.ToUpper(textMark)), binary.LittleEndian.AppendUint64(nil, numberMark)[2:], []byte(fmt.Sprint(numberMark)[:13]))
	for _, form := range plain {
		all = append(all, form, hex.AppendEncode(nil, form))
		for shift := range 3 { // without the characters that depend on the bytes around it
			coded := base64.RawStdEncoding.AppendEncode(nil, append(make([]byte, shift), form...))
			all = append(all, coded[(8*shift+5)/6:8*(shift+len(form))/6])
		}
	}
	return all
})

func hasMark(data []byte) bool {
	return slices.ContainsFunc(forms(), func(form []byte) bool { return bytes.Contains(data, form) })
}

// searchFile says in which coding a file has a mark, if it has one. It gives an error for rows that it cannot decode.
func searchFile(path string) (coding string, err error) {
	data, err := os.ReadFile(path)
	data = bytes.TrimRight(data, "\x00") // the ledger's log is mostly that
	var found bool
	if bytes.HasPrefix(data, []byte("br\x01")) {
		found, err = searchLanes(path)
		coding = "lanes"
	} else if bytes.HasPrefix(data, []byte("PAR1")) {
		found, err = searchParquet(path)
		coding = "Parquet"
	}
	switch {
	case found:
		return coding, nil
	case hasMark(data):
		return "plain", nil
	case searchFrames(data):
		return "zstd", nil
	}
	return "", err
}

// searchFrames decompresses whatever looks like zstd, as large records in the ledger's files do.
func searchFrames(data []byte) bool {
	magic := []byte{0x28, 0xb5, 0x2f, 0xfd}
	reader, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // fails only for a bad option
	defer reader.Close()
	for at := bytes.Index(data, magic); at >= 0; at = bytes.Index(data, magic) {
		if reader.Reset(bytes.NewReader(data[at:])) == nil {
			if plain, _ := io.ReadAll(reader); hasMark(plain) { // what follows the frame gives an error
				return true
			}
		}
		data = data[at+len(magic):]
	}
	return false
}

func searchLanes(path string) (bool, error) {
	files, err := lane.OpenJoined(path)
	var reader lane.Reader
	for _, file := range files {
		for _, extent := range file.Blocks {
			block, err := reader.Read(extent)
			if err != nil {
				return false, err
			}
			for _, l := range block.Lanes {
				if numbers, _ := binary.Append(nil, binary.LittleEndian, l.Ints); hasMark(numbers) || hasMark(l.Data) {
					return true, nil
				}
			}
		}
	}
	return false, err
}

func searchParquet(path string) (bool, error) {
	rows, err := oracle.Ask(nil, "SELECT string_agg(whole_row::TEXT) FROM read_parquet('"+path+"') whole_row")
	return hasMark(fmt.Append(nil, rows)), err
}

func TestTheSearchSeesThroughCodings(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct {
		name, text string
		number     int64
	}{{"text", textMark, 0}, {"number", "other", numberMark}, {"neither", "other", 0}} {
		block, record := lane.NewBlock([]lane.Kind{lane.Bytes, lane.Int}), []any{}
		for block.Rows = 0; block.Rows < 5000; block.Rows++ {
			text, number := fmt.Sprint(c.text, block.Rows*7919%5000), c.number+int64(block.Rows)
			block.Lanes[0].Add([]byte(text))
			block.Lanes[1].Ints, record = append(block.Lanes[1].Ints, number), append(record, text, number)
		}
		check := func(coding string, found bool, err error) {
			if err != nil || found == (c.name == "neither") {
				t.Errorf("%s in %s: found is %v, with error %v", c.name, coding, found, err)
			}
		}
		for _, coding := range []lane.Coding{lane.Quick, lane.Tight, lane.Dense} {
			file := lane.NewWriter(filepath.Join(dir, fmt.Sprint(c.name, coding)), nil)
			if err := errors.Join(file.Write(0, block, coding), file.Close()); err != nil {
				t.Fatal(err)
			}
			found, err := searchLanes(file.Path)
			check(fmt.Sprint("lanes of coding ", coding), found, err)
		}
		path := filepath.Join(dir, c.name+".parquet")
		if err := oracle.Write(path, fmt.Sprintf("SELECT ['%s' || range], %d + range FROM range(5000)", c.text, c.number)); err != nil {
			t.Fatal(err)
		}
		found, err := searchParquet(path)
		check("Parquet", found, err)
		check("the ledger's log", searchFrames(slices.Concat([]byte("before"), kv.Encode(record), []byte("after"))), nil)
		for _, before := range []string{"", "x", "xy"} {
			key := binary.BigEndian.AppendUint64([]byte(before+c.text+"7"), uint64(c.number+7))
			check("base 64", hasMark(base64.StdEncoding.AppendEncode(nil, key)), nil)
		}
	}
}
