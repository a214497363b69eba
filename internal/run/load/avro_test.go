package load

import (
	"os"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/textfile"
	"braid/internal/kernel"
)

// inAvro gives one of the files that testdata/write_avro.py wrote.
func inAvro(t *testing.T, name string) []string {
	content, err := os.ReadFile("testdata/avro/" + name + ".avro")
	must(t, err)
	return []string{"a.avro", string(content)}
}

func TestAvroGivesTheValuesThatWereWrittenOrIsRefused(t *testing.T) {
	t.Parallel()
	const cities, moment = "n BIGINT, city VARCHAR / 1|Köln / 9007199254740993|Lyon", "1969-12-31 23:59:58.123"
	snappy := inAvro(t, "snappy")[1]
	cases := map[string]reading{
		"no extension": {files: []string{"000000_0", snappy, "b.csv", "n\n3\n"}, want: cities + " / 3|∅"},
		"damaged":      {files: []string{"a.avro", strings.Replace(snappy, "Lyon", "Lyom", 1)}, want: "a.avro: row 2: the file is cut short or damaged"},
		"rounded":      {files: inAvro(t, "null"), has: "n DOUBLE", want: `a.avro: row 2: "9007199254740993" in column "n" would change as DOUBLE`},
		"its folder":   {files: []string{"n=1/a.avro", snappy}, want: `n=1/a.avro: row 2: "9007199254740993" in column "n" differs from the folder's`},
	}
	for name, want := range map[string]string{
		"null": cities, "deflate": cities, "snappy": cities, "zstandard": cities, "no-rows": "n BIGINT",
		"plain": `b BOOLEAN, i INTEGER, f FLOAT, d DOUBLE, y BLOB, e VARCHAR, u UUID, s VARCHAR, z "NULL" / true|-2147483648|-0.1|nan|\x00\xFF|B|` +
			"80000000-0000-0000-8000-000000000005|00000000-0000-0000-0000-000000000007|∅ / ∅|∅|∅|∅|∅|∅|∅|∅|∅",
		"times": "d DATE, tm TIME, tu TIME, zm " + textfile.Zoned + ", zu " + textfile.Zoned + ", zn TIMESTAMPTZ_NS, lm TIMESTAMP, ln TIMESTAMP_NS / " +
			"1969-12-31|23:59:58.123|23:59:58.123|" + moment + "+00|" + moment + "+00|1970-01-01 00:00:00.000000001+00|" + moment + "|1970-01-01 00:00:00.000000001",
		"decimals": "a DECIMAL(4,2), b DECIMAL(38,1) / -99.99|-" + strings.Repeat("9", 37) + ".9 / 1.28|922337203685477580.8 / 0.00|-0.1",
		"nested": `s STRUCT("at" DATE, tags VARCHAR[]), l STRUCT("at" DATE, tags VARCHAR[])[], m MAP(VARCHAR, STRUCT(member0 BIGINT, member1 VARCHAR)) / ` +
			"{'at': 1970-01-02, 'tags': [x, NULL]}|[{'at': 1970-01-03, 'tags': []}, {'at': 1970-01-04, 'tags': [y]}]|" +
			"{a={'member0': 1, 'member1': NULL}, b={'member0': NULL, 'member1': t}, c=NULL} / ∅|[]|{}",
		"xz":          `a.avro: its Avro header cannot be read (ocf: unknown codec "xz"`,
		"recursive":   `a.avro: field "next": the record Row contains itself`,
		"two-records": "u STRUCT(A STRUCT(x INTEGER), B STRUCT(x INTEGER)) / {'A': {'x': 1}, 'B': NULL}",
		"namesakes":   `a.avro: field "s": the fields "a" and "A" have one name`,
		"far":         `a.avro: row 2: field "t": 9223372036854775807 is out of the range`,
		"legacy":      `a.avro: it was written in the old calendar`,
	} {
		cases[name] = reading{files: inAvro(t, name), want: want}
	}
	newBench(t).check(t, cases)
}

func TestTheBranchesOfAUnionAreNeverMixedUp(t *testing.T) {
	t.Parallel()
	const inA, inB, two = `a.avro: column "v" has STRUCT(member0`, `b.avro: column "v" has STRUCT(member0`, "v STRUCT(member0 BIGINT, member1 VARCHAR)"
	both := func(a, b string) []string { return append(inAvro(t, a), "b.avro", inAvro(t, b)[1]) }
	newBench(t).check(t, map[string]reading{
		"a branch between":       {files: both("long-string", "long-double-string"), want: inB},
		"numbers swapped":        {files: both("long-double", "double-long"), want: inB},
		"a string becomes one":   {files: both("string", "long-string"), want: inB},
		"unlike the table":       {files: inAvro(t, "long-double-string"), has: two, want: inA},
		"the table has a string": {files: inAvro(t, "long-string"), has: "v VARCHAR", want: inA},
		"a wider branch":         {files: inAvro(t, "int-string"), has: two, want: two + " / {'member0': 4, 'member1': NULL} / {'member0': NULL, 'member1': off}"},
		"a branch at the end": {files: inAvro(t, "long-string-double"), has: two, want: "v STRUCT(member0 BIGINT, member1 VARCHAR, member2 DOUBLE) / " +
			"{'member0': 5, 'member1': NULL, 'member2': NULL} / {'member0': NULL, 'member1': off, 'member2': NULL} / {'member0': NULL, 'member1': NULL, 'member2': 1.5}"},
	})
}

func TestAvroThatIsCutInsideABlockIsRefused(t *testing.T) {
	t.Parallel()
	const marker = "0123456789abcdef"
	b, whole := newBench(t), inAvro(t, "null")[1]
	for cut := whole[:len(whole)-1]; !strings.HasSuffix(cut, marker); cut = cut[:len(cut)-1] {
		if _, _, err := b.read(t, b.write(t, "a.avro", cut), Target{}); kernel.ClassOf(err) != kernel.Input {
			t.Errorf("%d of %d bytes give %v", len(cut), len(whole), err)
		}
	}
}

// Writers put a random marker into each Avro file, so only its rows can show that it was exported twice.
func TestAvroIsSampledAsItsCSVWouldBe(t *testing.T) {
	content := inAvro(t, "deflate")[1]
	folder(t)
	text, avro := fingerprintOfText(t, "a.csv", "n,city\n1,Köln\n9007199254740993,Lyon\n"), fingerprintOfText(t, "b.avro", content)
	if !slices.Equal(text.Sample, avro.Sample) || text.FirstRow != avro.FirstRow {
		t.Errorf("%v became %v", text, avro)
	}
}
