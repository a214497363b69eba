package splitlist

import (
	"errors"
	"os"
	"reflect"
	"testing"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
)

func sampleSplits() ([]piece.Column, []piece.Split) {
	schema := &piece.Schema{Version: piece.Name("schema"), ByID: true, Fields: []piece.Field{{Name: "n", Type: "BIGINT", ID: 1}}}
	file := &piece.TableFile{Schema: schema, Rows: 9, Values: map[int]string{1: "2"}, Deletes: []piece.Deletes{{Name: "d", Offset: 4, Rows: 2}}}
	stats := []piece.Stats{{Column: "n", Min: "1", Max: "9", Nulls: 1, Distinct: 5, Bytes: 56}}
	return []piece.Column{{Name: "n", Type: "BIGINT"}}, []piece.Split{
		{File: piece.File{Hash: piece.Hash{1}, Size: 100}, Rows: 7, Partition: "day=1", Stats: stats, Home: 3},
		{File: piece.File{Hash: piece.Hash{2}, Size: 200}, Rows: 7, Partition: "day=2", Stats: stats, Origin: &piece.Origin{Name: "x", Version: "v", InPlace: true, Table: file}},
	}
}

// sampleFiles lists the splits twice: in a page, and in the index itself.
func sampleFiles() (page, index []byte) {
	columns, splits := sampleSplits()
	page, b := EncodePage(columns, splits), Builder{Columns: columns}
	b.AddPage(piece.File{Hash: piece.Hash{3}, Size: 1}, ok(DecodePage(page)))
	x, _ := b.Finish(splits)
	return page, x.Encode()
}

// 571efa79 wrote the files in testdata.
func TestListsOfVersion1AreReadAndWrittenAsTheyWere(t *testing.T) {
	page, index := ok(os.ReadFile("testdata/page.1")), ok(os.ReadFile("testdata/index.1"))
	_, want := sampleSplits()
	sections := ok(ok(DecodeIndex(index)).Sections(nil))
	for _, section := range sections {
		if got := ok(section.SplitsWithStats(page, nil)); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if _, today := sampleFiles(); len(sections) != 2 || !reflect.DeepEqual(ok(DecodeIndex(today)), ok(DecodeIndex(index))) {
		t.Errorf("the index has %d sections, or is no longer written as it was", len(sections))
	}
}

func TestANewerListIsNotTakenForAMalformedOne(t *testing.T) {
	newer := map[any]any{0: version + 1, "Table": "anything"}
	_, ofPage := DecodePage(marshal(newer))
	_, ofIndex := DecodeIndex(compress(newer))
	if !errors.Is(ofPage, codec.ErrNewer) || !errors.Is(ofIndex, codec.ErrNewer) || errors.Is(ofIndex, ErrMalformed) {
		t.Errorf("got %v and %v", ofPage, ofIndex)
	}
}
